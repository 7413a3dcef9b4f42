package dev.baton.replica.raft;

/**
 * Bounds the log of a follower that applies more slowly than it receives. It refuses entries only
 * while the shard commits without it. Confined to the Raft thread. See journal/region-return.md.
 */
final class AppendAdmission {
  /** Shorter than the time after which a leader without a quorum steps down. */
  static final long COMMIT_TIMEOUT_MILLIS = 500;

  /**
   * Only another refusal can show that the follower is no longer needed, and it may stall commits.
   */
  static final long MIN_BACKOFF_MILLIS = 1_000;

  private static final long MAX_BACKOFF_MILLIS = 64_000;

  private long lastCommitIndex;
  private long progressMillis;
  private long refusedSinceMillis;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long nextRefusalMillis = Long.MIN_VALUE;
  private boolean isRefusing;

  /** {@code mayRefuse}: the unapplied log exceeds its limit, and all other voters are alive. */
  void runChecks(boolean mayRefuse, long leaderCommitIndex, long nowMillis) {
    if (!isRefusing) {
      refusedSinceMillis = nowMillis;
    } else if (progressMillis - refusedSinceMillis >= COMMIT_TIMEOUT_MILLIS) {
      // Earlier progress may be due to this follower's last acknowledgements.
      backoffMillis = MIN_BACKOFF_MILLIS;
    }
    if (!isRefusing || leaderCommitIndex != lastCommitIndex) {
      lastCommitIndex = leaderCommitIndex;
      progressMillis = nowMillis;
    } else if (nowMillis - progressMillis >= COMMIT_TIMEOUT_MILLIS) {
      nextRefusalMillis = nowMillis + backoffMillis;
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }
    isRefusing = mayRefuse && nowMillis >= nextRefusalMillis;
  }

  boolean isRefusing() {
    return isRefusing;
  }
}
