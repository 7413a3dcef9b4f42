package dev.baton.server.cluster;

import dev.baton.server.membership.LocalMembership;
import dev.baton.server.membership.MembershipClient;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the decisions of a {@link CapacityTracker} while this server leads the membership's shard.
 */
public final class CapacityRecorder {
  /** Exceeds the time that a change of the membership takes, so that two never overlap. */
  public static final Duration TICK_INTERVAL = Duration.ofSeconds(20);

  private static final Logger logger = LoggerFactory.getLogger(CapacityRecorder.class);

  private final LocalMembership membership;
  private final MembershipClient client;
  private final LocalShards shards;
  private final NodeStatusExchange exchange;
  private final CapacityTracker tracker = new CapacityTracker();

  public CapacityRecorder(
      LocalMembership membership,
      MembershipClient client,
      LocalShards shards,
      NodeStatusExchange exchange) {
    this.membership = membership;
    this.client = client;
    this.shards = shards;
    this.exchange = exchange;
  }

  /** Every server tracks, so that a change of that shard's leader does not restart the delays. */
  public void tick() {
    Map<String, Integer> shares =
        tracker.selectShares(
            new ClusterSnapshot(membership.getPlacement(), exchange::getStatus), System.nanoTime());
    ShardHost host = shards.findHost(MembershipClient.SHARD);
    if (!shares.isEmpty() && host != null && host.isActiveLeader()) {
      logger.warn("Moving replicas by the servers' measured capacity_percent={}", shares);
      // After a failure, the next tick repeats it.
      var _ = client.updateMembership(current -> CapacityTracker.applyShares(current, shares));
    }
  }
}
