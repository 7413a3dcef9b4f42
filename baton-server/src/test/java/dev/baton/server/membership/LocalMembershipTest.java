package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalMembershipTest {
  @Test
  void replacesLostVersionOnDiskWithLaterChange(@TempDir Path directory) throws IOException {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    Membership lost = proposal.toBuilder().setVersion(5).setChangedAtMillis(1000).build();
    Membership current = proposal.toBuilder().setVersion(2).setChangedAtMillis(2000).build();
    new MembershipFile(directory).writeMembership(lost);
    var local = new LocalMembership(proposal, directory, _ -> {});
    local.loadFile();

    local.offerMembership(current);
    local.offerMembership(lost);
    local.savePlacement();

    assertThat(new MembershipFile(directory).readMembership()).isEqualTo(current);
  }

  @Test
  @ExpectedFailure("T-returned-disk")
  void prefersSavedChangeToLostVersionWhoseClockWasAhead(@TempDir Path directory)
      throws IOException {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    Membership lost = proposal.toBuilder().setVersion(2).setChangedAtMillis(3000).build();
    Membership saved = proposal.toBuilder().setVersion(3).setChangedAtMillis(2000).build();
    new MembershipFile(directory).writeMembership(lost);
    var local = new LocalMembership(proposal, directory, _ -> {});
    local.loadFile();

    local.offerMembership(saved);

    assertThat(local.getMembership()).isEqualTo(saved);
  }

  @Test
  void adoptsNextVersionFromReleaseThatSetsNoTime(@TempDir Path directory) {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    Membership previous = proposal.toBuilder().setVersion(2).setChangedAtMillis(1000).build();
    var local = new LocalMembership(proposal, directory, _ -> {});
    local.offerMembership(previous);

    local.offerMembership(previous.toBuilder().setVersion(3).build());

    assertThat(local.getMembership().getVersion()).isEqualTo(3);
  }

  @Test
  void reportsAnotherClusterInsteadOfAdoptingItsMembership(@TempDir Path directory) {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    var local = new LocalMembership(proposal, directory, _ -> {});
    local.offerMembership(proposal.toBuilder().setVersion(1).setClusterId(7).build());
    local.offerMembership(proposal.toBuilder().setVersion(2).setClusterId(7).build());
    local.offerMembership(proposal);
    assertThat(local.findClusterConflict()).isNull();

    local.offerMembership(proposal.toBuilder().setVersion(9).setClusterId(8).build());

    assertThat(local.getMembership().getVersion()).isEqualTo(2);
    assertThat(local.findClusterConflict()).contains("Another cluster");
  }
}
