package dev.baton.harness.disk;

/**
 * A storage device that writes in order. A sync submits the bytes that its process has written
 * since the previous sync, and waits for all submitted bytes.
 */
final class DeviceQueue {
  private static final long UNKNOWN = -1;

  private final DiskLimits limits;
  private long submittedBytes = UNKNOWN;
  private long idleFromNanos = Long.MIN_VALUE;

  DeviceQueue(DiskLimits limits) {
    this.limits = limits;
  }

  /** Returns how long the sync waits. {@code writtenBytes} is the process's total so far. */
  long submitSync(long writtenBytes, long nowNanos) {
    idleFromNanos = Math.max(idleFromNanos, nowNanos);
    // The total falls when unwritten pages are deleted, and when the process restarts.
    if (limits.bytesPerSecond() > 0 && submittedBytes != UNKNOWN && writtenBytes > submittedBytes) {
      idleFromNanos += (long) ((writtenBytes - submittedBytes) * 1e9 / limits.bytesPerSecond());
    }
    submittedBytes = writtenBytes;
    return idleFromNanos - nowNanos + limits.syncDelayNanos();
  }
}
