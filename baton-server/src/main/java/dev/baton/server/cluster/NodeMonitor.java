package dev.baton.server.cluster;

import com.google.common.collect.Lists;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.membership.Placement;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Determines this server's own status, and publishes it. */
public final class NodeMonitor implements ClusterMonitor {
  /** Bounds the time until servers without a replica of a shard learn of its new leader. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private final LocalShards localShards;
  private final ClusterDirectory directory;
  private final NodeStatusExchange exchange;
  private final Supplier<NodeStatus> baseStatus;
  private final Supplier<@Nullable String> clusterConflict;
  private final WarmUpDetector warmUp = new WarmUpDetector(System.nanoTime());

  /** A replica has caught up once it has applied a read index that it obtained after joining. */
  private final Map<Integer, CompletableFuture<Void>> catchUpReads = new HashMap<>();

  private volatile @Nullable String notReadyReason = "The server is starting.";
  private volatile boolean draining;

  /** {@code baseStatus} supplies the fields that describe the workers and the gateway. */
  public NodeMonitor(
      LocalShards localShards,
      ClusterDirectory directory,
      NodeStatusExchange exchange,
      Supplier<NodeStatus> baseStatus,
      Supplier<@Nullable String> clusterConflict) {
    this.clusterConflict = clusterConflict;
    this.localShards = localShards;
    this.directory = directory;
    this.exchange = exchange;
    this.baseStatus = baseStatus;
  }

  @Override
  public @Nullable String findNotReadyReason() {
    return draining ? "The server is draining." : notReadyReason;
  }

  @Override
  public ClusterStatus getStatus() {
    return directory.describeCluster();
  }

  public void markDraining() {
    draining = true;
  }

  /** Must always be called by the same thread. */
  public void tick() {
    NodeStatus.Builder status = baseStatus.get().toBuilder();
    Placement placement = directory.getPlacement();
    for (ShardHost host : localShards.getHosts()) {
      long term = host.getLeaderTerm();
      if (term != 0) {
        status.putLeaderTerms(host.getIndex(), term);
      }
    }
    notReadyReason = updateReadiness(placement);
    List<Integer> caughtUpShards = listCaughtUpShards(placement);
    warmUp.recordLag(localShards.getMaxThreadLag(), !caughtUpShards.isEmpty(), System.nanoTime());
    if (notReadyReason != null && !draining && warmUp.isWarm()) {
      status.addAllCaughtUpShards(caughtUpShards);
    }
    exchange.publishStatus(
        Lists.transform(placement.listMembers(), Member::getName),
        status
            .setMembershipVersion(placement.membership().getVersion())
            .setRunningReplicaCount(countRunningReplicas(placement))
            .setReady(findNotReadyReason() == null)
            .setDraining(draining)
            .build());
  }

  /** A replica that has moved away and only awaits its deletion does not delay a removal. */
  private int countRunningReplicas(Placement placement) {
    List<Integer> assignedShards = placement.listShards(directory.getLocalNodeName());
    return (int)
        localShards.getHosts().stream()
            .filter(
                host -> assignedShards.contains(host.getIndex()) || !host.wasDrainedAtLastTick())
            .count();
  }

  private List<Integer> listCaughtUpShards(Placement placement) {
    return catchUpReads.entrySet().stream()
        .filter(entry -> entry.getValue().state() == Future.State.SUCCESS)
        .map(Map.Entry::getKey)
        .filter(shard -> placement.getReplicaNames(shard).contains(directory.getLocalNodeName()))
        .toList();
  }

  /** Returns why the server is not ready, or null. */
  private @Nullable String updateReadiness(Placement placement) {
    String nodeName = directory.getLocalNodeName();
    if (!placement.isEstablished()) {
      return "The server waits for a member of its cluster, or for all nodes of a new cluster.";
    }
    if (placement.findMember(nodeName) == null) {
      return "The server is not a member of the cluster.";
    }
    if (!placement.getRegion(nodeName).equals(directory.getLocalRegion())) {
      return "The server was added with region=%s, but its configuration has region=%s."
          .formatted(placement.getRegion(nodeName), directory.getLocalRegion());
    }
    String conflict = clusterConflict.get();
    if (conflict != null) {
      return conflict;
    }
    List<Integer> shards = placement.listShards(nodeName);
    String reason =
        shards.isEmpty() && !directory.isMajorityReachable(0)
            ? "The server reaches no majority."
            : null;
    for (int shard : shards) {
      if (placement.getReplicaNames(shard).contains(nodeName)) {
        String shardReason = updateReplicaReadiness(shard);
        reason = reason == null ? shardReason : reason;
      } else {
        // The target of a move becomes a voter only after it has caught up.
        catchUpReads.put(shard, CompletableFuture.completedFuture(null));
      }
    }
    return reason;
  }

  private @Nullable String updateReplicaReadiness(int shard) {
    if (!directory.isMajorityReachable(shard)) {
      catchUpReads.remove(shard);
      return "The server reaches no majority of shard=" + shard + ".";
    }
    ShardHost host = localShards.findHost(shard);
    if (host == null || !host.getReplica().hasJoined()) {
      catchUpReads.remove(shard);
      return "The replica of shard=" + shard + " is rejoining, which needs both other replicas.";
    }
    CompletableFuture<Void> read = catchUpReads.get(shard);
    if (read == null || read.isCompletedExceptionally()) {
      read = host.getReplica().awaitReadIndex();
      catchUpReads.put(shard, read);
    }
    if (read.state() == Future.State.SUCCESS) {
      return null;
    }
    return "The replica of shard="
        + shard
        + (host.getReplica().hasState()
            ? " has not caught up with a leader."
            : " is a witness that is copying its state.");
  }
}
