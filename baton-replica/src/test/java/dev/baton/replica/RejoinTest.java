package dev.baton.replica;

import static dev.baton.replica.TestCluster.ELECTION_WINDOW;
import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.DiskProof;
import dev.baton.raft.Message;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest extends ClusterTestBase {
  @Test
  void copiesStateToEmptyDiskWithoutLeader() throws IOException {
    cluster.commitUntilLogIsTruncated();
    NODE_NAMES.forEach(cluster::crashNode);
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.network.setMessageFilter((_, _, body) -> !(body instanceof Message.Suspicion));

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
    cluster.network.setMessageFilter(
        (senderName, _, body) ->
            !senderName.equals(holderName) || body instanceof Message.RejoinBody);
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

  @Test
  void waitsForOperatorAfterBothHoldersOfWriteLoseTheirDisks() throws IOException {
    cluster.crashNode("b");
    cluster.commitValues(20);
    List<String> lostNames = List.of("a", "c");
    cluster.cutPower(lostNames);
    for (String name : lostNames) {
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
      cluster.startNode(name);
    }
    // The loss must still be known after a reboot, when the logs are no longer empty.
    cluster.cutPower(lostNames);
    cluster.startAllNodes();

    awaitCondition()
        .failFast(cluster::hasLeader)
        .during(ELECTION_WINDOW)
        .until(
            () -> cluster.getNode("a").replicaHost.listShardsAwaitingLossAcceptance().contains(0));
    assertThat(cluster.getNode("b").replicaHost.acceptLoss()).isEmpty();
    assertThat(cluster.getNode("a").replicaHost.acceptLoss()).containsExactly(0);

    TestNode leader = cluster.awaitLeader();
    assertThat(leader.acceptedLossTerm).isPositive().isLessThan(leader.leaderTerms.getLast());
    awaitCondition().until(cluster.getNode("c").replica::hasState);
    assertThat(cluster.getNode("c").replicaHost.listShardsAwaitingLossAcceptance()).isEmpty();
  }

  @Test
  void discardsStoreThatHoldsWritesWhoseLossWasAccepted() throws IOException {
    cluster.crashNode("b");
    cluster.commitValues(20);
    awaitCondition().until(() -> cluster.getNode("a").getLocalValues().size() == 25);
    ((SupervisedReplica) cluster.getNode("a").replica).getStoreDirectory().getStore().flush();
    cluster.cutPower(List.of("a", "c"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("a").resolve("log"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.startAllNodes();
    awaitCondition().until(() -> cluster.getNode("a").replicaHost.acceptLoss().contains(0));

    cluster.commitValues(30);

    List<Long> expectedValues = cluster.awaitLeader().readValues().join();
    assertThat(expectedValues).hasSize(35);
    for (String name : NODE_NAMES) {
      awaitCondition()
          .ignoreExceptions()
          .untilAsserted(
              () -> assertThat(cluster.getNode(name).getLocalValues()).isEqualTo(expectedValues));
    }
  }

  /** The files are those after a crash between the rejoin and the deletion of the store. */
  @ParameterizedTest
  @ValueSource(ints = {1, 22})
  void discardsStoreWithLostWritesAfterLogHasJoined(int newValueCount) throws IOException {
    Path savedDirectory = saveStoreAndAcceptLoss();
    cluster.commitValues(newValueCount, /* entryBytes= */ 1);

    assertSameValuesWithSavedStore(savedDirectory);
  }

  @Test
  void discardsHistoriesWithLostEventsAfterLogHasReleasedTheirIndex() throws IOException {
    Path savedDirectory = saveStoreAndAcceptLoss();
    // The tasks with the lost instance numbers finish, so no checkpoint holds their histories.
    cluster.commitValues(20 + TaskSequence.LIVE_TASK_COUNT);
    cluster.commitUntilLogIsTruncated();

    assertSameValuesWithSavedStore(savedDirectory);
  }

  /** Returns the directory of a store of node a with 20 lost values. */
  private Path saveStoreAndAcceptLoss() throws IOException {
    cluster.assertNoLossOnAnyNode();
    cluster.crashNode("b");
    cluster.commitValues(20, /* entryBytes= */ 1);
    cluster.assertNoLoss("a");
    ((SupervisedReplica) cluster.getNode("a").replica).getStoreDirectory().getStore().flush();
    cluster.cutPower(List.of("a", "c"));
    Path storeDirectory = cluster.getDataDirectory("a").resolve("shards");
    Path savedDirectory =
        Files.move(storeDirectory, cluster.getDataDirectory("a").resolveSibling("saved-shards"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.startAllNodes();
    awaitCondition().until(() -> cluster.getNode("a").replicaHost.acceptLoss().contains(0));
    return savedDirectory;
  }

  private void assertSameValuesWithSavedStore(Path savedDirectory) throws IOException {
    Path storeDirectory = cluster.getDataDirectory("a").resolve("shards");
    List<Long> expectedValues = awaitValues("a");

    cluster.crashNode("a");
    FileOperations.deleteDirectory(storeDirectory);
    Files.move(savedDirectory, storeDirectory);
    cluster.startNode("a");

    assertThat(awaitValues("a")).isEqualTo(expectedValues);
  }

  private List<Long> awaitValues(String name) {
    return awaitCondition()
        .ignoreExceptions()
        .until(() -> cluster.getNode(name).readValues().get(), Objects::nonNull);
  }

  @Test
  void copiesStateFromRunningSurvivorThatLacksCommittedEntries() throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.assertNoLossOnAnyNode();
    TestNode survivor = cluster.getNode(cluster.getFollowerName());
    List<Long> survivingValues = survivor.getLocalValues();
    // The survivor learns the commit index from probes, but gets no entry.
    cluster.network.setMessageFilter(
        (_, receiverName, body) ->
            !receiverName.equals(survivor.name)
                || !(body instanceof Message.Append append)
                || append.entries().isEmpty());
    cluster.commitValues(5);
    awaitCondition().until(survivor.replica::hasBacklog);
    List<String> lostNames = getOtherNames(survivor.name);
    cluster.cutPower(lostNames);
    cluster.network.clearFilter();
    for (String name : lostNames) {
      cluster.restoreDisk(name);
      cluster.startNode(name);
    }

    TestNode lostNode = cluster.getNode(lostNames.getFirst());
    awaitCondition().until(() -> !lostNode.replicaHost.acceptLoss().isEmpty());

    awaitCondition()
        .ignoreExceptions()
        .until(() -> lostNode.readValues().get().equals(survivingValues));
  }

  @Test
  void ignoresOperatorStatementThatIsRepeatedAfterNextReboot() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    cluster.startNodeWithConfirmedDisk("b");
    cluster.commitValues(5);
    DiskProof confirmedProof = cluster.getNode("b").replicaHost.getDiskProof();

    cluster.cutPower(List.of("b"));
    cluster.startNodeWithConfirmedDisk("b");

    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());
    assertThat(confirmedProof.confirmed()).isTrue();
    assertThat(
            cluster
                .getNode("b")
                .replicaHost
                .getDiskProof()
                .isCurrentSince(confirmedProof.markerId()))
        .isFalse();

    cluster.crashNode("b");
    cluster.startNode("b");
    cluster.crashNode("b");
    cluster.startNodeWithConfirmedDisk("b");
    cluster.commitValues(5);
  }

  @Test
  void keepsMarkerIdAcrossRestartButNotAcrossRestore() throws IOException {
    long markerId = cluster.getNode("b").replicaHost.getDiskProof().markerId();
    cluster.crashNode("b");
    cluster.backUpDisk("b");
    cluster.startNode("b");
    assertThat(cluster.getNode("b").replicaHost.getDiskProof())
        .isEqualTo(new DiskProof(markerId, false));

    cluster.crashNode("b");
    cluster.restoreDisk("b");
    cluster.startNode("b");

    assertThat(cluster.getNode("b").replicaHost.getDiskProof().isCurrentSince(markerId)).isFalse();
  }
}
