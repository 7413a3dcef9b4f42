package dev.baton.journal.catchup;

/**
 * Keeps the entries after a checkpoint until its receiver has had time to copy them. Otherwise a
 * checkpoint whose download outlasts the log would be downloaded again and again. Thread-safe.
 */
final class LogReservation {
  /** Bounds the sender's disk use if the receiver is too slow to catch up. */
  private static final int MAX_LOG_BYTES_PER_SENT_BYTE = 16;

  private long reservedBytes;
  private long expiryNanos;

  /** Records a chunk of the checkpoint that was opened at {@code openedAtNanos}. */
  synchronized void recordChunk(int sizeBytes, long openedAtNanos, long nowNanos) {
    reservedBytes = getReservedBytes(nowNanos) + (long) MAX_LOG_BYTES_PER_SENT_BYTE * sizeBytes;
    // Assumes that the receiver copies entries at twice the rate at which they were written.
    expiryNanos = nowNanos + (nowNanos - openedAtNanos);
  }

  synchronized long getReservedBytes(long nowNanos) {
    return nowNanos - expiryNanos <= 0 ? reservedBytes : 0;
  }
}
