package dev.baton.server.cluster;

import com.google.common.base.Strings;
import dev.baton.protocol.LeaderLimit;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * What limits the cluster, for operators.
 *
 * @param twoRegionUtilization see {@link ClusterSnapshot#computeTwoRegionUtilization}
 * @param nodes by name, the servers that have reported their load
 */
public record ClusterLoad(OptionalDouble twoRegionUtilization, Map<String, NodeLoad> nodes) {
  public static final ClusterLoad UNKNOWN = new ClusterLoad(OptionalDouble.empty(), Map.of());

  /** The same as in the alert BatonTwoRegionCapacityLow. */
  private static final double MAX_TWO_REGION_UTILIZATION = 0.9;

  /** Below this rate, compilers and fixed costs determine the CPU use. */
  private static final int MIN_WARNING_CALLS_PER_SECOND = 100;

  /** {@code overloadCause} is null unless the server limits new tasks. */
  public record NodeLoad(
      String name,
      ServerLoad load,
      @Nullable LeaderLimit leaderLimit,
      @Nullable String overloadCause) {
    public double getCpuUtilization() {
      return ServerState.computeUtilization(load);
    }

    /** Returns the delay of each stage, by its name in the API and in metrics. */
    public Map<String, StageDelay> listDelays() {
      Map<String, StageDelay> delays = new LinkedHashMap<>();
      delays.put("scheduling", load.getScheduling());
      delays.put("http", load.getHttp());
      delays.put("shard_threads", load.getShardThreads());
      delays.put("raft", load.getRaft());
      delays.put("disk", load.getDisk());
      delays.put("commits", load.getCommits());
      delays.put("replication", load.getReplication());
      delays.put("workers", load.getWorkers());
      return delays;
    }

    /** Returns what limits the server now, or would limit it first. */
    public String describeLimit() {
      if (overloadCause != null) {
        return overloadCause;
      }
      return leaderLimit != null
          ? leaderLimit.getCause()
          : "its CPU is %.0f%% used".formatted(100 * getCpuUtilization());
    }
  }

  static ClusterLoad summarizeCluster(ClusterSnapshot cluster) {
    Map<String, NodeLoad> nodes = new LinkedHashMap<>();
    for (ServerState server : cluster.listServers()) {
      NodeStatus status = server.status();
      if (status.hasLoad()) {
        nodes.put(
            server.name(),
            new NodeLoad(
                server.name(),
                status.getLoad(),
                status.hasLeaderLimit() ? status.getLeaderLimit() : null,
                Strings.emptyToNull(status.getOverloadCause())));
      }
    }
    return new ClusterLoad(cluster.computeTwoRegionUtilization(), nodes);
  }

  /** Returns an overloaded server, or else a slow one, or else the one with the least spare CPU. */
  public Optional<NodeLoad> findLimitingNode() {
    return nodes.values().stream()
        .max(
            Comparator.comparing((NodeLoad node) -> node.overloadCause() != null)
                .thenComparing(node -> node.leaderLimit() != null)
                .thenComparingDouble(NodeLoad::getCpuUtilization));
  }

  /** Returns clauses without a capital letter or a period. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    long callsPerSecond = 0;
    for (NodeLoad node : nodes.values()) {
      callsPerSecond += node.load().getCallsPerSecond();
      if (node.overloadCause() != null) {
        warnings.add("server %s limits new tasks: %s".formatted(node.name(), node.overloadCause()));
      }
      if (node.leaderLimit() != null) {
        warnings.add(
            "server %s is slow and leads at most %d shards: %s"
                .formatted(
                    node.name(),
                    node.leaderLimit().getMaxLeaderCount(),
                    node.leaderLimit().getCause()));
      }
    }
    double utilization = twoRegionUtilization.orElse(0);
    if (utilization > MAX_TWO_REGION_UTILIZATION
        && callsPerSecond >= MIN_WARNING_CALLS_PER_SECOND) {
      warnings.add("the load needs %.0f%% of two regions' CPU".formatted(100 * utilization));
    }
    return warnings;
  }
}
