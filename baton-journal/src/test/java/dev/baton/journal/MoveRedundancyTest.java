package dev.baton.journal;

import static dev.baton.journal.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.rejoin.VoterAssignment;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveRedundancyTest extends ClusterTestBase {
  @Test
  void allowsRemovalOnlyAfterEveryVoterHasConfirmedItsCopy() throws IOException {
    cluster.startNode("d");
    var assignment = new VoterAssignment(List.of("a", "b", "d"), cluster.replaceVoter("c", "d"));
    Journal source = cluster.getNode("c").journal;

    cluster.crashNode("b");
    assertThat(source.canRemoveReplica(0, assignment)).isFalse();

    cluster.startNode("b");
    awaitCondition().until(() -> source.canRemoveReplica(0, assignment));
  }
}
