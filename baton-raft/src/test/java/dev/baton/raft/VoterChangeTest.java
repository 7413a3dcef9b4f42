package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VoterChangeTest {
  private static final List<String> OLD_NAMES = ScriptedReplica.VOTERS.voterNames();
  private static final List<String> NEW_NAMES = List.of("a", "b", "d");

  private final ScriptedReplica leader = ScriptedReplica.startLeader(RaftOptions.DEFAULT);

  @Test
  void learnerCountsForNothingAndCanBeCancelled() {
    leader.proposeEntries(1);
    leader.completeSync();
    leader.replica.changeVoters(NEW_NAMES);
    leader.confirmReadRound(1, 2, "d");
    assertThat(leader.getStatus().configuration()).isEqualTo(ScriptedReplica.VOTERS);

    assertThat(leader.replica.changeVoters(OLD_NAMES)).isEqualTo(RequestResult.ACCEPTED);
    leader.acknowledgeEntries(3, "d");
    assertThat(leader.getStatus().commitIndex()).isEqualTo(2);
    leader.confirmReadRound(1, 2, "b");
    assertThat(leader.listEvents(Event.VotersChanged.class)).isEmpty();

    leader.confirmReadRound(2, 2, "b");
    assertThat(leader.listEvents(Event.VotersChanged.class))
        .containsExactly(
            new Event.VotersChanged(
                0, new Assignment(OLD_NAMES, new LogPosition(2, 2), ScriptedReplica.LINEAGE)));
  }

  @Test
  void acknowledgementFromBeforeChangeDoesNotPromoteLearner() {
    leader.replica.changeVoters(NEW_NAMES);

    leader.confirmReadRound(0, 2, "d");
    assertThat(leader.getStatus().configuration()).isEqualTo(ScriptedReplica.VOTERS);

    leader.confirmReadRound(1, 2, "d");
    assertThat(leader.getStatus().configuration().nextVoterNames()).isEqualTo(NEW_NAMES);
  }

  @Test
  void jointConfigurationCommitsWithBothMajoritiesOnly() {
    enterJointConfiguration(NEW_NAMES);
    assertThat(leader.replica.changeVoters(OLD_NAMES)).isEqualTo(RequestResult.CHANGE_IN_PROGRESS);

    leader.acknowledgeEntries(4, "d");
    assertThat(leader.getStatus().commitIndex()).isEqualTo(3);
    leader.clearOutput();
    leader.acknowledgeEntries(4, "c");

    assertThat(leader.getStatus().configuration())
        .isEqualTo(new Configuration(NEW_NAMES).withLineage(ScriptedReplica.LINEAGE));
    assertThat(leader.takeMessages("c", Message.Append.class)).isEmpty();
  }

  @Test
  void jointConfigurationConfirmsReadWithBothMajoritiesOnly() {
    enterJointConfiguration(NEW_NAMES);
    leader.replica.requestRead();
    leader.flushOutput();

    leader.confirmReadRound(2, 3, "d");
    assertThat(leader.listEvents(Event.ReadsConfirmed.class)).isEmpty();
    leader.confirmReadRound(2, 3, "c");
    assertThat(leader.listEvents(Event.ReadsConfirmed.class)).hasSize(1);
  }

  @Test
  void reportsChangeOnceMajorityHasSavedItsCommit() {
    enterJointConfiguration(NEW_NAMES);
    leader.confirmReadRound(1, 4, "b");
    leader.completeSync();
    leader.acknowledgeEntries(5, "b");
    leader.completeSync();
    assertThat(leader.writes)
        .endsWith(new Write.SaveHardState(0, new HardState(2, "a", 5, false, LossTerms.NONE)));
    assertThat(leader.listEvents(Event.VotersChanged.class)).isEmpty();

    leader.acknowledgeEntries(5, "b");

    assertThat(leader.listEvents(Event.VotersChanged.class))
        .containsExactly(
            new Event.VotersChanged(
                0, new Assignment(NEW_NAMES, new LogPosition(2, 5), ScriptedReplica.LINEAGE)));
  }

  @Test
  void outgoingLeaderLeavesItsRemovalToSuccessor() {
    enterJointConfiguration(List.of("b", "c", "d"));

    leader.acknowledgeEntries(4, "b", "d");

    assertThat(leader.getStatus().commitIndex()).isEqualTo(4);
    assertThat(leader.getStatus().lastPosition().index()).isEqualTo(4);
    assertThat(leader.takeMessages("b", Message.TimeoutNow.class)).hasSize(1);
  }

  @Test
  void newLeaderFinishesStoredJointConfiguration() {
    var joint = new Configuration(NEW_NAMES, OLD_NAMES).withLineage(ScriptedReplica.LINEAGE);
    var newLeader =
        new ScriptedReplica(RaftOptions.DEFAULT, 0, ScriptedReplica.createStoredLog(joint, 1, 1));
    newLeader.winElection("c", "d");

    newLeader.acknowledgeEntries(2, "b");

    assertThat(newLeader.getStatus().configuration())
        .isEqualTo(new Configuration(NEW_NAMES).withLineage(ScriptedReplica.LINEAGE));
  }

  /** Commits the announcement, and leaves the joint entry at index 4 synced on the leader alone. */
  private void enterJointConfiguration(List<String> newNames) {
    leader.replica.changeVoters(newNames);
    leader.confirmReadRound(1, 2, "d");
    leader.completeSync();
    leader.acknowledgeEntries(3, "d");
    assertThat(leader.getStatus().configuration())
        .isEqualTo(
            new Configuration(OLD_NAMES, List.of(), newNames).withLineage(ScriptedReplica.LINEAGE));
    leader.acknowledgeEntries(3, "b");
    leader.completeSync();
    assertThat(leader.getStatus().configuration())
        .isEqualTo(new Configuration(newNames, OLD_NAMES).withLineage(ScriptedReplica.LINEAGE));
  }
}
