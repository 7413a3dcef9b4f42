package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import dev.baton.raft.Envelope;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import dev.baton.replica.catchup.StateProgress;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.replica.raft.BacklogScheduler;
import dev.baton.replica.raft.EnvelopeCodec;
import dev.baton.replica.raft.EnvelopeSender;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.testsupport.ExpectedFailure;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Returns a replica that lacks several snapshot intervals of entries. */
class BacklogTest extends ClusterTestBase {
  private static final int BACKLOG_BYTES = 20 << 20;

  /** After a crash the leader sends the backlog. After a power loss the replica copies it. */
  enum Outage {
    CRASH,
    POWER_LOSS
  }

  private final Multiset<Integer> returningNodeServiceIds = ConcurrentHashMultiset.create();
  private TestNode leader;
  private String returningName;
  private String otherName;
  private volatile boolean isAnotherShardAdmitted;
  private volatile boolean isAnotherShardApplying;
  private volatile boolean isOtherFollowerStalled;

  @Override
  long getSnapshotIntervalBytes() {
    return BACKLOG_BYTES / 5;
  }

  @BeforeEach
  void assignRoles() {
    leader = cluster.awaitLeader();
    // Not the preferred leader, which would be admitted before any other shard.
    returningName = TestCluster.getOtherNames(leader.name).getLast();
    otherName = TestCluster.getOtherNames(leader.name).getFirst();
    cluster.network.setFilter(this::observeRequest);
  }

  @Test
  void resendsNoEntriesThatReplicaHasCopied() throws IOException {
    createBacklog(Outage.POWER_LOSS);

    cluster.startNode(returningName);

    cluster.assertNoLoss(returningName);
    assertThat(cluster.network.getReceivedRequestBytes(returningName))
        .isLessThan(BACKLOG_BYTES / 10);
  }

  @Test
  void savesSnapshotsDuringOutageAndReleasesEntriesAfterIt() throws IOException {
    Path firstSegment = cluster.listFiles(otherName, ".segment").getFirst();
    createBacklog(Outage.CRASH);
    TestNode follower = cluster.getNode(otherName);
    awaitCondition().until(() -> ((StateProgress) follower.replica).findStateIndex().orElse(0) > 0);

    cluster.crashNode(leader.name);
    cluster.startNode(returningName);

    cluster.assertNoLoss(returningName);
    assertThat(returningNodeServiceIds).doesNotContain(RpcMethod.OPEN_CHECKPOINT.serviceId());
    awaitCondition().until(() -> !Files.exists(firstSegment));
  }

  @ParameterizedTest
  @EnumSource
  void waitsForAdmissionWhilePeersCommit(Outage outage) throws IOException {
    startDeferredReplica(outage);
    cluster.commitValues(5);

    assertThat(cluster.getNode(returningName).readValues()).failsWithin(TIMEOUT);
    assertThat(cluster.network.getReceivedRequestBytes(returningName))
        .isLessThan(BACKLOG_BYTES / 2);

    isAnotherShardAdmitted = false;
    cluster.assertNoLoss(returningName);
  }

  @ParameterizedTest
  @EnumSource
  void needsNoAdmissionOnceOtherFollowerHasCrashed(Outage outage) throws IOException {
    startDeferredReplica(outage);

    cluster.crashNode(otherName);

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @ParameterizedTest
  @EnumSource
  void needsNoAdmissionOnceOtherFollowerAnswersOnlyHeartbeats(Outage outage) throws IOException {
    startDeferredReplica(outage);

    isOtherFollowerStalled = true;

    cluster.commitValues(5);
    cluster.assertNoLoss(returningName);
  }

  @Test
  @ExpectedFailure("K22")
  void commitsAfterSecondFailureWithoutWaitingForTheWholeBacklog() throws IOException {
    startDeferredReplica(Outage.CRASH);

    cluster.crashNode(otherName);
    cluster.commitValues(1);

    assertThat(cluster.network.getReceivedRequestBytes(returningName)).isLessThan(BACKLOG_BYTES);
  }

  @Test
  void acknowledgesEntriesWhileItsBacklogAwaitsApply() throws IOException {
    startDeferredReplica(Outage.CRASH);
    TestNode node = cluster.getNode(returningName);
    Semaphore applyPermit = blockApplyOfBacklog(node);
    try {
      isAnotherShardApplying = true;
      isAnotherShardAdmitted = false;
      cluster.crashNode(otherName);
      cluster.commitValues(5);
    } finally {
      applyPermit.release();
    }

    assertThat(node.readValues()).failsWithin(TIMEOUT);
    assertThat(node.replica.hasBacklog()).isTrue();
    assertThat(leader.replica.isFollowerCurrent(returningName)).isFalse();

    isAnotherShardApplying = false;
    cluster.assertNoLoss(returningName);
    awaitCondition().until(() -> leader.replica.isFollowerCurrent(returningName));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesEntriesBeyondTheLogLimitOnlyWhileTheOthersCommit(boolean isOtherFollowerAlive) {
    TestNode node = cluster.getNode(returningName);
    cluster.commitValues(1);
    cluster.assertNoLoss(returningName);
    var applyPermit = new Semaphore(0);
    node.shardExecutor.execute(applyPermit::acquireUninterruptibly);
    try {
      cluster.commitValues(2 * BACKLOG_BYTES / (256 << 10), 256 << 10);
      // The leader's window fills once the follower refuses entries.
      awaitCondition()
          .until(
              () -> {
                long receivedBytes = cluster.network.getReceivedRequestBytes(returningName);
                cluster.commitValues(4, 256 << 10);
                return cluster.network.getReceivedRequestBytes(returningName) - receivedBytes
                    < 256 << 10;
              });
      if (isOtherFollowerAlive) {
        isOtherFollowerStalled = true;
      } else {
        cluster.crashNode(otherName);
      }

      cluster.commitValues(5);
    } finally {
      applyPermit.release();
    }

    cluster.assertNoLoss(returningName);
  }

  @Test
  void delaysOtherTasksOfItsExecutorByOneEntryOfItsBacklog() throws IOException {
    startDeferredReplica(Outage.CRASH);
    TestNode node = cluster.getNode(returningName);
    Semaphore applyPermit = blockApplyOfBacklog(node);
    List<Integer> entryCounts = new ArrayList<>();
    var lastProbe = new CompletableFuture<Void>();
    try {
      cluster.crashNode(otherName);
      cluster.commitValues(1);
      probeExecutor(node, entryCounts, lastProbe);
    } finally {
      applyPermit.release();
    }

    assertThat(lastProbe).succeedsWithin(TIMEOUT.multipliedBy(10));
    // The first probe also waits for the entries that arrived before the replica fell behind.
    assertThat(entryCounts)
        .hasSizeGreaterThan(100)
        .containsExactlyElementsOf(
            ContiguousSet.closed(entryCounts.getFirst(), entryCounts.getLast()));
  }

  /**
   * Records each entry count that a task sees, and repeats that task until the backlog is applied.
   */
  private static void probeExecutor(
      TestNode node, List<Integer> entryCounts, CompletableFuture<Void> lastProbe) {
    node.shardExecutor.execute(
        () -> {
          if (entryCounts.isEmpty() || entryCounts.getLast() != node.entryCount.get()) {
            entryCounts.add(node.entryCount.get());
          }
          if (node.replica.hasBacklog()) {
            probeExecutor(node, entryCounts, lastProbe);
          } else {
            lastProbe.complete(null);
          }
        });
  }

  @Test
  void savesNoSnapshotInTheMiddleOfItsBacklog() throws IOException {
    isAnotherShardApplying = true;
    startDeferredReplica(Outage.POWER_LOSS);
    TestNode node = cluster.getNode(returningName);
    isAnotherShardAdmitted = false;
    awaitCondition().until(node.replica::hasBacklog);
    int firstCount = node.entryCount.get();

    delayEntriesOfBacklog(node);
    isAnotherShardApplying = false;
    cluster.assertNoLoss(returningName);

    // The last read from the log takes up to 4 MiB, which are 64 entries.
    var middleCounts = Range.open(firstCount + 300, node.entryCount.get() - 100);
    assertThat(node.snapshotEntryCounts).noneMatch(middleCounts);
    awaitCondition()
        .until(
            () ->
                node.snapshotEntryCounts.stream()
                    .anyMatch(count -> count >= middleCounts.upperEndpoint()));
  }

  @Test
  void syncsHistoriesWhileItAppliesItsBacklog() throws IOException {
    cluster.cutPower(List.of(returningName));
    int inputBytes = 64 << 10;
    for (int value = 1; value <= BACKLOG_BYTES / inputBytes; value++) {
      LogEntry.Builder entry = TestNode.createEntry(value, inputBytes).toBuilder();
      StartTask.Builder start = entry.getCommandsBuilder(0).getStartTaskBuilder();
      start.getSpecificationBuilder().setInput(start.getDigest());
      start.clearDigest();
      leader.proposeEntry(entry.build()).join();
    }
    isAnotherShardApplying = true;
    cluster.startNodeWithoutStoreMaintenance(returningName);
    TestNode node = cluster.getNode(returningName);
    awaitCondition().until(() -> node.replica.hasBacklog() && node.replica.hasState());
    var maxUnsyncedBytes = new LongAccumulator(Math::max, 0);

    sampleUnsyncedBytes(node, maxUnsyncedBytes);
    isAnotherShardApplying = false;
    awaitCondition().until(() -> node.getLastAppliedIndex() == leader.getLastAppliedIndex());

    assertThat(maxUnsyncedBytes.get()).isBetween(1L, BACKLOG_BYTES / 2L);
  }

  private static void sampleUnsyncedBytes(TestNode node, LongAccumulator maxUnsyncedBytes) {
    node.shardExecutor.execute(
        () -> {
          maxUnsyncedBytes.accumulate(node.getRocksStore().getUnsyncedHistoryBytes());
          if (node.replica.hasBacklog()) {
            sampleUnsyncedBytes(node, maxUnsyncedBytes);
          }
        });
  }

  private static void delayEntriesOfBacklog(TestNode node) {
    node.shardExecutor.execute(
        () -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          if (node.replica.hasBacklog()) {
            delayEntriesOfBacklog(node);
          }
        });
  }

  @Test
  void clearsBacklogOfIdleShardOnceItIsApplied() throws IOException {
    startDeferredReplica(Outage.CRASH);
    TestNode node = cluster.getNode(returningName);
    Semaphore applyPermit = blockApplyOfBacklog(node);
    try {
      cluster.crashNode(otherName);
      cluster.commitValues(1);
    } finally {
      applyPermit.release();
    }
    cluster.assertNoLoss(returningName);
    awaitCondition().until(() -> !node.replica.hasBacklog());
  }

  @Test
  void ignoresCommitIndexOfEarlierTerm() {
    var probe = new Message.Append(LogPosition.EMPTY, List.of(), 1_000_000, 0, 0);
    List<Message> messages = List.of(new Message(0, 0, LineagePosition.EMPTY, probe));
    var envelope = new Envelope("x", returningName, 1, 1, 0, null, 0, messages);
    var _ =
        cluster
            .network
            .createTransport("x")
            .sendRequest(
                returningName,
                Lane.REPLICATION,
                0,
                EnvelopeSender.SERVICE_ID,
                EnvelopeCodec.encodeEnvelope(
                    envelope, messages, RaftGenerations.getDefaultInstance()),
                TIMEOUT)
            .join();

    awaitCondition()
        .failFast(cluster.getNode(returningName).replica::hasBacklog)
        .during(TestCluster.ELECTION_WINDOW)
        .until(() -> true);
  }

  private void createBacklog(Outage outage) throws IOException {
    switch (outage) {
      case CRASH -> cluster.crashNode(returningName);
      case POWER_LOSS -> cluster.cutPower(List.of(returningName));
    }
    // Two sizes, so that a copy underestimates the size of its ranges.
    for (int entryBytes : List.of(16 << 10, 64 << 10)) {
      cluster.commitValues(BACKLOG_BYTES / 2 / entryBytes, entryBytes);
    }
  }

  /** Returns once the replica has waited for long enough to have caught up otherwise. */
  private void startDeferredReplica(Outage outage) throws IOException {
    createBacklog(outage);
    isAnotherShardAdmitted = true;
    returningNodeServiceIds.clear();
    cluster.startNode(returningName);
    awaitCondition().until(() -> returningNodeServiceIds.count(EnvelopeSender.SERVICE_ID) >= 120);
  }

  private boolean observeRequest(String senderName, String receiverName, Lane lane, int serviceId) {
    TestNode sender = cluster.getNode(senderName);
    if (sender != null) {
      for (int shard = 1; shard <= Journal.MAX_LOG_COPY_COUNT; shard++) {
        var candidate = new BacklogScheduler.Candidate(shard, sender.shardExecutor, true);
        if (isAnotherShardAdmitted) {
          var _ = sender.journal.getCopyScheduler(returningName).requestAdmission(candidate);
        }
        if (isAnotherShardApplying && senderName.equals(returningName)) {
          var _ = sender.journal.applyScheduler.requestAdmission(candidate);
        }
      }
    }
    if (lane == Lane.REPLICATION) {
      return !isOtherFollowerStalled || !receiverName.equals(otherName);
    }
    if (senderName.equals(returningName) || receiverName.equals(returningName)) {
      returningNodeServiceIds.add(serviceId);
    }
    return true;
  }

  /** Waits until {@code node} has a backlog, then blocks its apply until the result is released. */
  private Semaphore blockApplyOfBacklog(TestNode node) {
    awaitCondition().until(node.replica::hasBacklog);
    var applyPermit = new Semaphore(0);
    node.shardExecutor.execute(applyPermit::acquireUninterruptibly);
    return applyPermit;
  }
}
