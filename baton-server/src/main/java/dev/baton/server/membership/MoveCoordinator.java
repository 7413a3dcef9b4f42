package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Saves the steps of the {@link MovePlanner} while this server leads the membership's shard. */
public final class MoveCoordinator {
  private final LocalMembership local;
  private final MembershipClient client;
  private final LocalShards shards;
  private final Function<String, NodeStatus> statuses;
  private final ToIntFunction<String> entryFormats;
  private Membership verifiedMembership = Membership.getDefaultInstance();
  private Membership balancedMembership = Membership.getDefaultInstance();

  public MoveCoordinator(
      LocalMembership local,
      MembershipClient client,
      LocalShards shards,
      Function<String, NodeStatus> statuses,
      ToIntFunction<String> entryFormats) {
    this.local = local;
    this.client = client;
    this.shards = shards;
    this.statuses = statuses;
    this.entryFormats = entryFormats;
  }

  /** Blocks. */
  public void tick() {
    ShardHost host = shards.findHost(MembershipClient.SHARD);
    Membership membership = local.getPlacement().membership();
    if (host == null || !host.isActiveLeader() || membership.equals(balancedMembership)) {
      return;
    }
    // A returned disk can spread a lost version while only the shard holds the later one.
    if (!membership.equals(verifiedMembership)) {
      if (!RetriedSteps.awaitSuccess(client.readPlacement())) {
        return;
      }
      verifiedMembership = membership;
    }
    if (!MovePlanner.isRebalancing(membership)) {
      balancedMembership = membership;
    } else if (!planSteps(membership).equals(membership)) {
      var _ = RetriedSteps.awaitSuccess(client.updateMembership(this::planSteps));
    }
  }

  private Membership planSteps(Membership membership) {
    // All leaders adopt a format at about the same time, so the local replicas represent all
    // shards.
    int requiredFormat =
        shards.getHosts().stream().mapToInt(ShardHost::getFormatVersion).max().orElse(0);
    return planSteps(membership, statuses, entryFormats, requiredFormat);
  }

  static Membership planSteps(
      Membership membership,
      Function<String, NodeStatus> statuses,
      ToIntFunction<String> entryFormats,
      int requiredFormat) {
    var placement = new Placement(membership);
    return MovePlanner.planSteps(
        membership,
        // A server gets no replica while its own configuration names another region, or it cannot
        // apply the shards' entries.
        name -> {
          NodeStatus status = statuses.apply(name);
          return status.getMembershipVersion() > 0
              && entryFormats.applyAsInt(name) >= requiredFormat
              && status.getRegion().equals(placement.getRegion(name));
        },
        name -> statuses.apply(name).getRunningReplicaCount() > 0);
  }
}
