package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells whether a server has been healthy for long enough. Each failure doubles that duration. */
final class StabilityTracker {
  private static final long INITIAL_HOLD_DOWN_NANOS = SECONDS.toNanos(5);

  /** Applies after a single failure. At a high load, the next one needs evenly loaded servers. */
  private static final long HIGH_LOAD_HOLD_DOWN_NANOS = SECONDS.toNanos(2);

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

  boolean isStable(boolean isLoadHigh, long nowNanos) {
    long holdDownNanos =
        isLoadHigh && failureCount < 2
            ? HIGH_LOAD_HOLD_DOWN_NANOS
            : INITIAL_HOLD_DOWN_NANOS << failureCount;
    return healthy && nowNanos - changedAtNanos >= holdDownNanos;
  }

  boolean hasFailedSince(long sinceNanos) {
    return !healthy && failureCount > 0 && changedAtNanos - sinceNanos > 0;
  }
}
