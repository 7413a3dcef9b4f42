package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.server.membership.Placement;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The statuses of all servers at one moment. Building it is linear in servers and shards. */
final class ClusterSnapshot {
  /** Survivors also get a lost region's clients, and fuller heaps. See journal/placement.md. */
  static final double CLIENT_FAILOVER_FACTOR = 1.15;

  private final Placement placement;
  private final Map<String, ServerState> servers = new LinkedHashMap<>();
  private final int largestRegionSize;

  /** {@code statusByName} returns the empty status for a server that is not reachable. */
  ClusterSnapshot(Placement placement, Function<String, NodeStatus> statusByName) {
    this.placement = placement;
    Multiset<String> replicaCounts = HashMultiset.create();
    Multiset<String> preferredCounts = HashMultiset.create();
    for (int shard = 0; shard < placement.getShardCount(); shard++) {
      replicaCounts.addAll(placement.getReplicaNames(shard));
      preferredCounts.add(placement.getPreferredLeader(shard));
    }
    List<Member> members = placement.listMembers();
    Map<String, NodeStatus> statuses =
        Maps.toMap(Lists.transform(members, Member::getName), statusByName::apply);
    double shardCallsPerSecond =
        statuses.values().stream().mapToDouble(status -> status.getLoad().getCallsPerSecond()).sum()
            / Math.max(1, placement.getShardCount());
    // An evacuation is suspended while it would leave every shard to a single region.
    boolean isEvacuationPossible =
        members.stream()
                .filter(member -> !placement.areLeadersEvacuated(member))
                .filter(
                    member ->
                        !ServerState.isImpaired(requireNonNull(statuses.get(member.getName()))))
                .map(Member::getRegion)
                .distinct()
                .count()
            > 1;
    Multiset<String> regions = HashMultiset.create();
    for (Member member : members) {
      String name = member.getName();
      regions.add(member.getRegion());
      servers.put(
          name,
          new ServerState(
              name,
              member.getRegion(),
              requireNonNull(statuses.get(name)),
              replicaCounts.count(name),
              preferredCounts.count(name),
              isEvacuationPossible && placement.areLeadersEvacuated(member),
              shardCallsPerSecond));
    }
    largestRegionSize =
        regions.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
  }

  Placement getPlacement() {
    return placement;
  }

  Collection<ServerState> listServers() {
    return servers.values();
  }

  @Nullable ServerState findServer(String name) {
    return servers.get(name);
  }

  /** Returns the voters of {@code shard} that are not moving away. */
  List<ServerState> listLeaderCandidates(int shard) {
    return placement.listLeaderCandidates(shard).stream()
        .map(name -> requireNonNull(servers.get(name), name))
        .toList();
  }

  /** Returns the server that reports the highest term of {@code shard}. */
  @Nullable ServerState findLeader(int shard) {
    ServerState leader = null;
    long highestTerm = 0;
    for (String name : placement.listHolders(shard)) {
      ServerState server = requireNonNull(servers.get(name), name);
      long term = server.status().getLeaderTermsOrDefault(shard, 0);
      if (term > highestTerm) {
        leader = server;
        highestTerm = term;
      }
    }
    return leader;
  }

  /** Returns whether all replicas of {@code shard} are ready, and none has to give shards away. */
  boolean areReplicasUnimpaired(int shard) {
    return listLeaderCandidates(shard).stream().noneMatch(ServerState::isImpaired);
  }

  boolean hasUnavailableReplica(int shard) {
    return !listLeaderCandidates(shard).stream().allMatch(ServerState::canLead);
  }

  /** Returns the ready servers that could take over the shards of {@code server}. */
  List<ServerState> listPeers(ServerState server) {
    return servers.values().stream()
        .filter(peer -> !peer.region().equals(server.region()) && peer.status().getReady())
        .toList();
  }

  /** Returns how many shards {@code server} leads after the loss of another region. */
  int computeFailoverShare(ServerState server) {
    return Math.max(
        Math.ceilDiv(3 * server.preferredCount(), 2),
        Math.ceilDiv(placement.getShardCount(), Math.max(1, servers.size() - largestRegionSize)));
  }

  /**
   * Returns the fraction of the remaining servers' CPU that the present load would need after the
   * worst loss of one region. During a region's outage it is the fraction that the survivors need.
   */
  OptionalDouble computeTwoRegionUtilization() {
    List<ServerState> measured =
        servers.values().stream()
            .filter(server -> server.status().getReady() && server.projectUtilization(0) > 0)
            .toList();
    List<String> regions = measured.stream().map(ServerState::region).distinct().toList();
    if (regions.size() < 3) {
      return regions.size() == 2
          ? OptionalDouble.of(computeUtilization(measured))
          : OptionalDouble.empty();
    }
    return regions.stream()
        .mapToDouble(
            lostRegion ->
                computeUtilization(
                    measured.stream()
                        .filter(server -> !server.region().equals(lostRegion))
                        .toList()))
        .map(utilization -> utilization * CLIENT_FAILOVER_FACTOR)
        .max();
  }

  /** The survivors divide the shards by their capacity, so their capacities add up. */
  private double computeUtilization(List<ServerState> survivors) {
    double leaderCount = (double) placement.getShardCount() / survivors.size();
    double cost = 0;
    double capacity = 0;
    for (ServerState server : survivors) {
      cost += server.computeCost(leaderCount);
      capacity += server.computeCost(leaderCount) / server.projectUtilization(leaderCount);
    }
    return cost / capacity;
  }
}
