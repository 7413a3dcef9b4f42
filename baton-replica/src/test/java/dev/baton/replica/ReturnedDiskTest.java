package dev.baton.replica;

import static dev.baton.replica.TestCluster.ELECTION_WINDOW;
import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Message;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a returns with writes that the cluster gave up when it was restored from older copies. */
class ReturnedDiskTest extends ClusterTestBase {
  /** With the smaller count, the histories on the disk all belong to live tasks. */
  @ParameterizedTest
  @ValueSource(ints = {0, TaskSequence.LIVE_TASK_COUNT + 10})
  void servesNoLostHistoryAfterCheckpointImport(int lostValueCount) throws IOException {
    backUpAllDisks();
    cluster.commitValues(lostValueCount + 10);
    int originalValueCount = awaitValues("a").size();
    long originalTerm = cluster.awaitLeader().leaderTerms.getLast();
    cluster.saveSnapshot("a");
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    cluster.cutPower(List.of("a"));
    // The tasks with reused instances finish, so a checkpoint omits their histories.
    cluster.commitValues(originalValueCount + TaskSequence.LIVE_TASK_COUNT);
    advanceToTerm(Math.max(originalTerm, cluster.awaitLeader().leaderTerms.getLast()) + 1);
    cluster.commitUntilLogIsTruncated();
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDisk();

    assertStoreIsReplaced("a", expectedValues);
  }

  @Test
  void replacesDiskWhoseCommittedEntriesNoPeerHas() throws IOException {
    backUpAllDisks();
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    cluster.cutPower(List.of("a"));
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDisk();

    assertDiskIsReplaced(expectedValues);
  }

  /** Without further elections, both logs have other entries at the same terms and indexes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replacesDiskWithEntriesThatNoLeaderOfItsPeersWrote(int electionCount) throws IOException {
    backUpAllDisks();
    advanceToTerm(cluster.awaitLeader().leaderTerms.getLast() + electionCount);
    // Too few for a snapshot, so only the log holds them after the power loss.
    cluster.commitValues(3);
    awaitValues("a");
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    cluster.commitValues(3);
    cluster.cutPower(List.of("a"));
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDisk();

    assertOnlyCurrentValuesAreServed(expectedValues);
  }

  @Test
  void replacesDiskThatReturnsWithItsMarker() throws IOException {
    backUpAllDisks();
    cluster.commitUntilLogIsTruncated();
    restoreAllDisksAndKeepMarker();
    commitNewWrites();
    cluster.cutPower(List.of("a"));
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDiskAndMarker();

    assertDiskIsReplaced(expectedValues);
  }

  @Test
  void replacesDiskThatReturnsWithItsMarkerBeforeAnyNewWrite() throws IOException {
    backUpAllDisks();
    cluster.commitUntilLogIsTruncated();
    restoreAllDisksAndKeepMarker();
    cluster.cutPower(List.of("a"));
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDiskAndMarker();

    assertDiskIsReplaced(expectedValues);
  }

  @Test
  void replacesDiskThatReturnsWithItsMarkerAfterAcceptedLoss() throws IOException {
    cluster.crashNode("b");
    cluster.commitValues(5);
    awaitValues("a");
    cluster.crashNode("a");
    cluster.crashNode("c");
    Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    Files.move(cluster.getDataDirectory("a"), root.resolve("a-original"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.startAllNodes();
    awaitCondition()
        .until(
            () -> {
              NODE_NAMES.forEach(name -> cluster.getNode(name).journal.acceptDataLoss());
              return NODE_NAMES.stream().allMatch(cluster::hasJoinedLog);
            });
    cluster.cutPower(List.of("a"));
    cluster.commitValues(1);
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDiskAndMarker();

    assertOnlyCurrentValuesAreServed(expectedValues);
  }

  @Test
  void retainsNewWritesIfDiskReturnsWhileItsPeersReboot() throws IOException {
    backUpAllDisks();
    // The lost log is ahead in term and index, and has released every entry that could be compared.
    cluster.commitValues(200);
    advanceToTerm(cluster.awaitLeader().leaderTerms.getLast() + 2);
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    commitNewWrites();
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(NODE_NAMES);

    startWithOriginalDisk();
    cluster.startNode("b");
    cluster.startNode("c");

    // Two returned disks beside a current one would look the same.
    assertLogDoesNotJoin("b");
    cluster.crashNode("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void retainsNewWritesIfTwoDisksReturnTogether() throws IOException {
    List<String> lostNames = List.of("a", "b");
    cluster.crashNode("c");
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(lostNames);
    for (String name : lostNames) {
      cluster.backUpDisk(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    cluster.commitValues(5);
    List<Long> expectedValues = awaitValues("c");

    cluster.cutPower(lostNames);
    for (String name : lostNames) {
      cluster.restoreDisk(name);
      cluster.startNode(name);
    }

    assertLogDoesNotJoin("a");
    assertThat(cluster.getNode("c").getLocalValues()).isEqualTo(expectedValues);
    for (String name : lostNames) {
      cluster.crashNode(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
      cluster.startNode(name);
    }
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void retainsNewWritesIfTwoDisksReturnWithTheirMarkers() throws IOException {
    List<String> lostNames = List.of("a", "b");
    cluster.crashNode("c");
    cluster.commitUntilLogIsTruncated();
    for (String name : lostNames) {
      cluster.crashNode(name);
      cluster.backUpDisk(name);
      Files.move(root.resolve(name + "-marker"), root.resolve(name + "-original-marker"));
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    cluster.commitValues(5);
    List<Long> expectedValues = awaitValues("c");

    cluster.cutPower(lostNames);
    awaitCondition().until(() -> !cluster.hasLeader());
    for (String name : lostNames) {
      cluster.restoreDisk(name);
      Files.move(root.resolve(name + "-original-marker"), root.resolve(name + "-marker"));
      cluster.startNode(name);
    }

    awaitCondition().failFast(cluster::hasLeader).during(Duration.ofSeconds(8)).until(() -> true);
    assertThat(cluster.getNode("c").getLocalValues()).isEqualTo(expectedValues);
    for (String name : lostNames) {
      cluster.cutPower(List.of(name));
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    for (String name : lostNames) {
      cluster.startNode(name);
    }
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void retainsNewWritesIfTwoDisksWithEarlierBranchOfTheirOwnReturn() throws IOException {
    List<String> lostNames = List.of("a", "b");
    backUpAllDisks();
    cluster.commitValues(5);
    for (String name : lostNames) {
      awaitValues(name);
    }
    for (String name : lostNames) {
      cluster.crashNode(name);
      Files.move(root.resolve(name + "-marker"), root.resolve(name + "-original-marker"));
      Files.move(cluster.getDataDirectory(name), root.resolve(name + "-original"));
    }
    cluster.cutPower(List.of("c"));
    for (String name : NODE_NAMES) {
      cluster.restoreDisk(name);
    }
    cluster.startAllNodes();
    cluster.commitValues(3);
    List<Long> expectedValues = awaitValues("c");
    cluster.cutPower(lostNames);
    awaitCondition().until(() -> !cluster.hasLeader());

    // They form a quorum before they can reach c, like two servers that have never stopped.
    cluster.network.isolateNode("c");
    for (String name : lostNames) {
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
      Files.move(root.resolve(name + "-original"), cluster.getDataDirectory(name));
      Files.move(root.resolve(name + "-original-marker"), root.resolve(name + "-marker"));
      cluster.startNode(name);
    }
    cluster.awaitLeader();
    cluster.network.reconnectNode("c");
    awaitCondition()
        .until(
            () ->
                !cluster.hasLeader()
                    && cluster.getNode("a").replica.listConflictingNames().equals(List.of("c"))
                    && NODE_NAMES.stream()
                        .noneMatch(name -> cluster.getNode(name).replica.hasState()));
    cluster.crashNode("c");

    awaitCondition().failFast(cluster::hasLeader).during(Duration.ofSeconds(5)).until(() -> true);
    assertThat(lostNames).noneMatch(name -> cluster.getNode(name).replica.hasJoined());
    for (String name : lostNames) {
      cluster.cutPower(List.of(name));
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();
    acceptLossUntilLeaderIsElected(NODE_NAMES);
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void servesNothingFromDiskWithMarkerWhoseOnlyPeerHasMissedEveryNewWrite() throws IOException {
    backUpAllDisks();
    cluster.commitValues(1);
    awaitValues("a");
    restoreAllDisksAndKeepMarker();
    cluster.crashNode("c");
    cluster.commitValues(1);
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(List.of("a"));
    cluster.crashNode("b");

    startWithOriginalDiskAndMarker();
    cluster.startNode("c");

    awaitCondition().failFast(cluster::hasLeader).during(ELECTION_WINDOW).until(() -> true);
    assertThat(cluster.getNode("a").readValues()).failsWithin(TIMEOUT);
    assertThat(cluster.getNode("a").replica.hasState()).as("serves stale reads").isFalse();
    cluster.startNode("b");
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void formsNoQuorumWithReplacedMachineWhoseOnlyPeerHasMissedWrites() throws IOException {
    replaceMachine();
    commitWithoutThirdNodeAndStopAll();

    startWithOriginalDiskAndMarker();
    cluster.startNode("c");

    assertNoLeaderUntilSecondNodeReturns();
  }

  @Test
  void formsNoQuorumOfReplacedMachineAndPeerThatWasReplacedLater() throws IOException {
    replaceMachine();
    cluster.cutPower(List.of("c"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    cluster.startNode("c");
    cluster.assertNoLoss("c");
    commitWithoutThirdNodeAndStopAll();

    startWithOriginalDiskAndMarker();
    cluster.startNode("c");

    assertNoLeaderUntilSecondNodeReturns();
  }

  @Test
  void formsNoQuorumOfReplacedMachineAndRebootedPeerWithConfirmedDisk() throws IOException {
    replaceMachine();
    awaitCondition()
        .until(
            () ->
                Files.mismatch(
                        cluster.getDataDirectory("c").resolve("generations"),
                        root.resolve("c-marker/c@test.marker.generations"))
                    < 0);
    commitWithoutThirdNodeAndStopAll();
    FileOperations.deleteDirectory(root.resolve("c-marker"));

    startWithOriginalDiskAndMarker();
    cluster.startNodeWithConfirmedDisk("c");

    assertNoLeaderUntilSecondNodeReturns();
  }

  /** The empty node either has the old machine's answer before it is fenced, or starts later. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsLossIfReplacedMachineReturnsBesideEmptyDisk(boolean answersBeforeFence)
      throws IOException {
    replaceMachine();
    commitWithoutThirdNodeAndStopAll();
    Files.move(cluster.getDataDirectory("a"), root.resolve("a-replacement"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("b"));
    FileOperations.deleteDirectory(root.resolve("b-marker"));
    var hasAnswered = new AtomicBoolean();
    cluster.network.setMessageFilter(
        (_, receiverName, body) -> {
          if (receiverName.equals("b") && body instanceof Message.PositionAnswer) {
            hasAnswered.set(true);
          }
          return true;
        });

    startWithOriginalDiskAndMarker();
    if (answersBeforeFence) {
      cluster.startNode("b");
      awaitCondition().untilTrue(hasAnswered);
      cluster.startNode("c");
    } else {
      awaitCondition().until(cluster.getNode("a").replica::hasJoined);
      cluster.startNode("c");
      awaitCondition().until(() -> !cluster.getNode("a").replica.hasJoined());
      cluster.startNode("b");
    }

    awaitCondition()
        .failFast(cluster::hasLeader)
        .until(() -> cluster.getNode("b").journal.listLostShards().contains(0));
    cluster.cutPower(List.of("a"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    Files.move(root.resolve("a-replacement"), cluster.getDataDirectory("a"));
    cluster.startNode("a");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void replacesDiskWithoutSnapshotThatReturnsWithItsMarker() throws IOException {
    backUpAllDisks();
    // Too few for a snapshot, whose position could show the conflict.
    cluster.commitValues(3);
    awaitValues("a");
    restoreAllDisksAndKeepMarker();
    commitNewWrites();
    cluster.cutPower(List.of("a"));
    List<Long> expectedValues = awaitValues("b");

    startWithOriginalDiskAndMarker();

    assertOnlyCurrentValuesAreServed(expectedValues);
  }

  @Test
  void replacesDiskOfProcessThatWasCutOffDuringRestore() throws IOException {
    backUpAllDisks();
    cluster.commitValues(1);
    awaitValues("a");
    cluster.saveSnapshot("a");
    cluster.network.isolateNode("a");
    cluster.cutPower(List.of("b", "c"));
    for (String name : List.of("b", "c")) {
      cluster.restoreDisk(name);
      // Replaces the answers of a second server with the name a.
      cluster.startNodeWithConfirmedDisk(name);
    }
    cluster.commitValues(1);
    List<Long> expectedValues = awaitValues("b");

    cluster.network.reconnectNode("a");

    assertDiskIsReplaced(expectedValues);
  }

  private void replaceMachine() throws IOException {
    cluster.crashNode("a");
    Files.move(cluster.getDataDirectory("a"), root.resolve("a-original"));
    Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.startNode("a");
    cluster.assertNoLoss("a");
  }

  private void commitWithoutThirdNodeAndStopAll() throws IOException {
    cluster.crashNode("c");
    cluster.commitValues(1);
    cluster.cutPower(List.of("a"));
    cluster.crashNode("b");
  }

  private void assertNoLeaderUntilSecondNodeReturns() throws IOException {
    // Two replicas wait 3 s for the silent voter before they elect a leader.
    awaitCondition().pollDelay(ELECTION_WINDOW.multipliedBy(3)).until(() -> true);
    assertThat(cluster.hasLeader()).isFalse();
    cluster.startNode("b");
    cluster.commitValues(1);
    cluster.assertNoLossOnAnyNode();
  }

  private void commitNewWrites() {
    cluster.commitValues(10);
    for (String name : NODE_NAMES) {
      awaitValues(name);
      cluster.saveSnapshot(name);
    }
  }

  private void backUpAllDisks() throws IOException {
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      cluster.backUpDisk(name);
    }
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
  }

  private void restoreAllDisks() throws IOException {
    Files.move(cluster.getDataDirectory("a"), root.resolve("a-original"));
    for (String name : NODE_NAMES) {
      cluster.restoreDisk(name);
    }
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
  }

  private void restoreAllDisksAndKeepMarker() throws IOException {
    cluster.crashNode("a");
    Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.cutPower(List.of("b", "c"));
    restoreAllDisks();
  }

  private void startWithOriginalDisk() throws IOException {
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    Files.move(root.resolve("a-original"), cluster.getDataDirectory("a"));
    cluster.startNode("a");
  }

  private void startWithOriginalDiskAndMarker() throws IOException {
    Files.move(root.resolve("a-original-marker"), root.resolve("a-marker"));
    startWithOriginalDisk();
  }

  private void assertDiskIsReplaced(List<Long> valuesBeforeReturn) throws IOException {
    assertStoreIsReplaced("a", valuesBeforeReturn);
    assertOnlyCurrentValuesAreServed(valuesBeforeReturn);
  }

  private void assertOnlyCurrentValuesAreServed(List<Long> valuesBeforeReturn) throws IOException {
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(valuesBeforeReturn));
    cluster.commitValues(5);
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(List.of("b"));
    cluster.startNode("b");
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }
}
