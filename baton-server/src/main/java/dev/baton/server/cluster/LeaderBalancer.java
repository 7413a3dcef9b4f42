package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.baton.server.membership.Placement;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Hands over this server's shards as its {@link HandoverPlanner} decides. */
public final class LeaderBalancer {
  /** At most one handover starts in each tick. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private final LocalShards localShards;
  private final HandoverPlanner planner;

  public LeaderBalancer(
      String nodeName,
      Supplier<Placement> placement,
      LocalShards localShards,
      NodeStatusExchange exchange,
      Predicate<String> isRelayed) {
    this.localShards = localShards;
    planner =
        new HandoverPlanner(
            nodeName,
            placement,
            exchange::getStatus,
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
    planner
        .planHandover(leaderShards, System.nanoTime())
        .ifPresent(handover -> getHost(handover.shard()).startHandover(handover.successorName()));
  }

  private ShardHost getHost(int shard) {
    return requireNonNull(localShards.findHost(shard));
  }
}
