package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveCoordinatorTest {
  @ParameterizedTest
  @CsvSource({"a, 2", "b, 0"})
  void rebuildsReplicasUnlessTargetReportsAnotherRegion(String region, int expectedMoveCount) {
    assertThat(countMoves(region, /* targetFormat= */ 3, /* requiredFormat= */ 3))
        .isEqualTo(expectedMoveCount);
  }

  @ParameterizedTest
  @CsvSource({"a, 3, 5, 0", "a, 4, 5, 0", "a, 4, 4, 2", "a, 5, 4, 2", "a, 5, 5, 2"})
  void rebuildsReplicasOnlyOnTargetThatAppliesTheirFormat(
      String region, int targetFormat, int requiredFormat, int expectedMoveCount) {
    assertThat(countMoves(region, targetFormat, requiredFormat)).isEqualTo(expectedMoveCount);
  }

  private static int countMoves(String region, int targetFormat, int requiredFormat) {
    Membership membership =
        MembershipChanges.removeNode(
            InitialMembership.createProposal(TestNodes.createNodes(2, 1, 1), 4), "a1");
    Map<String, NodeStatus> statuses =
        Map.of("a2", createStatus(region), "b1", createStatus("b"), "c1", createStatus("c"));

    Membership plan =
        MoveCoordinator.planSteps(
            membership,
            name -> statuses.getOrDefault(name, NodeStatus.getDefaultInstance()),
            name -> name.equals("a2") ? targetFormat : 5,
            requiredFormat);

    return new Placement(plan).listMovingShards().size();
  }

  private static NodeStatus createStatus(String region) {
    return NodeStatus.newBuilder().setMembershipVersion(1).setRegion(region).build();
  }
}
