package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.server.config.NodeConfig;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitialMembershipTest {
  @ParameterizedTest
  @CsvSource({"1,1,1,24", "2,2,2,24", "3,3,3,24", "1,2,5,24", "10,10,10,96", "4,4,4,1"})
  void spreadsReplicasAndLeadersEvenly(int countA, int countB, int countC, int shardCount) {
    List<NodeConfig> nodes = TestNodes.createNodes(countA, countB, countC);

    var placement = new Placement(InitialMembership.createProposal(nodes, shardCount));

    Multiset<String> leaderNames = HashMultiset.create();
    for (int shard = 0; shard < shardCount; shard++) {
      assertThat(placement.getReplicaNames(shard))
          .map(name -> name.charAt(0))
          .containsExactlyInAnyOrder('a', 'b', 'c');
      leaderNames.add(placement.getPreferredLeader(shard));
    }
    assertEven(nodes.stream().mapToInt(node -> leaderNames.count(node.name())));
    for (var region : nodes.stream().collect(Collectors.groupingBy(NodeConfig::region)).values()) {
      assertEven(region.stream().mapToInt(node -> placement.listShards(node.name()).size()));
    }
  }

  @ParameterizedTest
  @CsvSource({"2,24", "4,24", "10,60"})
  void spreadsFollowersOfEachRegionOverAllOtherServers(int serverCount, int shardCount) {
    var placement =
        new Placement(
            InitialMembership.createProposal(
                TestNodes.createNodes(serverCount, serverCount, serverCount), shardCount));

    for (String region : placement.listActiveRegions()) {
      assertEven(TestNodes.countFollowers(placement, region));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 12})
  void givesEachShardOfLeaderDifferentFollowersAndKeepsTakeoversEven(int serverCount) {
    int shardCount = 12 * serverCount;
    var placement =
        new Placement(
            InitialMembership.createProposal(
                TestNodes.createNodes(serverCount, serverCount, serverCount), shardCount));

    Multiset<List<String>> leaderAndFollower = HashMultiset.create();
    Multiset<List<String>> regionAndSuccessor = HashMultiset.create();
    for (int shard = 0; shard < shardCount; shard++) {
      List<String> names = placement.getAssignment(shard).voterNames();
      leaderAndFollower.add(List.of(names.get(0), names.get(1)));
      leaderAndFollower.add(List.of(names.get(0), names.get(2)));
      regionAndSuccessor.add(List.of(placement.getRegion(names.get(0)), names.get(1)));
    }

    assertThat(leaderAndFollower.entrySet()).allMatch(pair -> pair.getCount() == 1);
    assertThat(regionAndSuccessor.entrySet()).allMatch(pair -> pair.getCount() == 2);
  }

  @Test
  void dividesTheShardsOfEachLeaderBetweenItsSuccessors() {
    var placement =
        new Placement(InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 24));

    Multiset<List<String>> leaderAndSuccessor = HashMultiset.create();
    for (int shard = 0; shard < 24; shard++) {
      leaderAndSuccessor.add(placement.getAssignment(shard).voterNames().subList(0, 2));
    }

    assertThat(leaderAndSuccessor.entrySet()).hasSize(6).allMatch(pair -> pair.getCount() == 4);
  }

  @Test
  void ignoresOrderOfNodes() {
    var placement =
        new Placement(InitialMembership.createProposal(TestNodes.createNodes(2, 3, 2), 24));
    var reversedPlacement =
        new Placement(
            InitialMembership.createProposal(TestNodes.createNodes(2, 3, 2).reversed(), 24));

    for (int shard = 0; shard < 24; shard++) {
      assertThat(reversedPlacement.getReplicaNames(shard))
          .isEqualTo(placement.getReplicaNames(shard));
    }
  }

  private static void assertEven(IntStream counts) {
    var statistics = counts.summaryStatistics();
    assertThat(statistics.getMax() - statistics.getMin()).isLessThanOrEqualTo(1);
  }
}
