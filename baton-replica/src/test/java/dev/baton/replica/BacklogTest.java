package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.replica.catchup.ReplicaStatus;
import dev.baton.replica.format.LeaderStatus;
import dev.baton.replica.raft.BacklogScheduler;
import dev.baton.replica.rpc.RpcDispatcher;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.testsupport.ExpectedFailure;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
  private volatile boolean isOtherFollowerStalled;

  @Override
  long getSnapshotIntervalBytes() {
    return BACKLOG_BYTES / 5;
  }

  @BeforeEach
  void assignRoles() {
    leader = cluster.awaitLeader();
    returningName = TestCluster.getOtherNames(leader.name).getFirst();
    otherName = TestCluster.getOtherNames(leader.name).getLast();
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
    awaitCondition().until(() -> ((ReplicaStatus) follower.replica).findStateIndex().orElse(0) > 0);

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
  void receivesBacklogNoFasterThanItIsApplied() throws IOException {
    startDeferredReplica(Outage.CRASH);
    TestNode node = cluster.getNode(returningName);
    Semaphore applyPermit = blockApplyOfBacklog(node);
    try {
      isAnotherShardAdmitted = false;
      awaitCondition()
          .until(() -> cluster.network.getReceivedRequestBytes(returningName) > 4 << 20);

      awaitCondition()
          .during(Duration.ofMillis(300))
          .until(() -> cluster.network.getReceivedRequestBytes(returningName) < BACKLOG_BYTES);
    } finally {
      applyPermit.release();
    }
    cluster.assertNoLoss(returningName);
    cluster.commitValues(1);
    awaitCondition().until(() -> !node.replica.hasBacklog());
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
  void leaderIgnoresDeferrableRequestOfEarlierTerm() {
    AppendEntriesRequest request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("g")
            .setServerId("x:1")
            .setPeerId("y:1")
            .setTerm(0)
            .setPrevLogTerm(0)
            .setPrevLogIndex(3)
            .setCommittedIndex(3)
            .addEntries(EntryMeta.newBuilder().setTerm(0).setType(EntryType.ENTRY_TYPE_NO_OP))
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .mergeVarintField(LeaderStatus.DEFERRABLE_FIELD_NUMBER, 1)
                    .build())
            .build();

    var response =
        new RpcDispatcher(cluster.network.createTransport("x"))
            .openChannel(0)
            .sendRequest(leader.name, Lane.REPLICATION, RpcMethod.APPEND_ENTRIES, request, TIMEOUT);

    assertThat(response.join().getSuccess()).isFalse();
    assertThat(leader.replica.hasBacklog()).isFalse();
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
    awaitCondition()
        .until(() -> returningNodeServiceIds.count(RpcMethod.APPEND_ENTRIES.serviceId()) >= 15);
  }

  private boolean observeRequest(String senderName, String receiverName, Lane lane, int serviceId) {
    TestNode node = cluster.getNode(returningName);
    if (node != null && isAnotherShardAdmitted) {
      var candidate = new BacklogScheduler.Candidate(1, node.shardExecutor, true);
      var _ = node.journal.copyScheduler.requestAdmission(candidate);
      var _ = node.journal.applyScheduler.requestAdmission(candidate);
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
