package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Estimates the CPU that one server needs for a followed shard. It follows the machine's speed and
 * the cluster's load within seconds, but not a collection, a compaction or a takeover's task loads.
 */
final class ShardCostEstimator {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final double SMOOTHING_FACTOR = 0.12;

  /** A sample must not span a change of the leader count, or the task loads after it. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(2);

  /** At a lower rate of its shards, a server's calls of one second are mostly noise. */
  private static final int MIN_COMPARABLE_CALLS_PER_SECOND = 200;

  /** For this long after it is ready, a server that has started under load may still compile. */
  private static final long COMPILATION_NANOS = SECONDS.toNanos(60);

  private double microcores;
  private boolean isCompiling;
  private long notReadyAtNanos;
  private long sampledAtNanos;

  ShardCostEstimator(long nowNanos) {
    sampledAtNanos = nowNanos;
    notReadyAtNanos = nowNanos;
  }

  /** Returns the estimate in millionths of a core, or 0 while no server has a sample. */
  int updateEstimate(
      ServerState server, List<ServerState> peers, ServerHistory history, long nowNanos) {
    double peerMicrocores =
        peers.stream()
            .mapToInt(peer -> peer.status().getShardMicrocores())
            .filter(estimate -> estimate > 0)
            .average()
            .orElse(0);
    if (microcores == 0) {
      microcores = peerMicrocores;
      isCompiling =
          peerMicrocores > 0
              && server.shardCallsPerSecond() * server.preferredCount()
                  >= MIN_COMPARABLE_CALLS_PER_SECOND;
    }
    isCompiling &= nowNanos - notReadyAtNanos < COMPILATION_NANOS;
    if (!server.status().getReady()) {
      notReadyAtNanos = nowNanos;
    }
    // The backlogs of a server that is not ready take all CPU, whatever a shard needs.
    if (nowNanos - sampledAtNanos >= SAMPLE_INTERVAL_NANOS
        && server.status().getReady()
        && !history.hasChangedSince(nowNanos - SETTLING_NANOS)) {
      sampledAtNanos = nowNanos;
      // The shards of a saturated server make fewer calls than they would elsewhere.
      double callsPerSecond = server.shardCallsPerSecond() * server.getLeaderCount();
      double servedCount =
          callsPerSecond < MIN_COMPARABLE_CALLS_PER_SECOND
              ? server.getLeaderCount()
              : server.getLoad().getCallsPerSecond() / server.shardCallsPerSecond();
      double sample =
          1_000.0
              * server.getLoad().getCpuUsedMillicores()
              / Math.max(1, server.computeCost(servedCount));
      if (isCompiling && peerMicrocores > 0) {
        // The compilers double the sample, and the server would give up the shards of a takeover.
        sample = Math.min(sample, peerMicrocores);
      }
      microcores += (microcores == 0 ? 1 : SMOOTHING_FACTOR) * (sample - microcores);
    }
    return (int) microcores;
  }
}
