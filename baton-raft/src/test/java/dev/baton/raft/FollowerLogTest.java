package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerLogTest {
  private static final LogPosition LAST_POSITION = new LogPosition(2, 4);

  private final ScriptedReplica follower = ScriptedReplica.startFollower(3, 1, 1, 2, 2);

  @Test
  void acknowledgesResentEntryOnlyAfterItsSync() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(LAST_POSITION, 0, 3));
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(LAST_POSITION, 0, 3));
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(3, 5), 0));
    assertThat(takeAcknowledgedIndexes("b")).containsOnly(4L);

    follower.completeSync();

    assertThat(takeAcknowledgedIndexes("b")).containsExactly(5L);
  }

  @Test
  void acknowledgesNothingInTermThatIsNotSynced() {
    follower.receiveMessage("b", 4, ScriptedReplica.createAppend(LAST_POSITION, 0));
    assertThat(takeAcknowledgedIndexes("b")).isEmpty();

    follower.completeSync();

    assertThat(takeAcknowledgedIndexes("b")).containsExactly(4L);
  }

  @Test
  void doesNotCountSyncOfReplacedEntry() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(LAST_POSITION, 0, 3));
    long replacedBatchId = follower.flushOutput();
    follower.receiveMessage("c", 4, ScriptedReplica.createAppend(LAST_POSITION, 5, 4));

    follower.completeSync(replacedBatchId);

    assertThat(follower.listEvents(Event.EntriesCommitted.class).getLast().lastIndex())
        .isEqualTo(4);
  }

  @Test
  void replacesConflictingSuffix() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(1, 1), 0, 1, 3));

    assertThat(follower.writes)
        .containsExactly(
            new Write.AppendEntries(0, List.of(new Entry(3, 3, ScriptedReplica.DATA))));
    assertThat(follower.getStatus().lastPosition()).isEqualTo(new LogPosition(3, 3));
  }

  @Test
  void keepsEntriesAfterDelayedAppendAndCommitsOnlyVerifiedOnes() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(1, 1), 9, 1));

    assertThat(follower.writes).isEmpty();
    assertThat(follower.getStatus().lastPosition()).isEqualTo(LAST_POSITION);
    assertThat(follower.getStatus().commitIndex()).isEqualTo(2);
  }

  @Test
  void rejectsGapAndConflictWithHintThatSkipsTerms() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(3, 9), 0));
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(new LogPosition(1, 4), 0));

    assertThat(follower.takeMessages("b", Message.AppendRejection.class))
        .extracting(Message.AppendRejection::hint)
        .containsExactly(LAST_POSITION, new LogPosition(1, 2));
  }

  @Test
  void ignoresForwardedEntriesOfDivergentLog() {
    var successor = ScriptedReplica.startFollower(2, 1, 1);
    List<Entry> entries = List.of(new Entry(2, 3, ScriptedReplica.DATA));

    successor.receiveMessage(
        "b", 2, new Message.ForwardedEntries(new LogPosition(2, 2), entries, 0));

    assertThat(successor.getStatus().lastPosition()).isEqualTo(new LogPosition(1, 2));
  }

  @Test
  void rejectsLeaderOfEarlierTerm() {
    follower.receiveMessage("b", 2, ScriptedReplica.createAppend(LAST_POSITION, 5, 2));

    assertThat(follower.takeMessages("b", Message.AppendRejection.class)).hasSize(1);
    assertThat(follower.writes).isEmpty();
    assertThat(follower.getStatus().commitIndex()).isZero();
  }

  @Test
  void stopsInsteadOfReplacingCommittedEntry() {
    follower.receiveMessage("b", 3, ScriptedReplica.createAppend(LAST_POSITION, 4));

    follower.receiveMessage("c", 4, ScriptedReplica.createAppend(new LogPosition(1, 2), 0, 4));

    assertThat(follower.listEvents(Event.ReplicaFailed.class).getFirst().cause())
        .hasMessageContaining("commitIndex=4");
    assertThat(follower.getStatus().hasJoined()).isFalse();
  }

  @Test
  void keepsLogAndStateIfItHoldsLastEntryOfSnapshot() {
    var snapshot = new Snapshot(new LogPosition(2, 3), ScriptedReplica.VOTERS, 3);

    follower.receiveMessage("b", 3, new Message.InstallSnapshot(snapshot));

    assertThat(follower.getStatus().lastPosition()).isEqualTo(LAST_POSITION);
    assertThat(follower.getStatus().commitIndex()).isEqualTo(3);
    assertThat(follower.getStatus().hasState()).isTrue();
  }

  @Test
  void becomesWitnessWithVotersOfSnapshotAndIgnoresEarlierEntries() {
    var voters =
        new Configuration(List.of("a", "b", "d"), List.of("a", "b", "c"))
            .withLineage(ScriptedReplica.LINEAGE);
    var snapshot = new Snapshot(new LogPosition(3, 9), voters, 8);

    follower.receiveMessage("b", 3, new Message.InstallSnapshot(snapshot));
    follower.receiveMessage(
        "b", 3, ScriptedReplica.createAppend(new LogPosition(3, 7), 9, 3, 3, 3));
    assertThat(takeAcknowledgedIndexes("b")).isEmpty();
    follower.completeSync();

    assertThat(follower.writes)
        .containsExactly(
            new Write.SaveSnapshot(0, snapshot, true),
            new Write.AppendEntries(0, List.of(new Entry(3, 10, ScriptedReplica.DATA))));
    assertThat(follower.getStatus().configuration()).isEqualTo(voters);
    assertThat(follower.takeMessages("b", Message.AppendResponse.class))
        .endsWith(new Message.AppendResponse(10, 9, 0, false));
  }

  @Test
  void revertsConfigurationOfTruncatedEntry() {
    var joint =
        new Configuration(List.of("a", "b", "d"), List.of("a", "b", "c"))
            .withLineage(ScriptedReplica.LINEAGE);
    follower.receiveMessage(
        "b", 3, new Message.Append(LAST_POSITION, List.of(new Entry(3, 5, joint)), 0, 0, 0));
    assertThat(follower.getStatus().configuration()).isEqualTo(joint);

    follower.receiveMessage("c", 4, ScriptedReplica.createAppend(LAST_POSITION, 0, 4));

    assertThat(follower.getStatus().configuration()).isEqualTo(ScriptedReplica.VOTERS);
  }

  @Test
  void lowersSavedCommitIndexToEndOfDamagedLog() {
    var hardState = new HardState(1, null, 9, true, LossTerms.NONE);
    var storedLog =
        new StoredLog(
            hardState,
            Snapshot.EMPTY,
            LogPosition.EMPTY,
            List.of(new LogPosition(1, 1)),
            4,
            List.of(),
            false);

    var damaged = new ScriptedReplica(RaftOptions.DEFAULT, 0, storedLog);

    assertThat(damaged.writes)
        .containsExactly(new Write.SaveHardState(0, hardState.withCommitIndex(4)));
  }

  private List<Long> takeAcknowledgedIndexes(String leaderName) {
    return follower.takeMessages(leaderName, Message.AppendResponse.class).stream()
        .map(Message.AppendResponse::syncedIndex)
        .toList();
  }
}
