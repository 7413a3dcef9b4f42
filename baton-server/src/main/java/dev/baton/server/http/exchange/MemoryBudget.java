package dev.baton.server.http.exchange;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that clients keep buffered. Large messages cannot starve ordinary ones. */
final class MemoryBudget {
  private static final int LARGE_MESSAGE_BYTES = 128 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Reserves {@code byteCount} for a message that then has {@code messageBytes}, or throws. */
  void reserveBytes(int byteCount, int messageBytes) {
    long limitBytes = messageBytes > LARGE_MESSAGE_BYTES ? capacityBytes / 4 * 3 : capacityBytes;
    if (usedBytes.addAndGet(byteCount) > limitBytes) {
      releaseBytes(byteCount);
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "Requests and replies in progress would exceed the server's limit of %d bytes"
              .formatted(limitBytes));
    }
  }

  /** Reserves {@code byteCount} even beyond the limit, which then refuses other messages. */
  void forceReserveBytes(int byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
