package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final long ENTRY_BYTES = ScriptedReplica.ENTRY_BYTES;

  // Messages of 2 entries, 4 in flight, 10 uncommitted and 3 cached.
  private final ScriptedReplica leader =
      ScriptedReplica.startLeader(
          RaftOptions.DEFAULT.withSizeLimits(
              2 * ENTRY_BYTES, 4 * ENTRY_BYTES, 10 * ENTRY_BYTES, 3 * ENTRY_BYTES));

  @Test
  void sendsBeforeItsOwnSyncButCommitsAfterIt() {
    leader.proposeEntries(1);
    assertThat(
            leader
                .takeMessages("b", Message.Append.class)
                .getFirst()
                .entries()
                .getFirst()
                .payload())
        .isSameAs(ScriptedReplica.DATA);
    leader.acknowledgeEntries(3, "b", "c");
    assertThat(leader.getStatus().commitIndex()).isEqualTo(2);

    leader.completeSync();

    assertThat(leader.listEvents(Event.EntriesCommitted.class))
        .containsExactly(
            new Event.EntriesCommitted(0, 3, 3, List.of(new Entry(2, 3, ScriptedReplica.DATA))));
  }

  @Test
  void commitsEntryOfEarlierTermOnlyWithOneOfItsOwn() {
    ScriptedReplica newLeader = ScriptedReplica.startFollower(3, 1, 2);
    newLeader.winElection("b");

    newLeader.acknowledgeEntries(2, "b", "c");
    assertThat(newLeader.getStatus().commitIndex()).isZero();
    newLeader.acknowledgeEntries(3, "b");
    assertThat(newLeader.getStatus().commitIndex()).isEqualTo(3);
  }

  @Test
  void ignoresAcknowledgementOfEarlierTerm() {
    leader.proposeEntries(1);
    leader.completeSync();

    leader.receiveMessage("b", 1, new Message.AppendResponse(3, 0, 0, true));

    assertThat(leader.getStatus().commitIndex()).isEqualTo(2);
  }

  @Test
  void limitsBytesInFlightForEachFollower() {
    leader.proposeEntries(9);
    assertThat(takeSentIndexes("b")).containsExactly(List.of(3L, 4L), List.of(5L, 6L));
    assertThat(takeSentIndexes("c")).hasSize(2);

    leader.acknowledgeEntries(4, "b");

    assertThat(takeSentIndexes("b")).containsExactly(List.of(7L, 8L));
    assertThat(takeSentIndexes("c")).isEmpty();
  }

  @Test
  void countsUnsyncedEntriesOfFollowerAsInFlightAfterRewind() {
    leader.proposeEntries(9);
    long generation = leader.takeMessages("b", Message.Append.class).getLast().generation();

    leader.receiveMessage("b", 2, new Message.AppendRejection(generation, new LogPosition(2, 4)));

    assertThat(takeSentIndexes("b")).containsExactly(List.of(5L, 6L));
  }

  @Test
  void transfersLeadershipToFollowerThatDistrustsIt() {
    leader.receiveMessage("b", 2, new Message.Suspicion(new LogPosition(2, 2), true, true, 0));

    assertThat(leader.replica.transferLeadership("b")).isEqualTo(RequestResult.ACCEPTED);
  }

  @Test
  void sendsEntryThatExceedsEveryLimit() {
    assertThat(leader.replica.proposeEntry(2, () -> Integer.MAX_VALUE))
        .isEqualTo(RequestResult.ACCEPTED);
    leader.flushOutput();

    assertThat(takeSentIndexes("b")).containsExactly(List.of(3L));
  }

  @Test
  void refusesProposalsUntilBacklogIsCommitted() {
    leader.proposeEntries(10);
    leader.completeSync();
    assertThat(leader.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.BACKLOG_FULL);
    assertThat(leader.getStatus().lastPosition().index()).isEqualTo(12);

    leader.acknowledgeEntries(3, "b");

    assertThat(leader.replica.proposeEntry(1, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.NOT_LEADER);
    assertThat(leader.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.ACCEPTED);
  }

  @Test
  void probesAfterTimeoutAndRewindsOnceForRepeatedRejections() {
    leader.proposeEntries(3);
    leader.clearOutput();
    leader.advanceTime(RaftOptions.DEFAULT.retryIntervalMillis(), "b", "c");
    List<Message.Append> probes = leader.takeMessages("b", Message.Append.class);
    assertThat(probes).singleElement().matches(probe -> probe.entries().isEmpty());

    var rejection =
        new Message.AppendRejection(probes.getFirst().generation(), new LogPosition(2, 2));
    leader.receiveMessage("b", 2, rejection);
    leader.receiveMessage("b", 2, rejection);

    assertThat(takeSentIndexes("b")).containsExactly(List.of(3L, 4L), List.of(5L));
  }

  @Test
  void readsEvictedEntriesThroughCaller() {
    leader.proposeEntries(10);
    leader.completeSync();
    leader.clearOutput();
    assertThat(leader.getStatus().cachedBytes()).isEqualTo(3 * ENTRY_BYTES);

    leader.acknowledgeEntries(6, "b");
    assertThat(leader.listEvents(Event.EntriesRequested.class))
        .containsExactly(new Event.EntriesRequested(0, "b", 7, 9, 4 * ENTRY_BYTES));
    leader.replica.supplyEntries(
        List.of(new Entry(2, 7, ScriptedReplica.DATA), new Entry(1, 8, ScriptedReplica.DATA)));
    leader.flushOutput();

    assertThat(takeSentIndexes("b")).containsExactly(List.of(7L));
  }

  @Test
  void sendsSnapshotForReleasedEntriesUnlessItIsWitness() {
    leader.replica.saveSnapshot(2, 7);
    leader.replica.releaseEntries(2);
    leader.replica.setHasState(false);
    leader.receiveMessage("c", 2, new Message.AppendRejection(0, LogPosition.EMPTY));
    assertThat(leader.takeMessages("c", Message.InstallSnapshot.class)).isEmpty();

    leader.replica.setHasState(true);
    leader.flushOutput();

    assertThat(leader.takeMessages("c", Message.InstallSnapshot.class))
        .containsExactly(
            new Message.InstallSnapshot(
                new Snapshot(new LogPosition(2, 2), ScriptedReplica.VOTERS, 7)));
  }

  @Test
  void stepsDownIfReplicasOnLiveServersStopAnswering() {
    leader.proposeEntries(1);
    leader.advanceTime(RaftOptions.DEFAULT.replicaTimeoutMillis(), "b", "c");
    assertThat(leader.getStatus().leaderName()).isEqualTo("a");

    leader.advanceTime(RaftOptions.DEFAULT.failureTimeoutMillis(), "b", "c");

    assertThat(leader.getStatus().leaderName()).isNull();
  }

  @Test
  void transfersLeadershipBehindLastEntryAndResumesAfterTimeout() {
    leader.proposeEntries(1);
    assertThat(leader.replica.transferLeadership("d")).isEqualTo(RequestResult.TARGET_UNAVAILABLE);
    assertThat(leader.replica.transferLeadership("b")).isEqualTo(RequestResult.ACCEPTED);
    assertThat(leader.replica.transferLeadership("c"))
        .isEqualTo(RequestResult.TRANSFER_IN_PROGRESS);
    assertThat(leader.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.TRANSFER_IN_PROGRESS);
    leader.flushOutput();
    assertThat(leader.takeMessages("b", Message.TimeoutNow.class))
        .containsExactly(new Message.TimeoutNow(3));

    leader.advanceTime(2 * RaftOptions.DEFAULT.failureTimeoutMillis(), "b", "c");
    assertThat(leader.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.ACCEPTED);
  }

  @Test
  void batchesEntriesForFollowerUntilCommitNeedsIt() {
    leader.proposeEntries(1);
    leader.completeSync();
    leader.acknowledgeEntries(3, "b", "c");
    leader.advanceTime(RaftOptions.DEFAULT.retryIntervalMillis(), "b", "c");
    leader.clearOutput();

    leader.proposeEntries(1);
    leader.proposeEntries(1);
    assertThat(takeSentIndexes("b")).containsExactly(List.of(4L), List.of(5L));
    assertThat(takeSentIndexes("c")).isEmpty();
    leader.advanceTime(20, "b", "c");
    assertThat(takeSentIndexes("c")).containsExactly(List.of(4L, 5L));

    leader.proposeEntries(1);
    leader.completeSync();
    leader.acknowledgeEntries(6, "b");
    assertThat(takeSentIndexes("c")).as("committed entries").containsExactly(List.of(6L));

    leader.proposeEntries(1);
    leader.advanceTime(20, "b", "c");
    leader.acknowledgeEntries(7, "c");
    leader.proposeEntries(1);
    assertThat(takeSentIndexes("c")).containsExactly(List.of(7L), List.of(8L));
  }

  @Test
  void campaignsOnRequestOnlyWithLastEntryOfLeader() {
    var node = ScriptedReplica.startFollower(1, 1);

    node.receiveMessage("b", 1, new Message.TimeoutNow(2));
    assertThat(node.takeMessages("b", Message.VoteRequest.class)).isEmpty();
    node.receiveMessage("b", 1, ScriptedReplica.createAppend(new LogPosition(1, 1), 1, 1));
    node.receiveMessage("b", 1, new Message.TimeoutNow(2));

    assertThat(node.takeMessages("b", Message.VoteRequest.class)).hasSize(1);
  }

  @Test
  void witnessProposesNothingAndHandsOverToFollowerWithState() {
    leader.receiveMessage("b", 2, new Message.AppendResponse(2, 2, 0, false));

    leader.replica.setHasState(false);
    leader.flushOutput();

    assertThat(leader.replica.proposeEntry(2, ScriptedReplica.DATA))
        .isEqualTo(RequestResult.NO_STATE);
    assertThat(leader.takeMessages("b", Message.TimeoutNow.class)).isEmpty();
    assertThat(leader.takeMessages("c", Message.TimeoutNow.class)).hasSize(1);
  }

  private List<List<Long>> takeSentIndexes(String followerName) {
    return leader.takeMessages(followerName, Message.Append.class).stream()
        .map(append -> append.entries().stream().map(Entry::index).toList())
        .toList();
  }
}
