package dev.baton.server.cluster;

import dev.baton.protocol.NodeStatus;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.HashMap;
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

  /** A replica has caught up once it has applied a read index that it obtained after joining. */
  private final Map<Integer, CompletableFuture<Void>> catchUpReads = new HashMap<>();

  private volatile @Nullable String notReadyReason = "The server is starting.";
  private volatile boolean draining;

  /** {@code baseStatus} supplies the fields that describe the workers and the gateway. */
  public NodeMonitor(
      LocalShards localShards,
      ClusterDirectory directory,
      NodeStatusExchange exchange,
      Supplier<NodeStatus> baseStatus) {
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

  /** Must always be called by the same thread, and only once all replicas are started. */
  public void tick() {
    NodeStatus.Builder status = baseStatus.get().toBuilder();
    String reason = null;
    for (ShardHost host : localShards.getHosts()) {
      String shardReason = updateReadiness(host);
      reason = reason == null ? shardReason : reason;
      long term = host.getLeaderTerm();
      if (term != 0) {
        status.putLeaderTerms(host.getIndex(), term);
      }
    }
    notReadyReason = reason;
    exchange.publishStatus(
        status.setReady(findNotReadyReason() == null).setDraining(draining).build());
  }

  /** Returns why the replica is not ready, or null. */
  private @Nullable String updateReadiness(ShardHost host) {
    int shard = host.getIndex();
    if (!directory.isMajorityReachable(shard)) {
      catchUpReads.remove(shard);
      return "The server reaches no majority of shard=" + shard + ".";
    }
    if (!host.getReplica().hasJoined()) {
      catchUpReads.remove(shard);
      return "The replica of shard=" + shard + " is rejoining, which needs both other replicas.";
    }
    CompletableFuture<Void> read = catchUpReads.get(shard);
    if (read == null || read.isCompletedExceptionally()) {
      read = host.getReplica().awaitReadIndex();
      catchUpReads.put(shard, read);
    }
    return read.state() == Future.State.SUCCESS
        ? null
        : "The replica of shard=" + shard + " has not caught up with a leader.";
  }
}
