package dev.baton.server.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;

/**
 * Counts the shards that each server follows, by the region of their preferred leader. With even
 * counts, every survivor can take over a share of a lost region. A list of replica names starts
 * with the preferred leader.
 */
final class FollowerCounts {
  private record Follower(String leaderRegion, String name) {}

  private final Placement placement;
  private final Multiset<Follower> followers = HashMultiset.create();

  FollowerCounts(Placement placement) {
    this.placement = placement;
    for (int shard = 0; shard < placement.getShardCount(); shard++) {
      followers.addAll(listFollowers(placement.getReplicaNames(shard)));
    }
  }

  void recordChange(List<String> oldNames, List<String> newNames) {
    listFollowers(oldNames).forEach(followers::remove);
    followers.addAll(listFollowers(newNames));
  }

  /** Returns a value that is lower for a change that leaves the counts more even. */
  int computeCost(List<String> oldNames, List<String> newNames) {
    return sumCounts(newNames) - sumCounts(oldNames);
  }

  private int sumCounts(List<String> replicaNames) {
    return listFollowers(replicaNames).stream().mapToInt(followers::count).sum();
  }

  private List<Follower> listFollowers(List<String> replicaNames) {
    String leaderRegion = placement.getRegion(replicaNames.getFirst());
    return replicaNames.stream().skip(1).map(name -> new Follower(leaderRegion, name)).toList();
  }
}
