package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The time for which a server or worker must be healthy before it gets load again: 5 s, and 20 or
 * 80 s if it has failed again soon after its return.
 */
final class ReturnBackoff {
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(5);
  private static final long MAX_DURATION_NANOS = SECONDS.toNanos(80);
  private static final int GROWTH_FACTOR = 4;
  private static final long RESET_NANOS = MINUTES.toNanos(2);

  private long durationNanos = MIN_DURATION_NANOS;
  private long lastFailureNanos;
  private long lastDelayNanos;
  private boolean hasFailed;

  ReturnBackoff(long nowNanos) {
    lastFailureNanos = nowNanos;
    lastDelayNanos = nowNanos;
  }

  void recordHealth(boolean isFailing, boolean isDelayed, long nowNanos) {
    if (isFailing) {
      if (hasExpired(nowNanos)) {
        durationNanos =
            hasFailed && nowNanos - lastFailureNanos < RESET_NANOS
                ? Math.min(durationNanos * GROWTH_FACTOR, MAX_DURATION_NANOS)
                : MIN_DURATION_NANOS;
        hasFailed = true;
      }
      lastFailureNanos = nowNanos;
    }
    if (isFailing || isDelayed) {
      lastDelayNanos = nowNanos;
    }
  }

  boolean hasExpired(long nowNanos) {
    return nowNanos - lastFailureNanos >= durationNanos;
  }

  long getUndelayedNanos(long nowNanos) {
    return nowNanos - lastDelayNanos;
  }
}
