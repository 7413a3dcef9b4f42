package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.baton.protocol.Membership;
import dev.baton.protocol.ShardAssignment;
import dev.baton.raft.Lineage;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.server.config.NodeConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePlannerTest {
  private static final int SHARD_COUNT = 24;

  private final Set<String> deadNames = new HashSet<>();
  private final Map<Integer, LineagePosition> movePositionsByShard = new HashMap<>();
  private final Random random = new Random(1);
  private Membership membership =
      InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), SHARD_COUNT);
  private int moveCount;
  private int handoverCount;

  @ParameterizedTest
  @CsvSource({"1,1,1", "2,2,2", "1,2,5", "10,10,10"})
  void leavesNewClusterUnchanged(int countA, int countB, int countC) {
    membership =
        InitialMembership.createProposal(
            TestNodes.createNodes(countA, countB, countC), SHARD_COUNT);

    assertThat(MovePlanner.isRebalancing(membership)).isFalse();
  }

  @Test
  void growsAndShrinksWithFewestMoves() {
    List.of("a2", "b2", "c2").forEach(this::addNode);
    runSteps();
    assertThat(moveCount).isEqualTo(36);
    assertThat(handoverCount).isEqualTo(12);
    assertThat(listReplicaCounts()).hasSize(6).containsOnly(12);
    assertThat(listLeaderCounts()).containsOnly(4);

    List.of("a2", "b1", "c2").forEach(this::removeNode);
    runSteps();
    assertThat(moveCount).isEqualTo(72);
    assertThat(listReplicaCounts()).containsExactly(24, 24, 24);
    assertThat(listLeaderCounts()).containsOnly(8);
    assertThat(MovePlanner.isRebalancing(membership)).isFalse();
  }

  @Test
  void staysEvenWhileGrowingOneServerAtATime() {
    for (NodeConfig node : TestNodes.createNodes(8, 8, 8)) {
      addNode(node.name());
      runSteps();
    }

    assertThat(listReplicaCounts()).hasSize(24).containsOnly(3);
    assertThat(listLeaderCounts()).containsOnly(1);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "3,false", "3,true", "4,false", "4,true", "6,false", "6,true"})
  void spreadsFollowersOfEachRegionOverAddedServers(int serverCount, boolean waitsForEachServer) {
    for (NodeConfig node : TestNodes.createNodes(serverCount, serverCount, serverCount)) {
      addNode(node.name());
      if (waitsForEachServer) {
        runSteps();
      }
    }
    runSteps();

    var placement = new Placement(membership);
    for (String region : placement.listActiveRegions()) {
      IntSummaryStatistics counts = TestNodes.countFollowers(placement, region).summaryStatistics();
      assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void spreadsReplicasAndLeadersByCapacity() {
    membership = InitialMembership.createProposal(TestNodes.createNodes(2, 2, 2), SHARD_COUNT);

    setCapacityOfFirstMember(50);
    runSteps();
    assertThat(listReplicaCounts()).containsExactly(8, 16, 12, 12, 12, 12);
    assertThat(listLeaderCounts().getFirst()).isEqualTo(2);
    assertThat(moveCount).isEqualTo(4);

    setCapacityOfFirstMember(100);
    runSteps();
    assertThat(listReplicaCounts()).containsOnly(12);
    assertThat(listLeaderCounts()).containsOnly(4);
  }

  @Test
  void pacesTenfoldGrowth() {
    TestNodes.createNodes(10, 10, 10).forEach(node -> addNode(node.name()));

    assertThat(
            new Placement(MovePlanner.planSteps(membership, _ -> true, _ -> false))
                .listMovingShards())
        .hasSize(6);

    runSteps();
    assertThat(listReplicaCounts()).hasSize(30).containsOnly(2, 3);
    assertThat(listLeaderCounts()).containsOnly(0, 1);
  }

  @Test
  void movesReplicasToNewRegionOnlyWhenAnotherIsRemoved() {
    deadNames.add("c1");
    addNode("d1");
    addNode("d2");
    runSteps();
    assertThat(moveCount).isZero();

    removeNode("c1");
    runSteps();

    assertThat(listReplicaCounts()).containsExactly(24, 24, 12, 12);
    assertThat(membership.getRemovedNamesList()).containsExactly("c1");
  }

  @Test
  void waitsForUnreachableTarget() {
    deadNames.add("a2");
    addNode("a2");
    membership = MembershipChanges.drainNode(membership, "a1");
    runSteps();
    assertThat(moveCount).isZero();
    assertThat(MovePlanner.isRebalancing(membership)).isTrue();

    deadNames.clear();
    runSteps();

    assertThat(listReplicaCounts()).containsExactly(0, 24, 24, 24);
  }

  @Test
  void postponesBalancingDuringOutage() {
    deadNames.add("c1");

    addNode("a2");
    runSteps();

    assertThat(moveCount).isZero();
  }

  @Test
  void keepsMemberThatStillRunsReplicas() {
    addNode("a2");
    removeNode("a2");

    assertThat(MovePlanner.planSteps(membership, _ -> true, _ -> true)).isEqualTo(membership);
  }

  private void addNode(String name) {
    var node = new NodeConfig(name, name.substring(0, 1), HostAndPort.fromParts(name, 7100));
    membership = MembershipChanges.addNode(membership, node, true);
  }

  private void setCapacityOfFirstMember(int percent) {
    Membership.Builder changed = membership.toBuilder();
    changed.getMembersBuilder(0).setCapacityPercent(percent);
    membership = changed.build();
  }

  private void removeNode(String name) {
    membership = MembershipChanges.removeNode(membership, name);
  }

  /** Completes moves in random order until nothing is planned, and checks every placement. */
  private void runSteps() {
    Membership previous;
    do {
      previous = membership;
      membership = MovePlanner.planSteps(membership, name -> !deadNames.contains(name), _ -> false);
      List<Integer> movingShards = new Placement(membership).listMovingShards();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        if (!previous
            .getShards(shard)
            .getReplicaNames(0)
            .equals(membership.getShards(shard).getReplicaNames(0))) {
          handoverCount++;
        }
      }
      if (!movingShards.isEmpty()) {
        int shard = movingShards.get(random.nextInt(movingShards.size()));
        var assignment = membership.getShards(shard);
        if (assignment.getReplicaNames(0).equals(assignment.getMove().getSourceName())) {
          handoverCount += 2;
        }
        var lineage = new Lineage(List.of(new Lineage.Branch(5, 1, 1, List.of())), LossTerms.NONE);
        var position = new LineagePosition(lineage, new LogPosition(7, ++moveCount));
        movePositionsByShard.put(shard, position);
        membership = MovePlanner.completeMove(membership, shard, position);
      }
      var placement = new Placement(membership);
      movePositionsByShard.forEach(
          (shard, position) ->
              assertThat(placement.getAssignment(shard).lastMovePosition()).isEqualTo(position));
      for (ShardAssignment shard : membership.getShardsList()) {
        assertThat(shard.getReplicaNamesList())
            .map(placement::getRegion)
            .hasSize(3)
            .doesNotHaveDuplicates();
      }
    } while (!membership.equals(previous));
  }

  private List<Integer> listReplicaCounts() {
    var placement = new Placement(membership);
    return Lists.transform(
        placement.listMembers(), member -> placement.listShards(member.getName()).size());
  }

  private List<Integer> listLeaderCounts() {
    var placement = new Placement(membership);
    return Lists.transform(
        placement.listMembers(),
        member ->
            placement
                .filterShards(shard -> placement.getPreferredLeader(shard).equals(member.getName()))
                .size());
  }
}
