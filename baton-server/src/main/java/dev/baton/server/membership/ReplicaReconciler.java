package dev.baton.server.membership;

import dev.baton.replica.Journal;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Starts the replicas that the membership assigns to this server, and deletes the others. */
public final class ReplicaReconciler {
  private final String region;
  private final LocalMembership local;
  private final MembershipClient client;
  private final LocalShards shards;
  private final LocalShards.ReplicaDependencies dependencies;

  /** The shards of which the data directory may hold state. At the start, that is any of them. */
  private final Set<Integer> storedShards;

  /** {@code region} is the one in this server's own configuration. */
  public ReplicaReconciler(
      String region,
      LocalMembership local,
      MembershipClient client,
      LocalShards shards,
      LocalShards.ReplicaDependencies dependencies) {
    this.region = region;
    this.local = local;
    this.client = client;
    this.shards = shards;
    this.dependencies = dependencies;
    storedShards = new HashSet<>(local.getPlacement().filterShards(_ -> true));
  }

  /** Blocks. */
  public void tick() {
    if (!local.getPlacement().isEstablished()) {
      return;
    }
    finishFirstStart(local.getPlacement());
    Placement placement = local.savePlacement();
    List<Integer> assignedShards = placement.listShards(dependencies.nodeName());
    storedShards.addAll(assignedShards);
    assignedShards.stream()
        .filter(shard -> shards.findHost(shard) == null)
        // With two voters, one region would acknowledge writes alone.
        .filter(shard -> !placement.hasOtherVoterInRegion(shard, dependencies.nodeName(), region))
        // In order of preferred leader, so that each thread gets an equal share of the leaders.
        .sorted(Comparator.comparing(placement::getPreferredLeader))
        .forEach(shard -> shards.startReplica(shard, placement.getAssignment(shard), dependencies));

    for (int shard : assignedShards) {
      dependencies.journal().updateAssignment(shard, placement.getAssignment(shard));
    }

    // A version from a lagging peer can be older than this disk, so deletion needs a quorum read.
    if (storedShards.size() > assignedShards.size()
        && RetriedSteps.awaitSuccess(client.readPlacement())) {
      Placement current = local.savePlacement();
      storedShards.removeIf(
          shard ->
              !current.listHolders(shard).contains(dependencies.nodeName())
                  && tryDeleteReplica(shard, current));
    }
  }

  /** Only a data directory that helped to create the cluster knows that its logs lack nothing. */
  private void finishFirstStart(Placement placement) {
    Journal journal = dependencies.journal();
    boolean isFounder = placement.membership().getFounderIdsList().contains(journal.getFounderId());
    try {
      journal.finishFirstStart(
          isFounder ? placement.listShards(dependencies.nodeName()) : List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A former leader first delivers the results of its open calls. */
  private boolean tryDeleteReplica(int shard, Placement placement) {
    ShardHost host = shards.findHost(shard);
    if ((host != null && !host.checkDrained().join())
        || !dependencies.journal().canRemoveReplica(shard, placement.getAssignment(shard))) {
      return false;
    }
    try {
      dependencies.journal().removeReplica(shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shards.removeHost(shard);
    return true;
  }
}
