package dev.baton.server.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.baton.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns each shard one replica in every region, and a preferred leader. It depends only on the
 * nodes' names and regions, so every server computes the same result.
 */
public final class Placement {
  private final List<List<String>> replicaNamesByShard;

  public Placement(List<NodeConfig> nodes, int shardCount) {
    Collection<List<String>> regions =
        nodes.stream()
            .sorted(Comparator.comparing(NodeConfig::name))
            .collect(
                Collectors.groupingBy(
                    NodeConfig::region,
                    TreeMap::new,
                    Collectors.mapping(NodeConfig::name, Collectors.toList())))
            .values();
    Iterable<String> leaderNames =
        Iterables.limit(Iterables.cycle(interleaveRegions(regions, nodes.size())), shardCount);
    Multiset<String> replicaCounts = HashMultiset.create(leaderNames);
    replicaNamesByShard = new ArrayList<>();
    for (String leaderName : leaderNames) {
      List<String> replicaNames = Lists.newArrayList(leaderName);
      for (List<String> regionNodeNames : regions) {
        if (!regionNodeNames.contains(leaderName)) {
          String name =
              Collections.min(regionNodeNames, Comparator.comparingInt(replicaCounts::count));
          replicaCounts.add(name);
          replicaNames.add(name);
        }
      }
      replicaNamesByShard.add(List.copyOf(replicaNames));
    }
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

  public int getShardCount() {
    return replicaNamesByShard.size();
  }

  /** Returns the servers that hold {@code shard}, the preferred leader first. */
  public List<String> getReplicaNames(int shard) {
    return replicaNamesByShard.get(shard);
  }

  public String getPreferredLeader(int shard) {
    return getReplicaNames(shard).getFirst();
  }

  /** Returns the shards of which {@code nodeName} holds a replica. */
  public List<Integer> listShards(String nodeName) {
    return IntStream.range(0, getShardCount())
        .filter(shard -> getReplicaNames(shard).contains(nodeName))
        .boxed()
        .toList();
  }
}
