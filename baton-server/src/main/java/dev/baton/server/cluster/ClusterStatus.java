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
    Membership membership) {

<<<<<<< HEAD
  /**
   * A member. One that is not reachable is not ready, leads no shard, and has an empty {@code
   * configuredRegion}. Releases with log entry format 3 report no field from that one on.
   */
||||||| 866e7f8
  /** A member. One that is not reachable is not ready and leads no shard. */
=======
  /** A member. One that is not reachable is not ready, leads no shard and has no version. */
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  public record NodeInfo(
      String name,
      String region,
      String address,
      @Nullable String release,
      int formatVersion,
      MemberState state,
      boolean reachable,
      boolean ready,
      boolean draining,
      @Nullable String slowCause,
      boolean leadersEvacuated,
      int replicaCount,
      int leaderCount,
      List<String> unreachableProviders,
<<<<<<< HEAD
      CallCounters callCounters,
      String configuredRegion,
      int incompleteReplicaCount,
      Map<String, Long> certificateExpiriesMillis) {}
||||||| 866e7f8
      CallCounters callCounters) {}
=======
      List<Integer> lostShards,
      List<Integer> unconfirmedShards,
      Map<String, Long> certificateExpiryMillis,
      CallCounters callCounters) {}
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  /** A shard. {@code leaderName} is null, and {@code term} 0, if no reachable server leads it. */
  public record ShardInfo(
      int index, @Nullable String leaderName, long term, List<String> replicaNames) {}

  /** A worker process, with the reachable servers on which it has a session. */
  public record WorkerInfo(
      String name,
      String region,
      List<TaskType> taskTypes,
      List<String> nodeNames,
      @Nullable String release,
      int formatVersion) {}
}
