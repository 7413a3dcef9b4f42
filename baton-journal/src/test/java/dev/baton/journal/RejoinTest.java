package dev.baton.journal;

import static dev.baton.journal.TestCluster.ELECTION_WINDOW;
import static dev.baton.journal.TestCluster.NODE_NAMES;
import static dev.baton.journal.TestCluster.awaitCondition;
import static dev.baton.journal.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.journal.file.FileOperations;
import dev.baton.journal.rpc.RpcMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RejoinTest extends ClusterTestBase {
  @Test
  void copiesStateToEmptyDiskWithoutLeader() throws IOException {
    cluster.commitUntilLogIsTruncated();
    NODE_NAMES.forEach(cluster::crashNode);
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.REQUEST_VOTE.serviceId());

    cluster.startAllNodes();

    awaitCondition().until(cluster.getNode("c").replica::hasState);
    assertThat(cluster.hasLeader()).isFalse();
    assertThat(cluster.getNode("c").countStoredEvents()).isPositive();
    cluster.crashNode("a");
    cluster.network.clearFilter();
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void waitsWithOldDiskForOnlyOtherHolderOfWrite() throws IOException {
    String restoredName = cluster.getFollowerName();
    cluster.crashNode(restoredName);
    cluster.backUpDisk(restoredName);
    cluster.startNode(restoredName);
    String holderName = getOtherNames(restoredName).getFirst();
    String laggingName = getOtherNames(restoredName).getLast();
    cluster.network.isolateNode(laggingName);
    cluster.commitValues(20);

    cluster.network.isolateNode(holderName);
    cluster.crashNode(restoredName);
    cluster.restoreDisk(restoredName);
    cluster.startNode(restoredName);
    cluster.network.reconnectNode(laggingName);

    awaitCondition()
        .failFast(cluster.getNode(restoredName).replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.getNode(laggingName).isLeader());
    assertThat(cluster.getNode(restoredName).readValues()).isCompletedExceptionally();

    // The holder only supplies its log. The other two then elect a leader that has the writes.
    cluster.network.setFilter((senderName, _, _, _) -> !senderName.equals(holderName));
    cluster.network.reconnectNode(holderName);
    cluster.assertNoLoss(laggingName);
    cluster.assertNoLoss(restoredName);
  }

  @Test
  void restartsWithMarkerWhileAnotherNodeIsDown() throws IOException {
    cluster.crashNode("a");
    cluster.crashNode("b");

    cluster.startNode("b");

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void requiresOperatorAfterRebootWhileAnotherNodeIsDown() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    cluster.startNode("b");
    // The marker that an unjoined process has written must not vouch for the disk.
    cluster.crashNode("b");
    cluster.startNode("b");
    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());

    cluster.crashNode("b");
    cluster.startNodeWithConfirmedDisk("b");

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void ignoresOperatorStatementAfterEarlierStartFoundLogIncomplete() throws IOException {
    cluster.network.isolateNode("c");
    cluster.commitValues(20);
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("b"));
    cluster.startNode("b");
    cluster.crashNode("b");

    cluster.startNodeWithConfirmedDisk("b");
    cluster.network.reconnectNode("c");

    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());
    cluster.startNode("a");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void retainsAcknowledgedWritesAfterPowerLossOnAllNodes() throws IOException {
    cluster.commitValues(20);
    CompletableFuture<Void> proposals = cluster.proposeValues(cluster.awaitLeader(), 30);

    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();

    assertThat(proposals).isDone();
    cluster.assertNoLossOnAnyNode();
  }
}
