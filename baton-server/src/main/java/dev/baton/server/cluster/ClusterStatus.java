package dev.baton.server.cluster;

import dev.baton.protocol.CallCounters;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Membership;
import dev.baton.protocol.TaskType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes, shards and workers of the cluster, as the server {@code observerName} sees them. */
public record ClusterStatus(
    String observerName,
    List<NodeInfo> nodes,
    List<ShardInfo> shards,
    List<WorkerInfo> workers,
    Membership membership,
    ClusterLoad load) {

  /**
   * A member. One that is not reachable is not ready, leads no shard, and has an empty {@code
   * configuredRegion} and no {@code release}.
   */
  public record NodeInfo(
      String name,
      String region,
      String address,
      MemberState state,
      boolean reachable,
      boolean ready,
      boolean draining,
      int replicaCount,
      int leaderCount,
      List<String> unreachableProviders,
      CallCounters callCounters,
      String configuredRegion,
      int incompleteReplicaCount,
      Map<String, Long> certificateExpiriesMillis,
      @Nullable String release) {}

  /** A shard. {@code leaderName} is null, and {@code term} 0, if no reachable server leads it. */
  public record ShardInfo(
      int index, @Nullable String leaderName, long term, List<String> replicaNames) {}

  /**
   * A worker process, with the reachable servers on which it has a session.
   *
   * @param release null for an SDK that does not report it
   * @param formatVersion the newest version of the worker protocol that it speaks
   */
  public record WorkerInfo(
      String name,
      String region,
      List<TaskType> taskTypes,
      List<String> nodeNames,
      @Nullable String release,
      int formatVersion) {}
}
