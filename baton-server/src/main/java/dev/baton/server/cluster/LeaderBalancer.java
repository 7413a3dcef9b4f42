package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.NodeStatus;
import dev.baton.server.membership.Placement;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Carries out the decisions of this server's {@link PlacementPolicy}. */
public final class LeaderBalancer implements PlacementPolicy.ClusterView {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** Outlasts a late tick, and ends by itself when the policy stops repeating it. */
  private static final Duration REJECTION_DURATION = Duration.ofMillis(800);

  /** Shorter, because commits need the suspended follower as soon as the other one fails. */
  private static final Duration SUSPENSION_DURATION = Duration.ofMillis(300);

  private final Supplier<Placement> placement;
  private final LocalShards localShards;
  private final NodeStatusExchange exchange;
  private final Predicate<String> isRelayed;
  private final PlacementPolicy policy;

  public LeaderBalancer(
      String nodeName,
      Supplier<Placement> placement,
      LocalShards localShards,
      NodeStatusExchange exchange,
      Predicate<String> isRelayed) {
    this.placement = placement;
    this.localShards = localShards;
    this.exchange = exchange;
    this.isRelayed = isRelayed;
    policy = new PlacementPolicy(nodeName, this, System.nanoTime());
  }

  /** Must always be called by the same thread. */
  public void tick() {
    policy.observeCluster(System.nanoTime());
    for (PlacementPolicy.Handover handover : policy.planHandovers()) {
      getHost(handover.shard()).startHandover(handover.successorName());
    }
    for (ShardHost host : localShards.getHosts()) {
      String leaderName = host.getReplica().getLeaderName();
      if (leaderName != null && policy.shouldRejectLeader(host.getIndex(), leaderName)) {
        host.getReplica().rejectLeader(leaderName, REJECTION_DURATION);
      }
      for (String name : placement.get().getReplicaNames(host.getIndex())) {
        if (policy.shouldSuspendReplication(host.getIndex(), name)) {
          host.getReplica().suspendReplication(name, SUSPENSION_DURATION);
        }
      }
    }
  }

  @Override
  public Placement getPlacement() {
    return placement.get();
  }

  @Override
  public NodeStatus getStatus(String nodeName) {
    return exchange.getStatus(nodeName);
  }

  @Override
  public boolean isStatusStale(String nodeName) {
    return exchange.isStatusStale(nodeName);
  }

  @Override
  public List<Integer> listLeaderShards() {
    return localShards.getHosts().stream()
        .filter(ShardHost::isActiveLeader)
        .map(ShardHost::getIndex)
        .toList();
  }

  /** A handover through a relay takes long enough to make calls overdue. */
  @Override
  public boolean isFollowerCurrent(int shard, String nodeName) {
    return !isRelayed.test(nodeName) && getHost(shard).getReplica().isFollowerCurrent(nodeName);
  }

  private ShardHost getHost(int shard) {
    return requireNonNull(localShards.findHost(shard));
  }
}
