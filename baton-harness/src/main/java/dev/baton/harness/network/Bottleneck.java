package dev.baton.harness.network;

import java.time.Duration;

/** A link of limited bandwidth behind a drop-tail buffer. */
final class Bottleneck {
  static final long DROPPED = -1;
  private static final long BUFFER_NANOS = Duration.ofMillis(100).toNanos();

  private long idleFromNanos = Long.MIN_VALUE;

  /** Returns the time until the packet has been transmitted, or {@link #DROPPED}. */
  long transmitPacket(int lengthBytes, double bytesPerSecond, long nowNanos) {
    long startNanos = Math.max(nowNanos, idleFromNanos);
    if (startNanos - nowNanos > BUFFER_NANOS) {
      return DROPPED;
    }
    idleFromNanos = startNanos + (long) (lengthBytes * 1e9 / bytesPerSecond);
    return idleFromNanos - nowNanos;
  }
}
