package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.protocol.HistoryEvent;
import dev.baton.raft.Message;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.store.UnreadableHistoryException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HistoryBackfillTest extends ClusterTestBase {
  @Test
  void commitsBeforeFinishedHistoriesAreCopiedAndMergesPartialCopies() throws IOException {
    cluster.network.setFilter(
        (senderName, _, _, serviceId) -> {
          // A request can arrive after its sender has crashed.
          TestNode sender = cluster.getNode(senderName);
          return serviceId != RpcMethod.READ_HISTORY.serviceId()
              || (sender != null && sender.isCopyingRecentHistories());
        });

    // Each round commits with the node that the previous round left without older histories.
    for (String name : List.of("c", "b")) {
      cluster.crashNode(name);
      cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
      cluster.commitUntilLogIsTruncated();
      cluster.startNode(name);
      awaitCondition()
          .ignoreExceptions()
          .untilAsserted(() -> cluster.getNode(name).replica.awaitReadIndex().get());
      assertThatThrownBy(cluster.getNode(name)::getLocalValues).hasMessageContaining("is missing");
    }
    cluster.crashNode("a");
    cluster.startNode("d");
    awaitCondition()
        .untilAsserted(
            () ->
                assertThatThrownBy(cluster.awaitLeader().replica.replaceVoter("a", "d")::join)
                    .hasMessageContaining("still copying the history"));
    cluster.crashNode("d");

    cluster.network.clearFilter();
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void copiesConflictOfTaskThatFinishedBeforeOutage() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");
    cluster.commitValues(5);
    assertThat(cluster.awaitLeader().proposeEntry(TestNode.createConflictEntry()))
        .succeedsWithin(TIMEOUT);
    cluster.commitUntilLogIsTruncated();
    long expectedEventCount = cluster.awaitLeader().countStoredEvents();

    cluster.startNode("c");

    cluster.assertNoLoss("c");
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(cluster.getNode("c").countStoredEvents()).isEqualTo(expectedEventCount));
  }

  @Test
  void copiesNoGivenUpEventBeyondAppliedIndexOfLaggingPeer() throws IOException {
    cluster.cutPower(TestCluster.NODE_NAMES);
    cluster.startAllNodes();
    int nextInstance = awaitValues("c").size() + 1;
    cluster.network.setMessageFilter(
        (_, receiverName, body) -> !receiverName.equals("c") || body instanceof Message.RejoinBody);
    cluster.crashNode("c");
    cluster.startNode("c");
    awaitCondition().until(() -> cluster.getNode("c").loadCount.get() > 0);
    // A store keeps such an event if it is flushed between two saves of the state.
    byte[] givenUpEvent = HistoryEvent.newBuilder().setTimeMillis(-1).build().toByteArray();
    cluster
        .getNode("c")
        .getRocksStore()
        .importEvents(nextInstance, 0, List.of(givenUpEvent), () -> true);
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.commitUntilLogIsTruncated(List.of("a", "b"));
    cluster.crashNode("b");
    cluster.restoreDisk("b");
    var requestCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, receiverName, _, serviceId) ->
            serviceId != RpcMethod.READ_HISTORY.serviceId()
                || cluster.getNode("b") == null
                || cluster.getNode("b").isCopyingRecentHistories()
                || (receiverName.equals("c") && requestCount.incrementAndGet() > 0));

    cluster.startNode("b");
    // More than the windows of the pass from the newest history to the oldest.
    awaitCondition().until(() -> requestCount.get() >= 35 || cluster.hasCompleteHistory("b"));
    cluster.network.clearFilter();

    assertThat(awaitValues("b")).isEqualTo(awaitValues("a"));
  }

  @Test
  void deletesHistoriesThatExpiredDuringOutage() throws IOException {
    cluster.crashNode("c");
    cluster.commitUntilLogIsTruncated();
    assertThat(cluster.awaitLeader().proposeEntry(TestNode.createExpiryEntry()))
        .succeedsWithin(TIMEOUT);
    cluster.commitValues(1100);
    long expectedEventCount = cluster.awaitLeader().countStoredEvents();
    List<Long> expectedValues = cluster.awaitLeader().getLocalValues();

    cluster.startNode("c");

    TestNode node = cluster.getNode("c");
    awaitCondition().ignoreExceptions().until(() -> node.getLocalValues().equals(expectedValues));
    awaitCondition().until(() -> node.countStoredEvents() == expectedEventCount);
  }

  @Test
  void copiesOldestHistoryLast() throws IOException {
    cluster.commitValues(2 * TaskSequence.LIVE_TASK_COUNT);
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");
    cluster.restoreDisk("c");
    var requestCount = new AtomicInteger();
    cluster.network.setFilter(
        (senderName, _, _, serviceId) -> {
          TestNode sender = cluster.getNode(senderName);
          return serviceId != RpcMethod.READ_HISTORY.serviceId()
              || (sender != null && sender.isCopyingRecentHistories())
              || requestCount.incrementAndGet() == 1;
        });

    cluster.startNode("c");

    TestNode node = cluster.getNode("c");
    awaitCondition().until(() -> requestCount.get() > 1 || node.journal.hasCompleteCopy(0));
    assertThatThrownBy(node::getLocalValues).hasMessageContaining("instance=1 is missing");
    cluster.network.clearFilter();
    cluster.assertNoLoss("c");
  }

  @Test
  void repairsDifferentDamagedHistoriesOfTwoReplicasFromEachOther() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.assertNoLossOnAnyNode();
    cluster.crashNode("c");

    damageFirstHistoryFile("a", /* offset= */ 100);
    damageFirstHistoryFile("b", /* offset= */ TaskSequence.PAYLOAD_BYTES * 3 / 2);

    cluster.assertNoLossOnAnyNode();
    assertThat(List.of("a", "b"))
        .allSatisfy(name -> assertThat(cluster.getNode(name).loadCount).hasValue(1));
  }

  @Test
  void reportsIncompleteCopyUntilDamageThatScrubFindsIsRepaired() throws IOException {
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.READ_HISTORY.serviceId());
    TestNode node = cluster.getNode("a");
    node.getRocksStore().flush();
    Files.write(cluster.listFiles("a", "history-").getFirst(), new byte[0]);
    awaitCondition().until(() -> cluster.hasCompleteHistory("a"));

    node.getRocksStore().scrubBatch(Long.MAX_VALUE);

    assertThat(cluster.hasCompleteHistory("a")).isFalse();
    cluster.network.clearFilter();
    awaitCondition().until(() -> cluster.hasCompleteHistory("a"));
    assertThat(node.getLocalValues()).isEqualTo(cluster.getNode("b").getLocalValues());
    assertThat(node.loadCount).hasValue(1);
  }

  private void damageFirstHistoryFile(String name, int offset) throws IOException {
    try (var file =
        new RandomAccessFile(cluster.listFiles(name, "history-").getFirst().toFile(), "rw")) {
      file.seek(offset);
      file.write(0);
    }
    assertThatThrownBy(cluster.getNode(name)::getLocalValues)
        .isInstanceOf(UnreadableHistoryException.class);
  }
}
