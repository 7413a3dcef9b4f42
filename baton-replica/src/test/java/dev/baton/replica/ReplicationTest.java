package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.LogEntry;
import dev.baton.raft.Message;
import dev.baton.replica.raft.EnvelopeSender;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReplicationTest extends ClusterTestBase {
  @Test
  void resendsNoEntriesWhileFollowerCannotApplyThem() {
    TestNode leader = cluster.awaitLeader();
    List<String> followerNames = TestCluster.getOtherNames(leader.name);
    cluster.crashNode(followerNames.getFirst());
    TestNode follower = cluster.getNode(followerNames.getLast());
    int entryBytes = 1 << 20;
    int entryCount = 46;
    // The follower notices the crash within 8 heartbeats, and then refuses no entry.
    waitForHeartbeats(follower.name, 40);
    var applyPermit = new Semaphore(0);
    follower.shardExecutor.execute(applyPermit::acquireUninterruptibly);
    try {
      long receivedBytes = cluster.network.getReceivedRequestBytes(follower.name);
      for (int count = 0; count < entryCount; count++) {
        cluster.commitValues(1, entryBytes);
      }
      waitForHeartbeats(follower.name, 45);

      assertThat(cluster.network.getReceivedRequestBytes(follower.name) - receivedBytes)
          .isStrictlyBetween((long) entryCount * entryBytes, (entryCount + 1L) * entryBytes);
    } finally {
      applyPermit.release();
    }
    cluster.assertNoLoss(follower.name);
  }

  @Test
  void sendsEntryCompressed() {
    TestNode leader = cluster.awaitLeader();
    TestNode follower = cluster.getNode(cluster.getFollowerName());
    int paddingBytes = 1 << 20;
    LogEntry.Builder entry = TestNode.createEntry(1000).toBuilder();
    entry.getCommandsBuilder(0).getStartTaskBuilder().setTaskId("x".repeat(paddingBytes));
    long receivedBytes = cluster.network.getReceivedRequestBytes(follower.name);

    assertThat(leader.proposeEntry(entry.build())).succeedsWithin(TIMEOUT);

    awaitCondition().until(() -> follower.getLocalValues().contains(1000L));
    assertThat(cluster.network.getReceivedRequestBytes(follower.name))
        .isLessThan(receivedBytes + paddingBytes);
  }

  @Test
  void deliversProposedEntryToLeader() {
    LogEntry entry = TestNode.createEntry(1000);

    assertThat(cluster.awaitLeader().proposeEntry(entry)).succeedsWithin(TIMEOUT).isEqualTo(entry);
  }

  @Test
  void refusesReadsAndWritesOnIsolatedLeader() {
    TestNode oldLeader = cluster.awaitLeader();
    int acknowledgedCount = cluster.getAcknowledgedCount();

    cluster.network.isolateNode(oldLeader.name);
    CompletableFuture<List<Long>> read = oldLeader.readValues();
    CompletableFuture<Void> proposals = cluster.proposeValues(oldLeader, 50);

    assertThat(read).failsWithin(TIMEOUT).withThrowableOfType(ExecutionException.class);
    assertThat(proposals).succeedsWithin(TIMEOUT);
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    cluster.commitValues(5);
    long newTerm = cluster.awaitLeader().leaderTerms.getLast();
    cluster.network.reconnectNode(oldLeader.name);
    cluster.assertNoLossOnAnyNode();
    assertThat(cluster.awaitLeader().leaderTerms)
        .as("the old leader forces no election")
        .endsWith(newTerm);
    assertThat(oldLeader.getLocalValues()).isEqualTo(cluster.awaitLeader().getLocalValues());
  }

  @Test
  void refusesReadsOnLaggingFollower() {
    String followerName = cluster.getFollowerName();
    cluster.network.setFilter(
        (_, receiverName, lane, _) ->
            !receiverName.equals(followerName) || lane != Lane.REPLICATION);
    cluster.commitValues(5);

    assertThat(cluster.getNode(followerName).readValues())
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class);
    cluster.network.clearFilter();
    cluster.assertNoLoss(followerName);
  }

  @Test
  void answersAFollowersReadWithoutHeartbeats() {
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
    TestNode leader = cluster.awaitLeader();
    TestNode follower = cluster.getNode(cluster.getFollowerName());

    cluster.network.setMessageFilter((_, _, body) -> !(body instanceof Message.Append));

    assertThat(follower.readValues()).succeedsWithin(TIMEOUT).isEqualTo(leader.getLocalValues());
  }

  @Test
  void transfersLeadership() {
    TestNode oldLeader = cluster.awaitLeader();
    TestNode target = cluster.getNode(getOtherNames(oldLeader.name).getLast());
    awaitCondition().until(() -> oldLeader.replica.isFollowerCurrent(target.name));

    oldLeader.replica.transferLeadership(target.name);

    awaitCondition().until(() -> target.isLeader() && !oldLeader.isLeader());
    awaitCondition().until(() -> target.name.equals(oldLeader.replica.getLeaderName()));
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void startsNewTermAfterFailedTransfer() {
    TestNode oldLeader = cluster.awaitLeader();
    long oldTerm = oldLeader.leaderTerms.getLast();
    String targetName = cluster.getFollowerName();
    cluster.crashNode(targetName);

    oldLeader.replica.transferLeadership(targetName);

    awaitCondition().until(() -> cluster.awaitLeader().leaderTerms.getLast() > oldTerm);
    assertThat(oldLeader.leaderTerms).doesNotHaveDuplicates();
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void replacesSuspendedLeaderWhoseExecutorIsBlocked() {
    TestNode oldLeader = cluster.awaitLeader();
    var applyPermit = new Semaphore(0);
    oldLeader.shardExecutor.execute(applyPermit::acquireUninterruptibly);
    try {
      oldLeader.journal.suspendLeadership(0, TIMEOUT);

      awaitCondition().until(() -> !cluster.awaitLeader().equals(oldLeader));
      cluster.commitValues(5);
    } finally {
      applyPermit.release();
    }
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void stopsReplacingLeadersThatPauseRepeatedly() {
    var termsAfterPause = new ArrayList<Long>();

    for (int count = 0; count < 8; count++) {
      String leaderName = cluster.awaitLeader().name;
      cluster.network.isolateNode(leaderName);
      awaitCondition().during(Duration.ofMillis(900)).until(() -> true);
      cluster.network.reconnectNode(leaderName);
      cluster.commitValues(1);
      termsAfterPause.add(cluster.awaitLeader().leaderTerms.getLast());
    }

    assertThat(termsAfterPause.getLast()).isEqualTo(termsAfterPause.get(3));
  }

  @Test
  void restartsReplicaAfterListenerFailure() {
    TestNode leader = cluster.awaitLeader();
    leader.failNextEntry.set(true);

    cluster.commitValues(10);

    cluster.assertNoLossOnAnyNode();
    assertThat(leader.loadCount).hasValue(2);
  }

  @Test
  void restartsAllNodesFromSnapshots() throws IOException {
    cluster.commitUntilLogIsTruncated();

    TestCluster.NODE_NAMES.forEach(cluster::crashNode);
    cluster.startAllNodes();

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void installsSnapshotAfterCrashDuringTransfer() throws IOException {
    String followerName = cluster.getFollowerName();
    cluster.crashNode(followerName);
    cluster.commitUntilLogIsTruncated();
    var chunkCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, _, _, serviceId) ->
            serviceId != RpcMethod.READ_CHUNK.serviceId() || chunkCount.incrementAndGet() <= 2);
    cluster.startNode(followerName);
    awaitCondition().until(() -> chunkCount.get() > 2);

    cluster.crashNode(followerName);
    cluster.network.clearFilter();
    cluster.startNode(followerName);

    cluster.assertNoLoss(followerName);
    cluster.crashNode(cluster.awaitLeader().name);
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  private void waitForHeartbeats(String nodeName, int expectedCount) {
    var heartbeatCount = new AtomicInteger();
    cluster.network.setFilter(
        (senderName, _, lane, serviceId) -> {
          if (senderName.equals(nodeName)
              && lane == Lane.CONTROL
              && serviceId == EnvelopeSender.SERVICE_ID) {
            heartbeatCount.incrementAndGet();
          }
          return true;
        });
    awaitCondition().until(() -> heartbeatCount.get() >= expectedCount);
  }
}
