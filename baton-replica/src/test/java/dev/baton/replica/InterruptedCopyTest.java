package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.TaskState;
import dev.baton.replica.rpc.RpcMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InterruptedCopyTest extends ClusterTestBase {
  @Test
  void resumesCheckpointDownloadAfterLostRequest() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT);
    var chunkCount = new AtomicInteger();
    var laterOpenCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, _, serviceId) -> {
          if (serviceId == RpcMethod.OPEN_CHECKPOINT.serviceId() && chunkCount.get() > 0) {
            laterOpenCount.incrementAndGet();
          }
          return serviceId != RpcMethod.READ_CHUNK.serviceId() || chunkCount.incrementAndGet() != 2;
        });

    restartWithEmptyDisk("c");

    cluster.assertNoLoss("c");
    assertThat(chunkCount).hasValueGreaterThan(2);
    assertThat(laterOpenCount).hasValue(0);
  }

  @Test
  void copiesLargeHistoryInPagesAndResumesAfterLostRequests() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT);
    cluster.assertNoLossOnAnyNode();
    TestCluster.NODE_NAMES.forEach(name -> extendFirstHistory(cluster.getNode(name), 8));
    var partialRequestCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, _, serviceId) ->
            serviceId != RpcMethod.READ_HISTORY.serviceId()
                || !hasEvent("c", 1)
                || hasEvent("c", 7)
                || partialRequestCount.incrementAndGet() % 3 == 0);

    restartWithEmptyDisk("c");

    awaitCondition().until(() -> cluster.getNode("c").journal.hasCompleteCopy(0));
    cluster.assertNoLossOnAnyNode();
    assertThat(partialRequestCount).hasValueGreaterThan(0);
    assertThat(cluster.getNode("c").countStoredEvents())
        .isEqualTo(cluster.getNode("a").countStoredEvents());
  }

  /** The checkpoint and the histories each need longer than a request's timeout. */
  @Test
  void copiesCheckpointAndHistoriesOnceOverSlowLink() throws IOException {
    cluster.commitValues(2 * TaskSequence.LIVE_TASK_COUNT);
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");
    cluster.restoreDisk("c");
    cluster.network.limitResponseRate("c", /* bytesPerSecond= */ 120_000);
    var closeCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, _, serviceId) ->
            serviceId != RpcMethod.CLOSE_CHECKPOINT.serviceId()
                || closeCount.incrementAndGet() > 0);

    cluster.startNode("c");

    awaitCondition().until(() -> cluster.getNode("c").journal.hasCompleteCopy(0));
    cluster.assertNoLoss("c");
    assertThat(cluster.getNode("c").loadCount).hasValue(1);
    // A complete copy closes its checkpoint on both peers, and an abandoned one on its sender.
    assertThat(closeCount).hasValue(2);
  }

  private boolean hasEvent(String nodeName, int sequence) {
    byte[] key = StateKeys.encodeEventKey(1, sequence);
    return cluster.getNode(nodeName).getStore().get(Keyspace.HISTORY, key) != null;
  }

  /** Adds events of 1 MiB to the first task, which must have finished. */
  private static void extendFirstHistory(TestNode node, int eventCount) {
    var task = ArchivedTask.newBuilder();
    task.getHeaderBuilder().setInstance(1);
    task.getProgressBuilder().setState(TaskState.TASK_STATE_COMPLETED).setEventCount(eventCount);
    var mutations = new ArrayList<Mutation>();
    mutations.add(
        new Mutation(
            Keyspace.INDEX, StateKeys.encodeArchiveKey("task-1"), task.build().toByteArray()));
    var event = HistoryEvent.newBuilder();
    event.getStepScheduledBuilder().setEffectKey("x".repeat(1 << 20));
    for (int sequence = 1; sequence < eventCount; sequence++) {
      mutations.add(
          new Mutation(
              Keyspace.HISTORY,
              StateKeys.encodeEventKey(1, sequence),
              event.build().toByteArray()));
    }
    node.getStore().write(node.getLastAppliedIndex(), mutations);
  }

  private void restartWithEmptyDisk(String name) throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode(name);
    cluster.restoreDisk(name);
    cluster.startNode(name);
  }
}
