package dev.baton.simulation;

import com.google.common.collect.Sets;
import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import dev.baton.raft.ReplicaStatus;
import dev.baton.server.cluster.NodeStatusExchange;
import dev.baton.server.cluster.PlacementPolicy;
import dev.baton.server.membership.Placement;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Runs the real {@link PlacementPolicy} of one process, and carries out its decisions. */
final class SimulatedBalancer implements PlacementPolicy.ClusterView {
  private final Cluster cluster;
  private final SimulatedServer server;
  private final NodeStatusExchange exchange;
  private final PlacementPolicy policy;
  private Set<String> rejectedNames = Set.of();

  SimulatedBalancer(Cluster cluster, SimulatedServer server, NodeStatusExchange exchange) {
    this.cluster = cluster;
    this.server = server;
    this.exchange = exchange;
    policy = new PlacementPolicy(server.name, this, server.getNanos());
  }

  void tick() {
    policy.observeCluster(server.getNanos());
    for (PlacementPolicy.Handover handover : policy.planHandovers()) {
      cluster.shards.get(handover.shard()).getHost(server).startHandover(handover.successorName());
      cluster.plannedHandoverCount++;
    }
    rejectLeaders();
    for (SimulatedShard shard : cluster.shards) {
      for (SimulatedServer follower : cluster.raft.servers) {
        shard
            .getHost(server)
            .setSuspended(
                follower.name, policy.shouldSuspendReplication(shard.index, follower.name));
      }
    }
  }

  /** The preferred leader of each shard is in the region after that of the previous shard. */
  @Override
  public Placement getPlacement() {
    Membership.Builder membership = Membership.newBuilder();
    for (Machine machine : cluster.machines) {
      membership
          .addMembersBuilder()
          .setName(machine.server.name)
          .setRegion(String.valueOf(machine.region));
    }
    for (SimulatedShard shard : cluster.shards) {
      membership
          .addShardsBuilder()
          .addAllReplicaNames(
              server.disk.getVoterNames(shard.index).stream()
                  .sorted(
                      Comparator.comparing(name -> cluster.getMachine(name).region != shard.index))
                  .toList());
    }
    return new Placement(membership.build());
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
    return cluster.shards.stream()
        .filter(shard -> shard.getHost(server).core.isLeader())
        .map(shard -> shard.index)
        .toList();
  }

  @Override
  public boolean isFollowerCurrent(int shard, String nodeName) {
    return server.findStatus(shard).stream()
        .flatMap(status -> status.followers().stream())
        .anyMatch(
            follower ->
                follower.name().equals(nodeName) && follower.isActive() && follower.hasState());
  }

  private void rejectLeaders() {
    Set<String> names = new TreeSet<>();
    for (SimulatedShard shard : cluster.shards) {
      server
          .findStatus(shard.index)
          .map(ReplicaStatus::leaderName)
          .filter(name -> policy.shouldRejectLeader(shard.index, name))
          .ifPresent(names::add);
    }
    for (String name : new TreeSet<>(Sets.symmetricDifference(names, rejectedNames))) {
      server.setDistrusted(cluster.raft.getServer(name), names.contains(name));
    }
    cluster.rejectionCount += Sets.difference(names, rejectedNames).size();
    rejectedNames = names;
  }
}
