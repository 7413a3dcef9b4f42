package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.protocol.NodeStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives a server's share of a high load back gradually. A server that leads few shards may have
 * just started, and needs several times the usual CPU for a call until its code is compiled. See
 * journal/leader-balancing.md.
 */
final class RampUpPacer {
  private static final long DELAY_NANOS_PER_OPEN_CALL = MILLISECONDS.toNanos(3);

  private static final int HIGH_LOAD_OPEN_CALLS_PER_SHARD = 200;

  /** Since when a stable server has led {@code leaderCount} shards. */
  private record Stage(int leaderCount, long startNanos, boolean isReady) {}

  private final Map<String, Stage> stages = new HashMap<>();

  static boolean isLoadHigh(NodeStatus status) {
    return countOpenCallsPerShard(status) >= HIGH_LOAD_OPEN_CALLS_PER_SHARD;
  }

  void recordStatus(String name, NodeStatus status, boolean isStable, long nowNanos) {
    Stage stage = stages.get(name);
    int leaderCount = status.getLeaderTermsCount();
    long startNanos =
        stage != null && isStable && stage.leaderCount() == leaderCount
            ? stage.startNanos()
            : nowNanos;
    stages.put(name, new Stage(leaderCount, startNanos, status.getReady()));
  }

  /**
   * Returns whether the server with the status {@code source} may hand over a shard.
   *
   * @param sourceRank 0 or 1, so that the servers of two regions do not hand over at the same
   *     moment
   */
  boolean allowsHandover(NodeStatus source, int sourceRank, String successorName, long nowNanos) {
    Stage stage = requireNonNull(stages.get(successorName));
    // A shard with a backlog does not survive another failure, so the backlogs get the cores first.
    // One shard is enough to get the leader's and the workers' code compiled meanwhile.
    if (!stage.isReady() && stage.leaderCount() > 0 && isLoadHigh(source)) {
      return false;
    }
    long delayNanos =
        Math.round(
            countOpenCallsPerShard(source)
                * DELAY_NANOS_PER_OPEN_CALL
                / Math.sqrt(Math.max(1, stage.leaderCount())));
    return nowNanos - stage.startNanos()
        >= (stage.leaderCount() == 0 ? 0 : delayNanos) + delayNanos * sourceRank / 4;
  }

  private static long countOpenCallsPerShard(NodeStatus status) {
    return status.getCallCounters().getOpenCallCount() / Math.max(1, status.getLeaderTermsCount());
  }
}
