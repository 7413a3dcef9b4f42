package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.protocol.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalMembershipTest {
  @Test
  void replacesLostVersionOnDiskWithLaterChange(@TempDir Path directory) throws IOException {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    Membership lost = proposal.toBuilder().setVersion(5).addBranchIds(1).build();
    Membership current = proposal.toBuilder().setVersion(2).addBranchIds(1).addBranchIds(2).build();
    new MembershipFile(directory).writeMembership(lost);
    var local = new LocalMembership(proposal, null, directory, _ -> {});
    local.loadFile(0);

    local.offerMembership(current);
    local.offerMembership(lost);
    local.savePlacement();

    assertThat(new MembershipFile(directory).readMembership()).isEqualTo(current);
  }

  @Test
  void takesVersionOfAnotherLineageOnlyFromItsShard(@TempDir Path directory) throws IOException {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    Membership lost = proposal.toBuilder().setVersion(3).addAllBranchIds(List.of(1L, 2L)).build();
    Membership saved = proposal.toBuilder().setVersion(2).addAllBranchIds(List.of(1L, 3L)).build();
    new MembershipFile(directory).writeMembership(lost);
    var local = new LocalMembership(proposal, null, directory, _ -> {});
    local.loadFile(0);

    local.adoptSavedVersion(saved, lost);
    local.offerMembership(lost);
    local.savePlacement();

    assertThat(new MembershipFile(directory).readMembership()).isEqualTo(saved);
  }

  @Test
  void ordersVersionsWithoutLineageByNumberAndBeforeAllOthers(@TempDir Path directory) {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    var local = new LocalMembership(proposal, null, directory, _ -> {});

    local.offerMembership(proposal.toBuilder().setVersion(3).build());
    local.offerMembership(proposal.toBuilder().setVersion(2).build());
    assertThat(local.getMembership().getVersion()).isEqualTo(3);

    local.offerMembership(proposal.toBuilder().setVersion(4).addBranchIds(1).build());
    local.offerMembership(proposal.toBuilder().setVersion(5).build());
    assertThat(local.getMembership().getVersion()).isEqualTo(4);
  }

  @Test
  void joinsOnlyTheConfiguredCluster(@TempDir Path directory) {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    var local = new LocalMembership(proposal, 7L, directory, _ -> {});

    local.offerMembership(proposal.toBuilder().setVersion(2).setClusterId(8).build());
    assertThat(local.getPlacement().isEstablished()).isFalse();

    local.offerMembership(proposal.toBuilder().setVersion(1).setClusterId(7).build());
    assertThat(local.savePlacement().getClusterId()).isEqualTo("0000000000000007");
    assertThatThrownBy(() -> new LocalMembership(proposal, 8L, directory, _ -> {}).loadFile(0))
        .hasMessageContaining("belongs to cluster_id=0000000000000007");
  }

  @Test
  void reportsAnotherClusterInsteadOfAdoptingItsMembership(@TempDir Path directory) {
    Membership proposal = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    var local = new LocalMembership(proposal, null, directory, _ -> {});
    local.offerMembership(proposal.toBuilder().setVersion(1).setClusterId(7).build());
    local.offerMembership(proposal.toBuilder().setVersion(2).setClusterId(7).build());
    local.offerMembership(proposal);
    assertThat(local.findClusterConflict()).isNull();

    local.offerMembership(proposal.toBuilder().setVersion(9).setClusterId(8).build());

    assertThat(local.getMembership().getVersion()).isEqualTo(2);
    assertThat(local.findClusterConflict()).contains("Another cluster");
  }
}
