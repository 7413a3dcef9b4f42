package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.baton.protocol.Membership;
import dev.baton.server.config.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipChangesTest {
  private static final Membership INITIAL =
      InitialMembership.createProposal(TestNodes.createNodes(2, 1, 1), 4);

  @Test
  void refusesToLeaveFewerThanThreeRegions() {
    Membership draining = MembershipChanges.drainNode(INITIAL, "a1");

    assertThatThrownBy(() -> MembershipChanges.removeNode(draining, "a2"))
        .hasMessageContainingAll("node=a2 is the last active server of region=a", "P1");
  }

  @Test
  void ignoresDrainOfMemberThatIsBeingRemoved() {
    Membership removing = MembershipChanges.removeNode(INITIAL, "a1");

    assertThat(MembershipChanges.drainNode(removing, "a1")).isEqualTo(removing);
  }

  @ParameterizedTest
  @CsvSource({
    "d1, d, d1:7100, region=d is not one of",
    "a1, b, a1:7100, cannot move to region=b",
    "a3, a, a1:7101, overlap those of node=a1",
    "a3, a, 127.0.1:7100, is not a valid host",
    "a3, a, a_3:7100, is not a valid host",
    "a0, a, a0:7100, node=a0 was removed"
  })
  void refusesInvalidAddition(String name, String region, String address, String expectedReason) {
    Membership membership = INITIAL.toBuilder().addRemovedNames("a0").build();
    var node = new NodeConfig(name, region, HostAndPort.fromString(address));

    assertThatThrownBy(() -> MembershipChanges.addNode(membership, node, false))
        .hasMessageContaining(expectedReason);
  }

  @Test
  void endsDrainWhenMemberIsAddedAgain() {
    Membership draining = MembershipChanges.drainNode(INITIAL, "a1");

    assertThat(MembershipChanges.addNode(draining, TestNodes.createNodes(1).getFirst(), false))
        .isEqualTo(INITIAL);
  }

  @Test
  void acceptsRepeatedRemovalButNotUnknownName() {
    Membership membership = INITIAL.toBuilder().addRemovedNames("a0").build();

    assertThat(MembershipChanges.removeNode(membership, "a0")).isEqualTo(membership);
    assertThatThrownBy(() -> MembershipChanges.removeNode(membership, "x"))
        .hasMessageContaining("node=x is not one of");
  }

  @Test
  void refusesToAddMemberThatIsBeingRemoved() {
    Membership removing = MembershipChanges.removeNode(INITIAL, "a1");
    NodeConfig node = TestNodes.createNodes(1).getFirst();

    assertThatThrownBy(() -> MembershipChanges.addNode(removing, node, false))
        .hasMessageContaining("node=a1 was removed");
  }
}
