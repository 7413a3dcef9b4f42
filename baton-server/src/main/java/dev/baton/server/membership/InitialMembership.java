package dev.baton.server.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ShardAssignment;
import dev.baton.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
    Collection<List<String>> regions = namesByRegion.values();
    Iterable<String> leaderNames =
        Iterables.limit(Iterables.cycle(interleaveRegions(regions, nodes.size())), shardCount);
    Multiset<String> replicaCounts = HashMultiset.create(leaderNames);
    // By region: the shards that each other server could lead after its loss. Without this
    // tie-break, followers can alternate so that only half of the survivors can take over.
    Map<List<String>, Multiset<String>> takeoverCountsByRegion = new HashMap<>();
    for (String leaderName : leaderNames) {
      Multiset<String> takeoverCounts =
          takeoverCountsByRegion.computeIfAbsent(
              Iterables.find(regions, names -> names.contains(leaderName)),
              _ -> HashMultiset.create(leaderNames));
      ShardAssignment.Builder assignment = proposal.addShardsBuilder().addReplicaNames(leaderName);
      for (List<String> regionNodeNames : regions) {
        if (!regionNodeNames.contains(leaderName)) {
          String name =
              Collections.min(
                  regionNodeNames,
                  Comparator.comparingInt(replicaCounts::count)
                      .thenComparingInt(takeoverCounts::count));
          replicaCounts.add(name);
          takeoverCounts.add(name);
          assignment.addReplicaNames(name);
        }
      }
    }
    return proposal.build();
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
