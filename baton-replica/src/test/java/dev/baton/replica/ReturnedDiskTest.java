package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.replica.catchup.ReplicaStatus;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.log.FileSegmentStore;
import dev.baton.storage.log.LogRecord;
import dev.baton.storage.log.Marker;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SharedLog;
import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    // The disk would be refused with a later term than its peers, or by their term starts.
    advanceToTerm(Math.max(originalTerm, cluster.awaitLeader().leaderTerms.getLast()) + 1);
    cluster.commitUntilLogIsTruncated();
    for (String name : List.of("b", "c")) {
      cluster.crashNode(name);
      clearTermStarts(name);
      cluster.startNode(name);
    }

    startWithOriginalDisk();

    assertThat(awaitValues("a")).isEqualTo(awaitValues("b"));
  }

  @Test
  void refusesDiskWhoseCommittedEntriesNoPeerHas() throws IOException {
    backUpAllDisks();
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    cluster.cutPower(List.of("a"));

    startWithOriginalDisk();

    assertRefusedUntilErased();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void refusesDiskWithEntryThatNoLeaderOfItsPeersWrote(int termIncrease) throws IOException {
    NODE_NAMES.forEach(cluster::awaitSyncedLog);
    cluster.cutPower(List.of("a"));
    try (var store = new FileSegmentStore(cluster.getDataDirectory("a").resolve("log"));
        var marker = new Marker(root.resolve("unused-marker"));
        var sharedLog = new SharedLog(store, marker, 1, 1 << 20, false)) {
      ShardLog log = sharedLog.getShardLog(0);
      long index = log.getLastIndex();
      while (log.findEntry(index).type() != RecordType.DATA) {
        index--;
      }
      long term = log.getEntryTerm(index) + termIncrease;
      log.raiseTerm(term);
      log.appendEntries(
          List.of(
              new LogRecord(
                  RecordType.DATA, 0, index, term, TestNode.createEntry(1000).toByteString())));
    }

    cluster.startNode("a");

    assertRefusedUntilErased();
  }

  @Test
  void refusesDiskThatReturnsWithItsMarker() throws IOException {
    backUpAllDisks();
    cluster.awaitTermStart("a");
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("a");
    Path originalMarker = Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.cutPower(List.of("b", "c"));
    restoreAllDisks();
    commitNewWrites();
    cluster.cutPower(List.of("a"));
    Files.move(originalMarker, root.resolve("a-marker"));

    startWithOriginalDisk();

    awaitRefusal();
    assertRefusedUntilErased();
  }

  @Test
  @ExpectedFailure("T-returned-disk")
  void refusesDiskThatReturnsWithItsMarkerBeforeAnyNewWrite() throws IOException {
    backUpAllDisks();
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("a");
    Path originalMarker = Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.cutPower(List.of("b", "c"));
    restoreAllDisks();
    cluster.cutPower(List.of("a"));
    Files.move(originalMarker, root.resolve("a-marker"));

    startWithOriginalDisk();

    Replica replica = cluster.getNode("a").replica;
    awaitCondition().until(() -> replica.hasJoined() || ((ReplicaStatus) replica).isDiskRefused());
    assertThat(replica.hasJoined()).isFalse();
  }

  @Test
  void refusesDiskThatReturnsWithItsMarkerAfterAcceptedLoss() throws IOException {
    cluster.crashNode("b");
    cluster.commitValues(5);
    cluster.crashNode("a");
    cluster.crashNode("c");
    Path originalMarker = Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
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
    Files.move(originalMarker, root.resolve("a-marker"));

    startWithOriginalDisk();

    awaitRefusal();
    assertRefusedUntilErased();
  }

  @Test
  void retainsNewWritesIfDiskReturnsWhileItsPeersReboot() throws IOException {
    backUpAllDisks();
    // The lost log is ahead in term and index, and has released every entry that could be compared.
    cluster.awaitTermStart("a");
    cluster.commitValues(200);
    advanceToTerm(cluster.awaitLeader().leaderTerms.getLast() + 2);
    cluster.awaitTermStart("a");
    cluster.commitUntilLogIsTruncated();
    cluster.cutPower(NODE_NAMES);
    restoreAllDisks();
    commitNewWrites();
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(NODE_NAMES);

    startWithOriginalDisk();
    cluster.startNode("b");
    cluster.startNode("c");

    assertLogDoesNotJoin("b");
    cluster.crashNode("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }

  @Test
  @ExpectedFailure("T-returned-disk")
  void refusesDiskWithMarkerWhoseOnlyPeerHasMissedEveryNewWrite() throws IOException {
    backUpAllDisks();
    cluster.awaitTermStart("a");
    cluster.crashNode("a");
    Path originalMarker = Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.cutPower(List.of("b", "c"));
    restoreAllDisks();
    cluster.crashNode("c");
    cluster.awaitTermStart("b");
    cluster.cutPower(List.of("a"));
    cluster.crashNode("b");
    Files.move(originalMarker, root.resolve("a-marker"));

    startWithOriginalDisk();
    cluster.startNode("c");

    Replica replica = cluster.getNode("a").replica;
    awaitCondition().until(() -> replica.hasJoined() || ((ReplicaStatus) replica).isDiskRefused());
    assertThat(replica.hasJoined()).as("joined without the writes on node b").isFalse();
  }

  @Test
  @ExpectedFailure("T-returned-disk")
  void refusesDiskOfReleaseWithoutTermStartsThatReturnsWithItsMarker() throws IOException {
    backUpAllDisks();
    // Too few for a snapshot, whose position could show the conflict.
    cluster.commitValues(3);
    awaitValues("a");
    cluster.awaitSyncedLog("a");
    cluster.crashNode("a");
    clearTermStarts("a");
    Path originalMarker = Files.move(root.resolve("a-marker"), root.resolve("a-original-marker"));
    cluster.cutPower(List.of("b", "c"));
    restoreAllDisks();
    commitNewWrites();
    cluster.cutPower(List.of("a"));
    Files.move(originalMarker, root.resolve("a-marker"));

    startWithOriginalDisk();

    Replica replica = cluster.getNode("a").replica;
    awaitCondition().until(() -> replica.hasJoined() || ((ReplicaStatus) replica).isDiskRefused());
    assertThat(((ReplicaStatus) replica).isDiskRefused()).as("disk refused").isTrue();
  }

  @Test
  @ExpectedFailure("T-returned-disk")
  void refusesDiskOfProcessThatWasCutOffDuringRestore() throws IOException {
    backUpAllDisks();
    cluster.awaitTermStart("a");
    cluster.network.isolateNode("a");
    cluster.cutPower(List.of("b", "c"));
    for (String name : List.of("b", "c")) {
      cluster.restoreDisk(name);
      // Replaces the answers of a second server with the name a.
      cluster.startNodeWithConfirmedDisk(name);
    }
    cluster.awaitTermStart("b");

    cluster.network.reconnectNode("a");

    awaitCondition()
        .atMost(TestCluster.ELECTION_WINDOW)
        .until(((ReplicaStatus) cluster.getNode("a").replica)::isDiskRefused);
  }

  /** The snapshots show the conflict if only the lost log began with a repeated election. */
  private void commitNewWrites() {
    cluster.commitValues(10);
    for (String name : NODE_NAMES) {
      cluster.awaitTermStart(name);
      cluster.saveSnapshot(name);
    }
  }

  /** Gives a stopped node the log of a release that saved no term starts. */
  private void clearTermStarts(String name) throws IOException {
    try (var store = new FileSegmentStore(cluster.getDataDirectory(name).resolve("log"));
        var marker = new Marker(root.resolve(name + "-unused-marker"));
        var sharedLog = new SharedLog(store, marker, 1, 1 << 20, false)) {
      sharedLog.getShardLog(0).clearTermStarts();
    }
  }

  private void awaitRefusal() {
    Replica replica = cluster.getNode("a").replica;
    awaitCondition().failFast(replica::hasJoined).until(((ReplicaStatus) replica)::isDiskRefused);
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

  private void startWithOriginalDisk() throws IOException {
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    Files.move(root.resolve("a-original"), cluster.getDataDirectory("a"));
    cluster.startNode("a");
  }

  private void assertRefusedUntilErased() throws IOException {
    assertLogDoesNotJoin("a");
    // A rejoining peer must not take the refused log as its floor.
    cluster.commitValues(5);
    List<Long> expectedValues = awaitValues("b");
    cluster.cutPower(List.of("b"));
    cluster.startNode("b");
    assertLogDoesNotJoin("b");

    cluster.crashNode("a");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }
}
