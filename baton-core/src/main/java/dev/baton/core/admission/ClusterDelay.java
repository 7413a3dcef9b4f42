package dev.baton.core.admission;

import dev.baton.protocol.ServerLoad;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The load that this server's admitted work causes anywhere. Every replica applies it, and a
 * follower's slow apply delays that server's own shards but no commit of this one.
 *
 * @param peerLoads those of the other servers that lead shards
 */
record ClusterDelay(ServerLoad localLoad, List<ServerLoad> peerLoads) {
  /** Below this, refused work would not relieve a slow server or worker. */
  private static final double MIN_BUSY_CPU_RATIO = 0.6;

  /** Returns the mean queueing delay of a call on the busiest server. */
  long computeMeanMillis() {
    return (long) findHighestValue(ClusterDelay::computeMeanMillis);
  }

  /**
   * Returns the highest {@code measure} of all loads. It ignores the busiest quarter of the peers
   * in a large cluster, where a server replicates few of this one's shards.
   */
  double findHighestValue(ToDoubleFunction<ServerLoad> measure) {
    double[] peerValues = peerLoads.stream().mapToDouble(measure).sorted().toArray();
    double localValue = measure.applyAsDouble(localLoad);
    return peerValues.length == 0
        ? localValue
        : Math.max(localValue, peerValues[peerValues.length - 1 - peerValues.length / 4]);
  }

  static double computeCpuRatio(ServerLoad load) {
    return (double) load.getCpuUsedMillicores() / Math.max(1, load.getCpuAvailableMillicores());
  }

  private static double computeMeanMillis(ServerLoad load) {
    double cpuRatio = computeCpuRatio(load);
    if (cpuRatio < MIN_BUSY_CPU_RATIO) {
      return 0;
    }
    // A call passes the shard thread several times, and most of a worker's delay is its pauses.
    return load.getShardThreads().getMeanMillis()
        + (cpuRatio < Allowance.SATURATED_CPU_RATIO ? 0 : load.getWorkers().getMeanMillis() / 4.0);
  }
}
