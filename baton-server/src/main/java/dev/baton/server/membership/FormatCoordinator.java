package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.util.function.Function;

/**
 * Enables a newer format version once every member reports it, while this server leads the
 * membership's shard. A member that is not reachable reports none.
 */
public record FormatCoordinator(
    LocalMembership local,
    MembershipClient client,
    LocalShards shards,
    Function<String, NodeStatus> statuses) {

  /** Blocks. */
  public void tick() {
    ShardHost host = shards.findHost(MembershipClient.SHARD);
    Membership membership = local.getPlacement().membership();
    if (host != null
        && host.isActiveLeader()
        && findCommonVersion(membership) > membership.getFormatVersion()) {
      var _ = RetriedSteps.awaitSuccess(client.updateMembership(this::enableCommonVersion));
    }
  }

  /** The compare-and-set fails if a member has been added since {@code membership} was read. */
  private Membership enableCommonVersion(Membership membership) {
    return membership.toBuilder()
        .setFormatVersion(Math.max(membership.getFormatVersion(), findCommonVersion(membership)))
        .build();
  }

  private int findCommonVersion(Membership membership) {
    return membership.getMembersList().stream()
        .mapToInt(member -> statuses.apply(member.getName()).getFormatVersion())
        .min()
        .orElseThrow();
  }
}
