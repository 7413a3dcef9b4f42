package dev.baton.server.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ShardAssignment;
import dev.baton.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Assigns each shard of a new cluster one replica in every region, and a preferred leader. The
 * order of the nodes in the configuration does not affect the result.
 */
public final class InitialMembership {
  private InitialMembership() {}

  public static Membership createProposal(List<NodeConfig> nodes, int shardCount) {
    Membership.Builder proposal = Membership.newBuilder();
    Map<String, List<String>> namesByRegion = new TreeMap<>();
    for (NodeConfig node : nodes.stream().sorted(Comparator.comparing(NodeConfig::name)).toList()) {
      proposal.addMembers(MembershipChanges.createMember(node));
      namesByRegion.computeIfAbsent(node.region(), _ -> new ArrayList<>()).add(node.name());
    }
    List<List<String>> regions = List.copyOf(namesByRegion.values());
    List<String> leaderCycle = interleaveRegions(regions, nodes.size());
    Multiset<String> replicaCounts = HashMultiset.create();
    for (String name : Iterables.limit(Iterables.cycle(leaderCycle), shardCount)) {
      proposal.addShardsBuilder().addReplicaNames(name);
      replicaCounts.add(name);
    }
    // By region: the shards that each other server could lead after its loss. Without this
    // tie-break, followers can alternate so that only half of the survivors can take over.
    List<HashMultiset<String>> takeoverCountsByRegion =
        regions.stream().map(_ -> HashMultiset.create(replicaCounts)).toList();
    List<List<ShardAssignment.Builder>> rounds =
        Lists.partition(proposal.getShardsBuilderList(), leaderCycle.size());
    for (int round = 0; round < rounds.size(); round++) {
      for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
        Multiset<String> takeoverCounts = takeoverCountsByRegion.get(regionIndex);
        for (ShardAssignment.Builder assignment : rounds.get(round)) {
          int leaderIndex = regions.get(regionIndex).indexOf(assignment.getReplicaNames(0));
          if (leaderIndex < 0) {
            continue;
          }
          for (List<String> names :
              listFollowerCandidates(regions, regionIndex, leaderIndex, round)) {
            String name =
                Collections.min(
                    names,
                    Comparator.comparingInt(replicaCounts::count)
                        .thenComparingInt(takeoverCounts::count));
            replicaCounts.add(name);
            takeoverCounts.add(name);
            assignment.addReplicaNames(name);
          }
        }
      }
    }
    return proposal.build();
  }

  /**
   * Returns the servers of each other region, in the order of preference. The two orders rotate in
   * opposite directions with {@code round}, so that the shards of one server have different
   * followers, which share its load if it is slow or fails.
   */
  private static List<List<String>> listFollowerCandidates(
      List<List<String>> regions, int leaderRegionIndex, int leaderIndex, int round) {
    List<List<String>> candidates = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      if (regionIndex != leaderRegionIndex) {
        boolean isNextRegion = regionIndex == (leaderRegionIndex + 1) % regions.size();
        List<String> names = new ArrayList<>(regions.get(regionIndex));
        Collections.rotate(names, -(leaderIndex + (isNextRegion ? round : -round - 1)));
        candidates.add(names);
      }
    }
    return candidates;
  }

  private static List<String> interleaveRegions(Collection<List<String>> regions, int nodeCount) {
    List<String> names = new ArrayList<>();
    for (int index = 0; names.size() < nodeCount; index++) {
      for (List<String> regionNodeNames : regions) {
        if (index < regionNodeNames.size()) {
          names.add(regionNodeNames.get(index));
        }
      }
    }
    return names;
  }
}
