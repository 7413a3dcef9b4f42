package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.NodeStatus;

/** What one server's statuses have shown about the load that it can carry. */
final class ServerRecord {
  private static final long MIN_STEP_NANOS = MILLISECONDS.toNanos(500);
  private static final long STEP_NANOS_PER_CPU_PERCENT = MILLISECONDS.toNanos(30);

  /** The time until a server's CPU use includes a new shard. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(3);

  /** The time for the results of the calls that had ended before an election. */
  private static final long MIN_DELIVERY_NANOS = SECONDS.toNanos(3);

  private static final long MAX_DELIVERY_NANOS = SECONDS.toNanos(20);

  private static final int MAX_PROJECTED_CPU_PERCENT = 80;

  /** A shard costs its leader about three times what it costs a follower. */
  private static final int LEADER_EXTRA_WORK_UNITS = 2;

  private static final double CPU_TIME_CONSTANT_NANOS = SECONDS.toNanos(5);

  private final ReturnBackoff backoff;
  private NodeStatus status = NodeStatus.getDefaultInstance();
  private long countChangedAtNanos;
  private long slowSinceNanos;
  private long rejectedAtNanos;
  private int settledLeaderCount;
  private double cpuPercentPerWorkUnit;
  private long recordedAtNanos;
  private boolean slow;
  private boolean recovering;

  ServerRecord(long nowNanos) {
    backoff = new ReturnBackoff(nowNanos);
    countChangedAtNanos = nowNanos;
    recordedAtNanos = nowNanos;
    rejectedAtNanos = nowNanos - MAX_DELIVERY_NANOS;
  }

  /**
   * Records the server's latest status, which is empty while it is unreachable.
   *
   * @param isStale the server answers keepalives, but is too slow to send its status
   * @param preferredCount the number of shards that prefer the server as their leader
   */
  void recordStatus(NodeStatus newStatus, boolean isStale, int preferredCount, long nowNanos) {
    int leaderCount = newStatus.getLeaderTermsCount();
    if (leaderCount != status.getLeaderTermsCount()) {
      countChangedAtNanos = nowNanos;
    }
    boolean isSettled = nowNanos - countChangedAtNanos >= SETTLING_NANOS;
    settledLeaderCount = isSettled ? leaderCount : Math.min(settledLeaderCount, leaderCount);
    status = newStatus;
    if (isSettled) {
      double sample = (double) status.getCpuPercent() / computeWorkUnits(leaderCount);
      double sampleWeight = Math.min(1, (nowNanos - recordedAtNanos) / CPU_TIME_CONSTANT_NANOS);
      cpuPercentPerWorkUnit += sampleWeight * (sample - cpuPercentPerWorkUnit);
    }
    recordedAtNanos = nowNanos;

    boolean wasSlow = slow;
    // A slow server is often unreachable for a moment.
    slow = isStale || !status.getSlowCause().isEmpty() || (slow && !isAvailable());
    if (slow && !wasSlow) {
      slowSinceNanos = nowNanos;
      recovering |= settledLeaderCount > 0;
    }
    if (!slow && isSettled && leaderCount >= Math.max(1, preferredCount)) {
      recovering = false;
    }
    backoff.recordHealth(!isUsable(), status.getDelayed(), nowNanos);
  }

  NodeStatus getStatus() {
    return status;
  }

  /** Returns whether the server has caught up with some shard, and is not draining. */
  boolean isAvailable() {
    return status.getReady() || status.getCaughtUpShardsCount() > 0;
  }

  boolean isUsable() {
    return isAvailable() && !slow;
  }

  boolean isSlow() {
    return slow;
  }

  long getSlowDurationNanos(long nowNanos) {
    return slow ? nowNanos - slowSinceNanos : 0;
  }

  void recordRejection(long nowNanos) {
    rejectedAtNanos = nowNanos;
  }

  /** Returns whether the server has been rejected as a leader, and may still have open calls. */
  boolean isDeliveringResults(long nowNanos) {
    boolean mayHaveOpenCalls =
        !status.hasCallCounters() || status.getCallCounters().getOpenCallCount() > 0;
    return slow
        && nowNanos - rejectedAtNanos
            < (mayHaveOpenCalls ? MAX_DELIVERY_NANOS : MIN_DELIVERY_NANOS);
  }

  /** Returns whether a shard has just moved, so that another server may be about to report it. */
  boolean isLeaderCountChanging(long nowNanos) {
    return nowNanos - countChangedAtNanos < MIN_STEP_NANOS;
  }

  /** Returns whether the server became slow under load, and has not carried its share since. */
  boolean isRecovering() {
    return recovering;
  }

  /**
   * Returns whether the server's CPU suffices, assuming that all its work grows with its shards.
   */
  boolean canCarry(int leaderCount) {
    return status.getCpuPercent() * leaderCount
        <= MAX_PROJECTED_CPU_PERCENT * Math.max(1, settledLeaderCount);
  }

  /**
   * Returns by how many percentage points the mean CPU use with {@code leaderCount} shards would
   * exceed {@link #MAX_PROJECTED_CPU_PERCENT}, or 0.
   */
  double projectExcessCpuPercent(int leaderCount) {
    return Math.max(
        0, cpuPercentPerWorkUnit * computeWorkUnits(leaderCount) - MAX_PROJECTED_CPU_PERCENT);
  }

  private int computeWorkUnits(int leaderCount) {
    return Math.max(1, status.getRunningReplicaCount() + LEADER_EXTRA_WORK_UNITS * leaderCount);
  }

  /**
   * Returns whether the server has carried its present shards without a delay for long enough to
   * get one more. A busier server has to show that for longer.
   *
   * @param yields wait longer, so that two servers do not hand over at the same moment
   */
  boolean isReadyForNextShard(boolean yields, long nowNanos) {
    long stepNanos = Math.max(MIN_STEP_NANOS, STEP_NANOS_PER_CPU_PERCENT * status.getCpuPercent());
    long marginNanos = yields ? Math.max(MIN_STEP_NANOS, stepNanos / 3) : 0;
    long waitNanos = stepNanos * (recovering ? 2 : 1) + marginNanos;
    return !status.getWarmingUp()
        && nowNanos - countChangedAtNanos >= waitNanos
        && backoff.getUndelayedNanos(nowNanos) >= waitNanos
        && backoff.hasExpired(nowNanos - marginNanos);
  }
}
