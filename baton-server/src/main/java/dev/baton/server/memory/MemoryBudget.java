package dev.baton.server.memory;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the total size of its reservations. Large ones cannot starve ordinary ones. */
public final class MemoryBudget {
  /** A quarter of the heap, up to 512 MiB. */
  public static final long DEFAULT_CAPACITY_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 4);

  private static final int LARGE_RESERVATION_BYTES = 128 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation createReservation() {
    return new Reservation();
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the usage up to which a reservation of {@code sizeBytes} is granted. */
  public long getLimitBytes(long sizeBytes) {
    return sizeBytes > LARGE_RESERVATION_BYTES ? capacityBytes / 4 * 3 : capacityBytes;
  }

  /** One holder's part of the budget. It is thread-safe. */
  public final class Reservation {
    private long sizeBytes;

    private Reservation() {}

    public synchronized long getSizeBytes() {
      return sizeBytes;
    }

    /** Returns false, and keeps the size, if growth would exceed the limit. */
    public synchronized boolean tryResize(long newSizeBytes) {
      long growthBytes = newSizeBytes - sizeBytes;
      long limitBytes = growthBytes > 0 ? getLimitBytes(newSizeBytes) : Long.MAX_VALUE;
      long expectedBytes;
      do {
        expectedBytes = usedBytes.get();
        if (expectedBytes + growthBytes > limitBytes) {
          return false;
        }
      } while (!usedBytes.compareAndSet(expectedBytes, expectedBytes + growthBytes));
      sizeBytes = newSizeBytes;
      return true;
    }

    /** Resizes even beyond the limit, which then refuses the growth of other reservations. */
    public synchronized void forceResize(long newSizeBytes) {
      usedBytes.addAndGet(newSizeBytes - sizeBytes);
      sizeBytes = newSizeBytes;
    }

    public void release() {
      forceResize(0);
    }
  }
}
