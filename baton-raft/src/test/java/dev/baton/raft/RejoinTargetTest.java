package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** How a replica with an empty disk derives and copies its target. */
class RejoinTargetTest {
  private static final Entry FIRST_ENTRY = new Entry(1, 1, ScriptedReplica.VOTERS);

  private final ScriptedReplica rejoiner =
      new ScriptedReplica(RaftOptions.DEFAULT, 0, StoredLog.EMPTY);
  private final long nonce =
      rejoiner.takeMessages("b", Message.PositionQuery.class).getFirst().nonce();

  @Test
  void doesNotApplyCommitIndexOfOneLogToAnother() {
    // After the answer of b, the leader of term 4 has committed the entry that c holds (figure
    // 3.7).
    receiveAnswer("b", 3, new LogPosition(3, 2), 1);
    receiveAnswer("c", 4, new LogPosition(2, 2), 2);
    long requestId = rejoiner.takeMessages("b", Message.CopyRequest.class).getLast().requestId();

    List<Entry> entries = List.of(FIRST_ENTRY, new Entry(3, 2, ScriptedReplica.DATA));
    rejoiner.receiveMessage(
        "b", 3, new Message.CopiedEntries(requestId, LogPosition.EMPTY, entries));

    assertThat(rejoiner.getStatus().hasJoined()).isTrue();
    assertThat(rejoiner.getStatus().commitIndex()).isEqualTo(1);
  }

  @Test
  void refusesTargetThatIsLongerButOlderThanAssignment() {
    var position = new LogPosition(3, 2);
    rejoiner.replica.updateAssignment(
        new Assignment(ScriptedReplica.VOTERS.voterNames(), position, ScriptedReplica.LINEAGE));

    receiveAnswer("b", 2, new LogPosition(2, 5), 1);
    receiveAnswer("c", 2, new LogPosition(2, 5), 1);

    assertThat(rejoiner.takeMessages("b", Message.CopyRequest.class)).isEmpty();
    assertThat(rejoiner.getStatus().hasJoined()).isFalse();
  }

  @Test
  void sendsNoSnapshotThatConflictsWithTarget() {
    var source = ScriptedReplica.startFollower(4, 1, 2);
    source.receiveMessage("c", 4, ScriptedReplica.createAppend(new LogPosition(2, 2), 2));
    source.replica.saveSnapshot(2, 0);
    source.replica.releaseEntries(2);

    source.receiveMessage(
        "b",
        4,
        new Message.CopyRequest(
            1,
            new LineagePosition(ScriptedReplica.LINEAGE, new LogPosition(3, 3)),
            LogPosition.EMPTY));

    assertThat(source.takeMessages("b", Message.CopyRefusal.class)).hasSize(1);
  }

  @Test
  void ignoresEntriesThatWereCopiedForEarlierProcess() {
    receiveAnswer("b", 2, new LogPosition(1, 1), 0);
    receiveAnswer("c", 2, new LogPosition(1, 1), 0);

    rejoiner.receiveMessage(
        "b", 2, new Message.CopiedEntries(Long.MAX_VALUE, LogPosition.EMPTY, List.of(FIRST_ENTRY)));

    assertThat(rejoiner.getStatus().lastPosition()).isEqualTo(LogPosition.EMPTY);
  }

  @Test
  void discardsItsUncommittedRemovalButNoEarlierEntry() {
    var finalVoters = new Configuration(List.of("b", "c")).withLineage(ScriptedReplica.LINEAGE);
    var jointVoters =
        new Configuration(finalVoters.voterNames(), ScriptedReplica.VOTERS.voterNames())
            .withLineage(ScriptedReplica.LINEAGE);
    receiveAnswer("b", 1, new LogPosition(1, 4), 2);
    receiveAnswer("c", 1, new LogPosition(1, 4), 2);
    long requestId = rejoiner.takeMessages("b", Message.CopyRequest.class).getLast().requestId();

    List<Entry> entries =
        List.of(
            FIRST_ENTRY,
            new Entry(1, 2, jointVoters),
            new Entry(1, 3, ScriptedReplica.DATA),
            new Entry(1, 4, finalVoters));
    rejoiner.receiveMessage(
        "b", 1, new Message.CopiedEntries(requestId, LogPosition.EMPTY, entries));

    assertThat(rejoiner.getStatus().lastPosition()).isEqualTo(new LogPosition(1, 3));
    assertThat(rejoiner.getStatus().configuration()).isEqualTo(jointVoters);
  }

  private void receiveAnswer(String name, long term, LogPosition lastPosition, long commitIndex) {
    rejoiner.committedByPeer.put(
        name,
        new LineagePosition(
            ScriptedReplica.LINEAGE,
            new LogPosition(
                commitIndex == lastPosition.index()
                    ? lastPosition.term()
                    : Math.min(commitIndex, 1),
                commitIndex)));
    rejoiner.receiveMessage(
        name,
        term,
        new Message.PositionAnswer(
            nonce,
            lastPosition,
            ScriptedReplica.VOTERS,
            List.of(),
            Assignment.createInitial(ScriptedReplica.VOTERS.voterNames()),
            true,
            false,
            LossTerms.NONE));
  }
}
