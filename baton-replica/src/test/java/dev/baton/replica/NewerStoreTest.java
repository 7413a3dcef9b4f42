package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Message;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores copies of running servers, whose stores were copied later than every log. */
class NewerStoreTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"c", "a,b,c"})
  void continuesFromStoreThatIsAheadOfIntactLogs(String nodeNames) throws IOException {
    List<Long> storedValues = restoreLogsAndMoveStoresAside();
    for (String name : nodeNames.split(",", -1)) {
      installNewerStore(name);
    }

    cluster.startAllNodes();

    assertNewValueFollows(storedValues);
  }

  @Test
  void deletesNewerStoreOnceTwoVotersHaveContinuedWithoutIt() throws IOException {
    restoreLogsAndMoveStoresAside();
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
    List<Long> restoredValues = awaitValues("a");
    cluster.cutPower(List.of("c"));
    installNewerStore("c");

    cluster.startNode("c");

    assertNewValueFollows(restoredValues);
  }

  @Test
  void deletesNewerStoreOnceLogOfTwoVotersHasPassedIt() throws IOException {
    List<Long> expectedValues = installNewerStoreBehindNewWrites();

    cluster.startNode("c");

    assertThat(awaitValues("c")).isEqualTo(expectedValues);
  }

  @Test
  void deletesNewerStoreThatLogHasPassedWhilePeerRejoins() throws IOException {
    List<Long> expectedValues = installNewerStoreBehindNewWrites();
    cluster.cutPower(List.of("b"));
    cluster.network.setMessageFilter(
        (senderName, _, body) ->
            !senderName.equals("b") || !(body instanceof Message.PositionQuery));
    cluster.startNode("b");
    cluster.startNode("c");

    assertThat(awaitValues("c")).isEqualTo(expectedValues);
  }

  @Test
  void deletesNewerStoreOfMoveTargetThatLogHasPassed() throws IOException {
    restoreLogsAndMoveStoresAside();
    cluster.startAllNodes();
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasState);
    cluster.cutPower(List.of("d"));
    cluster.commitValues(60, 100);
    Files.move(root.resolve("c-shards"), root.resolve("d-shards"));
    installNewerStore("d");

    cluster.startNode("d");
    cluster.replaceVoter("c", "d");

    assertThat(awaitValues("d")).isEqualTo(awaitValues("a"));
  }

  @Test
  void continuesFromStoreOfLongestLogWhoseMarkerShowsLostRecords() throws IOException {
    cluster.cutPower(NODE_NAMES);
    cluster.backUpDisk("a");
    cluster.backUpDisk("b");
    cluster.startAllNodes();
    // Only the store of node c covers the entries that its log has released.
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");
    cluster.backUpDisk("c");
    cluster.startNode("c");
    cluster.commitValues(30);
    List<Long> storedValues = awaitValues("c");
    cluster.saveSnapshot("c");
    cluster.crashNode("c");
    cluster.cutPower(List.of("a", "b"));
    Files.move(getStoreDirectory("c"), root.resolve("c-shards"));
    for (String name : NODE_NAMES) {
      cluster.restoreDisk(name);
    }
    installNewerStore("c");

    cluster.startAllNodes();

    assertNewValueFollows(storedValues);
  }

  @Test
  void retainsOnlyCurrentStoreWhileOnePeerLagsAndTheOtherIsWitness() throws IOException {
    // A reboot of all nodes makes a loss possible, so no later store can be verified.
    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("a");
    // Node b answers a rejoining peer but obtains no entry, and node a obtains no state.
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId());
    cluster.network.setMessageFilter(
        (senderName, receiverName, body) ->
            body instanceof Message.RejoinBody
                || (!senderName.equals("b") && !receiverName.equals("b")));
    cluster.startNode("b");
    FileOperations.deleteDirectory(cluster.getDataDirectory("a"));
    cluster.startNode("a");
    cluster.commitValues(1);
    awaitCondition().until(() -> cluster.getNode("b").journal.hasCompleteCopy(0));
    cluster.awaitSyncedLog("c");
    cluster.crashNode("c");
    cluster.backUpDisk("c");
    cluster.startNode("c");
    cluster.commitValues(5);
    cluster.saveSnapshot("c");
    cluster.cutPower(List.of("c"));
    Files.move(getStoreDirectory("c"), root.resolve("c-shards"));
    cluster.restoreDisk("c");
    installNewerStore("c");

    cluster.startNode("c");

    awaitCondition().until(cluster.getNode("c").replica::hasJoined);
    // The store is loaded after the join. The filter still prevents a copy from a peer.
    awaitCondition().alias("state of node c").until(cluster.getNode("c").replica::hasState);
    cluster.network.clearFilter();
    cluster.assertNoLossOnAnyNode();
  }

  /** Returns the values of nodes a and b, and leaves node c stopped. */
  private List<Long> installNewerStoreBehindNewWrites() throws IOException {
    restoreLogsAndMoveStoresAside();
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
    cluster.cutPower(List.of("c"));
    // Small entries pass the applied index of the store without a snapshot.
    cluster.commitValues(60, 100);
    awaitCondition().until(() -> cluster.getNode("a").journal.hasCompleteCopy(0));
    installNewerStore("c");
    return awaitValues("a");
  }

  /** Returns the values in the newer stores, and leaves every node stopped. */
  private List<Long> restoreLogsAndMoveStoresAside() throws IOException {
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      cluster.backUpDisk(name);
    }
    cluster.startAllNodes();
    cluster.commitValues(30);
    NODE_NAMES.forEach(this::awaitValues);
    List<Long> storedValues = awaitValues("c");
    NODE_NAMES.forEach(cluster::saveSnapshot);
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      Files.move(getStoreDirectory(name), root.resolve(name + "-shards"));
      cluster.restoreDisk(name);
    }
    return storedValues;
  }

  private void installNewerStore(String name) throws IOException {
    FileOperations.deleteDirectory(getStoreDirectory(name));
    Files.move(root.resolve(name + "-shards"), getStoreDirectory(name));
  }

  private Path getStoreDirectory(String name) {
    return cluster.getDataDirectory(name).resolve("shards");
  }

  private void assertNewValueFollows(List<Long> earlierValues) {
    cluster.commitValues(1);
    awaitCondition().until(() -> NODE_NAMES.stream().allMatch(cluster::hasJoinedLog));
    var expectedValues = new ArrayList<>(awaitValues("a"));
    assertThat(expectedValues)
        .containsSequence(earlierValues)
        .hasSizeGreaterThan(earlierValues.size());
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }
}
