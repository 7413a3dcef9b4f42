package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.TextFormat;
import dev.baton.protocol.LeaderLimit;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.server.membership.Placement;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the decisions of this server's {@link PlacementPolicy}. */
public final class LeaderBalancer {
  private static final Logger logger = LoggerFactory.getLogger(LeaderBalancer.class);

  private final String nodeName;
  private final Supplier<Placement> placement;
  private final LocalShards localShards;
  private final NodeStatusExchange exchange;
  private final Supplier<ServerLoad> localLoad;
  private final PlacementPolicy policy;
  private volatile PlacementPolicy.Decision decision = PlacementPolicy.Decision.NONE;

  public LeaderBalancer(
      String nodeName,
      Supplier<Placement> placement,
      LocalShards localShards,
      NodeStatusExchange exchange,
      Supplier<ServerLoad> localLoad,
      Predicate<String> isRelayed) {
    this.nodeName = nodeName;
    this.placement = placement;
    this.localShards = localShards;
    this.exchange = exchange;
    this.localLoad = localLoad;
    policy =
        new PlacementPolicy(
            nodeName,
            // A handover through a relay takes long enough to make calls overdue.
            (shard, followerName) ->
                !isRelayed.test(followerName)
                    && getHost(shard).getReplica().isFollowerCurrent(followerName),
            System.nanoTime());
  }

  /** Must always be called by the same thread. */
  public void tick() {
    List<Integer> leaderShards =
        localShards.getHosts().stream()
            .filter(ShardHost::isActiveLeader)
            .map(ShardHost::getIndex)
            .toList();
    var cluster = new ClusterSnapshot(placement.get(), this::getStatus);
    NodeStatus previous = decision.statusFields();
    decision = policy.decide(cluster, leaderShards, System.nanoTime());
    logLimitChange(previous, decision.statusFields());
    localShards
        .getHosts()
        .forEach(host -> host.getReplica().setCongestedPeers(decision.congestedPeers()));
    if (logger.isTraceEnabled()) {
      logger.trace(
          "leader_count={} load={}",
          leaderShards.size(),
          TextFormat.shortDebugString(localLoad.get()));
    }
    for (PlacementPolicy.Handover handover : decision.handovers()) {
      ShardHost host = getHost(handover.shard());
      if (handover.areCallsDelayed()) {
        host.markOpenCallsDelayed();
      }
      host.startHandover(handover.successorName());
    }
  }

  /** Adds what the other servers must know of the last decision. It is thread-safe. */
  public NodeStatus.Builder addDecision(NodeStatus.Builder status) {
    return status.mergeFrom(decision.statusFields());
  }

  /** Returns the lag of this server's replicas if slow links cause it, and otherwise 0. */
  public long getLinkDelayMillis() {
    ServerLoad load = localLoad.get();
    return decision.areLinksSlow()
        ? Math.max(load.getCommits().getStandingMillis(), load.getReplication().getStandingMillis())
        : 0;
  }

  private NodeStatus getStatus(String name) {
    NodeStatus status = exchange.getStatus(name);
    return name.equals(nodeName) ? status.toBuilder().setLoad(localLoad.get()).build() : status;
  }

  private static void logLimitChange(NodeStatus previous, NodeStatus current) {
    LeaderLimit limit = current.getLeaderLimit();
    if (!current.hasLeaderLimit()) {
      if (previous.hasLeaderLimit()) {
        logger.info("This server can lead its share of the shards again");
      }
    } else if (!previous.hasLeaderLimit()
        || limit.getMaxLeaderCount() < previous.getLeaderLimit().getMaxLeaderCount()) {
      logger.warn(
          "This server limits itself to leader_count={}, because {}",
          limit.getMaxLeaderCount(),
          limit.getCause());
    }
  }

  private ShardHost getHost(int shard) {
    return requireNonNull(localShards.findHost(shard));
  }
}
