package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells whether a server has been healthy for long enough to lead shards. That duration is short
 * after a single failure, because the next failure is absorbed best by evenly loaded servers.
 */
final class StabilityTracker {
  private static final long MIN_HOLD_DOWN_NANOS = SECONDS.toNanos(2);

  /** Applies after the second of successive failures, and doubles with each further one. */
  private static final long REPEATED_FAILURE_HOLD_DOWN_NANOS = SECONDS.toNanos(20);

  private static final int MAX_FAILURE_COUNT = 4;
  private static final long FAILURE_RESET_NANOS = MINUTES.toNanos(2);

  private boolean healthy;
  private long changedAtNanos;
  private int failureCount;

  void recordHealth(boolean isHealthy, long nowNanos) {
    if (isHealthy == healthy) {
      return;
    }
    if (!isHealthy) {
      boolean isFirstFailure = nowNanos - changedAtNanos >= FAILURE_RESET_NANOS;
      failureCount = isFirstFailure ? 1 : Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    }
    healthy = isHealthy;
    changedAtNanos = nowNanos;
  }

  boolean isStable(long nowNanos) {
    long holdDownNanos =
        failureCount < 2
            ? MIN_HOLD_DOWN_NANOS
            : REPEATED_FAILURE_HOLD_DOWN_NANOS << (failureCount - 2);
    return healthy && nowNanos - changedAtNanos >= holdDownNanos;
  }

  boolean hasFailedSince(long sinceNanos) {
    return !healthy && failureCount > 0 && changedAtNanos - sinceNanos > 0;
  }
}
