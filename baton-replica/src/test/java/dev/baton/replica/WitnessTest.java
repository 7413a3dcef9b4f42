package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.raft.Message;
import dev.baton.replica.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No checkpoint can be opened until a test clears the filter, as if the index were endless. */
class WitnessTest extends ClusterTestBase {
  /** More than the eight snapshot intervals that are retained for a lagging peer. */
  private static final int LONG_OUTAGE_VALUE_COUNT =
      (int) (12 * TestCluster.SNAPSHOT_INTERVAL_BYTES / TaskSequence.PAYLOAD_BYTES);

  @BeforeEach
  void truncateLog() throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId());
  }

  @Test
  void survivesLossOfLeaderWithEntriesThatOnlyWitnessHolds() throws IOException {
    TestNode witness = restartWithEmptyDisk("c");
    String leaderName = cluster.awaitLeader().name;
    String survivorName = getOtherNames(leaderName).getFirst();
    cluster.assertNoLoss(survivorName);
    cluster.network.isolateNode(survivorName);
    cluster.commitValues(20);

    cluster.crashNode(leaderName);
    cluster.network.reconnectNode(survivorName);

    cluster.commitValues(20);
    cluster.assertNoLoss(survivorName);
    assertThat(witness.leaderTerms).isEmpty();
    assertThat(witness.loadCount).hasValue(0);
    assertThat(witness.replica.awaitReadIndex()).isCompletedExceptionally();
    assertThat(cluster.getNode(survivorName).replica.isFollowerCurrent("c")).isFalse();
    assertNoLossAfterCopy();
  }

  @Test
  void waitsForOnlyCurrentStateInsteadOfUsingOlderOne() throws IOException {
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");
    // Node b answers the rejoin queries of c, but obtains none of the entries that it lacks.
    cluster.network.setMessageFilter(
        (senderName, receiverName, body) ->
            !(senderName.equals("b") || receiverName.equals("b"))
                || body instanceof Message.PositionQuery
                || body instanceof Message.PositionAnswer);
    cluster.startNode("b");
    startWithEmptyDisk("c");

    cluster.crashNode("a");
    cluster.network.clearFilter();

    awaitCondition().during(TestCluster.ELECTION_WINDOW).until(() -> !cluster.hasLeader());
    for (String name : List.of("b", "c")) {
      assertThat(cluster.getNode(name).readValues()).failsWithin(TIMEOUT);
      assertThat(cluster.getNode(name).leaderTerms).isEmpty();
    }
    cluster.startNode("a");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void retainsEntriesUntilSecondStoreHoldsThem() throws IOException {
    restartWithEmptyDisk("c");
    cluster.assertNoLoss("b");
    cluster.crashNode("b");
    commitAcrossSnapshots(LONG_OUTAGE_VALUE_COUNT);

    // Only the log of c holds the entries that the store of b lacks.
    cluster.cutPower(List.of("a", "c"));
    cluster.restoreDisk("a");
    cluster.startAllNodes();

    cluster.commitValues(5);
    cluster.assertNoLoss("b");
    assertNoLossAfterCopy();
  }

  @Test
  void retainsEntriesUntilHistoriesThatFinishedInThemAreCopied() throws IOException {
    TestNode witness = restartWithEmptyDisk("c");
    cluster.assertNoLoss("b");
    cluster.crashNode("b");
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.READ_HISTORY.serviceId());
    awaitCondition().until(witness.replica::hasState);
    commitAcrossSnapshots(LONG_OUTAGE_VALUE_COUNT);

    cluster.crashNode("a");
    cluster.startNode("b");

    assertNoLossAfterCopy();
  }

  @Test
  void releasesEntriesWhileWaitingForCheckpoint() throws IOException {
    TestNode witness = restartWithEmptyDisk("c");

    cluster.commitUntilLogIsTruncated();

    assertThat(witness.replica.hasState()).isFalse();
    assertNoLossAfterCopy();
  }

  @Test
  void replaysEntriesThatPeersReleasedDuringDownload() throws IOException {
    cluster.network.suspendRequests(RpcMethod.READ_CHUNK.serviceId());
    cluster.network.clearFilter();
    TestNode witness = restartWithEmptyDisk("c");
    // A peer refuses a checkpoint until it has applied the snapshot that the witness copied.
    awaitCondition().until(cluster.network::hasSuspendedRequests);
    var laterOpenCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, _, serviceId) -> {
          if (serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId()) {
            return true;
          }
          laterOpenCount.incrementAndGet();
          return false;
        });
    cluster.commitUntilLogIsTruncated(List.of("a", "b"));
    assertThat(witness.replica.hasState()).isFalse();

    cluster.network.resumeRequests();
    awaitCondition()
        .until(
            () -> {
              cluster.commitValues(20);
              return witness.replica.hasState();
            });

    cluster.assertNoLossOnAnyNode();
    cluster.cutPower(NODE_NAMES);
    cluster.startAllNodes();
    cluster.assertNoLossOnAnyNode();
    assertThat(laterOpenCount).hasValue(0);
  }

  @Test
  void sendsNoEntriesFromBeforeSnapshotOfWitness() throws IOException {
    String name = cluster.getFollowerName();
    cluster.crashNode(name);
    // Too few for a truncation, after which the leader would resume at its own snapshot.
    int missedValueCount = 120;
    cluster.commitValues(missedValueCount);
    cluster.assertNoLossOnAnyNode();
    cluster.network.clearFilter();

    startWithEmptyDisk(name);
    awaitCondition().until(() -> cluster.awaitLeader().replica.isFollowerCurrent(name));

    assertThat(cluster.network.getReceivedRequestBytes(name))
        .isLessThan(missedValueCount * TaskSequence.PAYLOAD_BYTES / 2);
  }

  @Test
  void replacesDeadVoterBeforeStateIsCopied() throws IOException {
    cluster.crashNode("c");
    cluster.startNode("d");
    cluster.replaceVoter("c", "d");

    cluster.crashNode("a");

    cluster.commitValues(20);
    assertThat(cluster.getNode("d").replica.hasState()).isFalse();
    assertNoLossAfterCopy();
  }

  /** The source lacks every entry from its removal on, so the new voter must retain those. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSourceOfMoveUntilStateIsCopied(boolean commitsDuringMove) throws IOException {
    String sourceName = cluster.getFollowerName();
    cluster.startNode("d");
    awaitCondition()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> cluster.tryReplaceVoter(sourceName, "d"))
                    .hasMessageContaining("node=d is still copying the state"));
    if (commitsDuringMove) {
      commitAcrossSnapshots(LONG_OUTAGE_VALUE_COUNT / 4);
    }

    // The source is no longer a voter, but still serves its checkpoint.
    cluster.network.setFilter(
        (_, receiverName, _, serviceId) ->
            serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId() || receiverName.equals(sourceName));
    cluster.replaceVoter(sourceName, "d");

    assertThat(cluster.getNode("d").replica.hasState()).isTrue();
    cluster.crashNode(sourceName);
    cluster.assertNoLossOnAnyNode();
  }

  /** Commits in steps, because a shard saves at most one snapshot in each maintenance interval. */
  private void commitAcrossSnapshots(int valueCount) {
    int expectedCount = cluster.getAcknowledgedCount() + valueCount;
    awaitCondition()
        .pollInterval(Duration.ofMillis(100))
        .until(
            () -> {
              cluster.commitValues(20);
              return cluster.getAcknowledgedCount() >= expectedCount;
            });
  }

  private TestNode restartWithEmptyDisk(String name) throws IOException {
    cluster.crashNode(name);
    return startWithEmptyDisk(name);
  }

  private TestNode startWithEmptyDisk(String name) throws IOException {
    cluster.restoreDisk(name);
    cluster.startNode(name);
    awaitCondition().until(cluster.getNode(name).replica::hasJoined);
    return cluster.getNode(name);
  }

  private void assertNoLossAfterCopy() {
    cluster.network.clearFilter();
    cluster.assertNoLossOnAnyNode();
  }
}
