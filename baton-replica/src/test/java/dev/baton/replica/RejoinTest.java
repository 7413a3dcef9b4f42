package dev.baton.replica;

import static dev.baton.replica.TestCluster.ELECTION_WINDOW;
import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Message;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.storage.file.FileOperations;
import dev.baton.testsupport.ExpectedFailure;
import dev.baton.transport.Lane;
import dev.baton.transport.PeriodicTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest extends ClusterTestBase {
  @Test
  void copiesStateToEmptyDiskWithoutLeader() throws IOException {
    cluster.commitUntilLogIsTruncated();
    NODE_NAMES.forEach(cluster::crashNode);
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.dropVoteRequests();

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
  void waitsAfterLossOfTwoDisks() throws IOException {
    cluster.crashNode("b");
    cluster.commitValues(5);
    for (String name : List.of("a", "c")) {
      cluster.crashNode(name);
      cluster.restoreDisk(name);
    }

    cluster.startAllNodes();
    assertNotJoining("a");
    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();

    assertNotJoining("c");
  }

  @Test
  void formsNoOldGroupAfterRemovedVoterAndAnotherLoseTheirDisks() throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.crashNode("a");
    awaitCondition()
        .ignoreExceptions()
        .until(
            () -> {
              if (cluster.getNode("b").replica.getVoterNames().contains("c")) {
                cluster.tryReplaceVoter("c", "d");
              }
              return true;
            });
    cluster.commitValues(5);
    cluster.network.isolateNode("d");
    for (String name : List.of("b", "c")) {
      cluster.crashNode(name);
      cluster.restoreDisk(name);
    }

    cluster.startAllNodes();
    awaitCondition().until(cluster.getNode("b").journal::listLostShards, List.of(0)::equals);

    cluster.network.reconnectNode("d");
    var assignment = new VoterAssignment(List.of("a", "b", "d"), LineagePosition.EMPTY);
    cluster.getNode("b").journal.updateAssignment(0, assignment);
    cluster.assertNoLoss("b");
  }

  @Test
  void continuesFromSurvivingLogOnceLossIsAccepted() throws IOException {
    List<Long> survivingValues = cluster.getNode("b").getLocalValues();
    assertThat(cluster.getNode("a").journal.acceptDataLoss()).isEmpty();
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    for (String name : List.of("a", "c")) {
      cluster.crashNode(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();

    awaitCondition().until(cluster.getNode("a").journal::acceptDataLoss, List.of(0)::equals);

    cluster.commitValues(1);
    for (String name : NODE_NAMES) {
      List<Long> values = awaitValues(name);
      assertThat(values).startsWith(survivingValues.toArray(Long[]::new));
      assertThat(values.get(survivingValues.size()))
          .isGreaterThanOrEqualTo(cluster.getAcknowledgedCount());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,c", "a,b,c"})
  void continuesFromNewestStoreOnceLossOfLogsIsAccepted(String lostNames) throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("b");
    long term = cluster.awaitLeader().leaderTerms.getLast();
    cluster.commitValues(5);
    Long[] storedValues = awaitValues("a").toArray(Long[]::new);
    for (String name : List.of("a", "c")) {
      awaitValues(name);
      cluster.saveSnapshot(name);
    }
    List.of("a", "c").forEach(cluster::crashNode);
    for (String name : Splitter.on(',').split(lostNames)) {
      FileOperations.deleteDirectory(cluster.getDataDirectory(name).resolve("log"));
    }
    cluster.startAllNodes();

    acceptLossUntilLeaderIsElected(NODE_NAMES);

    assertThat(cluster.awaitLeader().lossTerms.acceptedTerm()).isGreaterThanOrEqualTo(term);
    cluster.commitValues(1);
    for (String name : NODE_NAMES) {
      assertThat(awaitValues(name)).startsWith(storedValues);
    }
    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();
    cluster.assertNoLossOnAnyNode();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void continuesWithAssignedVotersOnceLossOfMoveIsAccepted(
      boolean isSurvivorRebooted, boolean areStoresIntact) throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    Long[] survivingValues = awaitValues("b").toArray(Long[]::new);
    cluster.saveSnapshot("b");
    if (isSurvivorRebooted) {
      cluster.cutPower(List.of("b"));
    } else {
      cluster.crashNode("b");
    }
    List<String> voterNames = List.of("a", "b", "d");
    var assignment = new VoterAssignment(voterNames, cluster.replaceVoter("c", "d"));
    cluster.commitValues(5);
    if (areStoresIntact) {
      survivingValues = awaitValues("a").toArray(Long[]::new);
      cluster.saveSnapshot("a");
    }
    cluster.cutPower(List.of("a", "c", "d"));
    for (String name : List.of("a", "d")) {
      Path directory = cluster.getDataDirectory(name);
      FileOperations.deleteDirectory(areStoresIntact ? directory.resolve("log") : directory);
    }
    for (String name : voterNames) {
      cluster.startNode(name, assignment);
    }

    acceptLossUntilLeaderIsElected(voterNames);

    cluster.commitValues(1);
    for (String name : voterNames) {
      assertThat(awaitValues(name))
          .startsWith(survivingValues)
          .hasSizeGreaterThan(survivingValues.length);
    }
    cluster.crashNode("a");
    cluster.commitValues(1);
  }

  @Test
  void createsNoShardFromThreeErasedDisks() throws IOException {
    for (String name : NODE_NAMES) {
      cluster.cutPower(List.of(name));
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }

    cluster.startAllNodes();

    awaitCondition().until(cluster.getNode("a").journal::listLostShards, List.of(0)::equals);
    assertNotJoining("a");
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    assertThat(awaitValues("a")).isEmpty();
  }

  @Test
  void deletesStoreFromBeforeAcceptedLossThatReturnsWithoutItsLog() throws IOException {
    acceptLossOfWritesInBackup();
    cluster.cutPower(List.of("a"));
    cluster.commitValues(cluster.getAcknowledgedCount());
    cluster.restoreDisk("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a").resolve("log"));

    cluster.startNode("a");

    assertThat(awaitValues("a")).isEqualTo(awaitValues("b"));
  }

  @Test
  void replacesDiskFromBeforeAcceptedLoss() throws IOException {
    acceptLossOfWritesInBackup();
    cluster.cutPower(List.of("a"));
    // The peers release every index that the backup holds, so no log comparison finds a conflict.
    cluster.commitValues(cluster.getAcknowledgedCount() + TaskSequence.LIVE_TASK_COUNT);
    cluster.commitUntilLogIsTruncated();
    List<Long> expectedValues = awaitValues("b");

    cluster.restoreDisk("a");
    cluster.startNode("a");

    assertStoreIsReplaced("a", expectedValues);
  }

  @Test
  void takesNoFloorFromDiskThatPredatesAcceptedLoss() throws IOException {
    cluster.crashNode("b");
    // The lost log then has the highest position.
    advanceToTerm(cluster.awaitLeader().leaderTerms.getLast() + 4);
    acceptLossOfWritesWithoutNodeB();
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(List.of("a", "b"));
    cluster.restoreDisk("a");
    cluster.startNode("a");
    cluster.startNode("b");

    assertLogDoesNotJoin("b");
    cluster.crashNode("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    assertThat(awaitValues("b")).isEqualTo(expectedValues);
  }

  @Test
  void rejoinsAfterRebootAndLogDeletionThatFollowAcceptedLoss() throws IOException {
    acceptLossOfWritesInBackup();
    cluster.commitUntilLogIsTruncated();

    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
    cluster.crashNode("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a").resolve("log"));
    cluster.startNode("a");

    assertThat(awaitValues("a")).isEqualTo(awaitValues("b"));
  }

  @Test
  void informsRunningVoterOfPossibleLossAfterTwoOthersReboot() throws IOException {
    long term = cluster.awaitLeader().leaderTerms.getLast();
    cluster.cutPower(List.of("a", "c"));
    cluster.network.setMessageFilter(
        (senderName, _, body) -> senderName.equals("b") || !(body instanceof Message.VoteRequest));
    awaitCondition().until(() -> !cluster.hasLeader());

    cluster.startNode("a");
    cluster.startNode("c");

    assertThat(cluster.awaitLeader().lossTerms.possibleTerm()).isGreaterThanOrEqualTo(term);
  }

  @Test
  void setsAsideStoreWhoseCommittedEntryTheLeaderLacks() throws IOException {
    cluster.crashNode("c");
    cluster.crashNode("a");
    cluster.backUpDisk("a");
    cluster.startNode("a");
    cluster.commitValues(5);
    cluster.assertNoLoss("b");
    long lostTerm = cluster.awaitLeader().leaderTerms.getLast();
    cluster.network.isolateNode("b");
    cluster.cutPower(List.of("a"));
    cluster.restoreDisk("a");
    cluster.startNodeWithConfirmedDisk("a");
    cluster.startNode("c");
    awaitCondition().until(() -> !cluster.getNode("b").isLeader());
    while (cluster.awaitLeader().leaderTerms.getLast() <= lostTerm) {
      String leaderName = cluster.awaitLeader().name;
      cluster.crashNode(leaderName);
      cluster.startNode(leaderName);
    }

    List<Long> expectedValues = awaitValues("a");
    cluster.network.reconnectNode("b");

    assertStoreIsReplaced("b", expectedValues);
  }

  @Test
  void ignoresOperatorStatementThatIsRepeatedAfterAnotherReboot() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    cluster.startNodeWithConfirmedDisk("b");
    cluster.commitValues(1);

    cluster.cutPower(List.of("b"));
    cluster.startNodeWithConfirmedDisk("b");

    assertNotJoining("b");
  }

  @Test
  void acceptsOperatorStatementAfterStartThatFailedDuringLogRecovery() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    var options =
        new JournalOptions(
            "test", "b", 1, cluster.getDataDirectory("b"), root.resolve("b-marker"), true, 1 << 20);
    assertThatThrownBy(
            () ->
                Journal.open(
                    options,
                    cluster.network.createTransport("d"),
                    segmentStore -> {
                      var disk = new FaultySegmentStore(segmentStore);
                      disk.failAfter(0);
                      return disk;
                    }))
        .isInstanceOf(IOException.class);

    cluster.startNodeWithConfirmedDisk("b");

    assertThat(cluster.hasJoinedLog("b")).isTrue();
  }

  @Test
  void refusesSecondProcessWithSameMarker() throws IOException {
    var options =
        new JournalOptions(
            "test", "a", 1, root.resolve("other"), root.resolve("a-marker"), false, 1 << 20);

    assertThatThrownBy(() -> Journal.open(options, cluster.network.createTransport("d")).close())
        .hasMessageContaining("in use by another server");

    cluster.crashNode("c");
    cluster.crashNode("a");
    cluster.startNode("a");
    cluster.commitValues(1);
  }

  @Test
  void retainsMarkerAfterStartWithOtherDirectoryThatNeverJoined() throws IOException {
    cluster.crashNode("c");
    cluster.crashNode("a");
    cluster.backUpDisk("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    cluster.crashNode("a");

    cluster.restoreDisk("a");
    cluster.startNode("a");

    cluster.commitValues(1);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void rejoinsUnderLoadWhilePeerSyncsSlowly() throws IOException {
    TestNode leader = cluster.awaitLeader();
    TestNode slowNode = cluster.getNode(getOtherNames(leader.name).getFirst());
    String rebootedName = getOtherNames(leader.name).getLast();
    cluster.cutPower(List.of(rebootedName));
    slowNode.disk.setSyncLatency(Duration.ofMillis(1500));

    try (var load = new PeriodicTasks("load")) {
      load.scheduleTask(
          Duration.ofMillis(200),
          () -> {
            var _ = cluster.proposeValues(leader, 1);
          });
      cluster.startNode(rebootedName);
      awaitCondition().until(cluster.getNode(rebootedName).replica::hasJoined);
    } finally {
      slowNode.disk.setSyncLatency(Duration.ZERO);
    }

    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void listsShardsWhoseConditionChangesDuringTheListing() {
    Journal journal = cluster.getNode("a").journal;
    var isWaiting = new AtomicBoolean();

    assertThat(journal.listShards(_ -> isWaiting.getAndSet(true))).isEmpty();
    assertThat(journal.listShards(_ -> isWaiting.getAndSet(false))).containsExactly(0);
  }

  @Test
  @ExpectedFailure("K47")
  void commitsAfterRebootWhileAnotherNodeIsDown() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));

    cluster.startNode("b");

    awaitCondition()
        .atMost(ELECTION_WINDOW)
        .untilAsserted(() -> assertThat(cluster.getNode("b").replica.hasJoined()).isTrue());
    cluster.commitValues(1);
  }

  @Test
  @ExpectedFailure("K6")
  void ignoresOperatorStatementThatIsRepeatedWithCopyFromBeforeIt() throws IOException {
    cluster.crashNode("a");
    cluster.cutPower(List.of("b"));
    cluster.backUpDisk("b");
    cluster.startNodeWithConfirmedDisk("b");
    cluster.commitValues(1);
    cluster.crashNode("c");
    cluster.cutPower(List.of("b"));
    cluster.restoreDisk("b");

    cluster.startNodeWithConfirmedDisk("b");

    assertThat(cluster.hasJoinedLog("b")).isFalse();
  }

  @Test
  @ExpectedFailure("K42")
  void recoversFromLossOfOnlyStateWithWitnessAndLaggingReplica() throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.network.setFilter(
        (_, receiverName, lane, serviceId) ->
            serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId()
                && !(receiverName.equals("b") && lane == Lane.REPLICATION));
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    cluster.startNode("b");
    for (String name : List.of("c", "a")) {
      cluster.crashNode(name);
      cluster.restoreDisk(name);
      cluster.startNode(name);
      awaitCondition().atMost(ELECTION_WINDOW).until(cluster.getNode(name).replica::hasJoined);
    }

    cluster.network.clearFilter();

    awaitCondition().atMost(ELECTION_WINDOW).until(cluster.getNode("a").replica::hasState);
    cluster.assertNoLossOnAnyNode();
  }

  /** Continues from the log of b. Only the backup of a retains the lost writes. */
  private void acceptLossOfWritesInBackup() throws IOException {
    cluster.crashNode("b");
    acceptLossOfWritesWithoutNodeB();
  }

  private void acceptLossOfWritesWithoutNodeB() throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(List.of("a", "c"));
    cluster.backUpDisk("a");
    for (String name : List.of("a", "c")) {
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();
    awaitCondition().until(cluster.getNode("a").journal::acceptDataLoss, List.of(0)::equals);
    cluster.commitValues(1);
    NODE_NAMES.forEach(this::awaitValues);
  }

  private void assertNotJoining(String name) {
    awaitCondition()
        .failFast(cluster.getNode(name).replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());
  }
}
