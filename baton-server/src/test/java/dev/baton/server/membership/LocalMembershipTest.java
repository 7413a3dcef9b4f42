package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalMembershipTest {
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
