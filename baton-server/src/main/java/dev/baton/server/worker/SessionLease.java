package dev.baton.server.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Decides when a silent worker loses its session. Every WebSocket frame renews the lease, because a
 * slow link delays the echo of a ping. A worker that receives nothing falls silent, so a link that
 * is cut in either direction lets it expire. No promise depends on the lease.
 */
final class SessionLease {
  static final Duration PING_INTERVAL = Duration.ofMillis(250);

  private static final long DURATION_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long STALL_THRESHOLD_NANOS = 2 * PING_INTERVAL.toNanos();

  /** A worker is silent while it parses a frame, which is assumed to run at 10 MB/s or more. */
  private static final long TRANSFER_NANOS_PER_BYTE = 100;

  /**
   * Most sessions of a large cluster carry no task, and get a ping only in every fourth interval.
   */
  private static final int IDLE_PING_STRIDE = 4;

  private static final int IDLE_AFTER_INTERVAL_COUNT = 20;

  private long silentIntervalCount;
  private long deadlineNanos;
  private long lastIntervalNanos;
  private long lastPing;
  private long lastPong;

  /** The largest frame that may still be ahead of the unanswered pings, and the ping before it. */
  private int largestFrameBytes;

  private long pingBeforeLargestFrame;

  SessionLease(long nowNanos) {
    lastIntervalNanos = nowNanos;
    restart(nowNanos);
  }

  void restart(long nowNanos) {
    deadlineNanos = nowNanos + DURATION_NANOS;
  }

  /**
   * Returns whether this interval needs no ping. The lease does not run while none is unanswered.
   */
  boolean trySkipPing(long nowNanos) {
    silentIntervalCount++;
    if (silentIntervalCount < IDLE_AFTER_INTERVAL_COUNT
        || silentIntervalCount % IDLE_PING_STRIDE == 0
        || lastPong < lastPing) {
      return false;
    }
    lastIntervalNanos = nowNanos;
    restart(nowNanos);
    return true;
  }

  /** Records a message to the worker that is not a ping. */
  void recordActivity() {
    silentIntervalCount = 0;
  }

  /** Returns the next ping. A late call reveals a stall of this server, and restarts the lease. */
  long createPing(long nowNanos) {
    if (nowNanos - lastIntervalNanos > STALL_THRESHOLD_NANOS) {
      restart(nowNanos);
    }
    lastIntervalNanos = nowNanos;
    return ++lastPing;
  }

  void recordPong(long pong, long nowNanos) {
    if (pong > lastPong && pong <= lastPing) {
      lastPong = pong;
      restart(nowNanos);
      if (pong > pingBeforeLargestFrame) {
        largestFrameBytes = 0;
      }
    }
  }

  /** Extends the lease by the time for which a frame of {@code sizeBytes} can delay pings. */
  void recordSentFrame(int sizeBytes) {
    if (sizeBytes > largestFrameBytes) {
      largestFrameBytes = sizeBytes;
      pingBeforeLargestFrame = lastPing;
    }
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos > largestFrameBytes * TRANSFER_NANOS_PER_BYTE;
  }
}
