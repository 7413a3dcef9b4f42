package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReadIndexTest {
  private final ScriptedReplica leader = ScriptedReplica.startLeader(RaftOptions.DEFAULT);

  @Test
  void confirmsReadsOfOneFlushWithOneRound() {
    leader.replica.requestRead();
    long lastReadId = leader.replica.requestRead();
    leader.flushOutput();
    assertThat(leader.takeMessages("b", Message.Append.class)).hasSize(1);
    assertThat(leader.listEvents(Event.ReadsConfirmed.class)).isEmpty();

    leader.confirmReadRound(1, 2, "b");

    assertThat(leader.listEvents(Event.ReadsConfirmed.class))
        .containsExactly(new Event.ReadsConfirmed(0, lastReadId, 2));
  }

  @Test
  void doesNotConfirmReadWithRoundThatStartedBeforeIt() {
    long firstReadId = leader.replica.requestRead();
    leader.flushOutput();
    long secondReadId = leader.replica.requestRead();
    leader.flushOutput();

    leader.confirmReadRound(1, 2, "b");
    assertThat(leader.listEvents(Event.ReadsConfirmed.class))
        .containsExactly(new Event.ReadsConfirmed(0, firstReadId, 2));
    leader.confirmReadRound(2, 2, "b");
    assertThat(leader.listEvents(Event.ReadsConfirmed.class))
        .endsWith(new Event.ReadsConfirmed(0, secondReadId, 2));
  }

  @Test
  void answersVoterOfItsTermWithoutRound() {
    leader.receiveMessage("c", 1, new Message.ReadRequest(76));
    leader.receiveMessage("c", 2, new Message.ReadRequest(77));

    assertThat(leader.takeMessages("c", Message.ReadResponse.class))
        .containsExactly(new Message.ReadResponse(77, 2));
    assertThat(leader.takeMessages("b", Message.Append.class)).isEmpty();
  }

  @Test
  void answersLearnerOnlyAfterRound() {
    leader.replica.changeVoters(List.of("a", "b", "d"));
    leader.flushOutput();
    leader.receiveMessage("d", 2, new Message.ReadRequest(77));
    assertThat(leader.takeMessages("d", Message.ReadResponse.class)).isEmpty();

    leader.confirmReadRound(2, 2, "b");

    assertThat(leader.takeMessages("d", Message.ReadResponse.class))
        .containsExactly(new Message.ReadResponse(77, 2));
  }

  @Test
  void answersVoterOnlyAfterFirstCommitOfTerm() {
    ScriptedReplica newLeader = ScriptedReplica.startFollower(1, 1, 1);
    newLeader.winElection("b");
    newLeader.receiveMessage("c", 2, new Message.ReadRequest(77));
    assertThat(newLeader.takeMessages("c", Message.ReadResponse.class)).isEmpty();

    newLeader.confirmReadRound(1, 3, "b");

    assertThat(newLeader.takeMessages("c", Message.ReadResponse.class))
        .containsExactly(new Message.ReadResponse(77, 3));
  }

  @Test
  void waitsForFirstCommitOfTerm() {
    ScriptedReplica newLeader = ScriptedReplica.startFollower(1, 1, 1);
    newLeader.winElection("b");
    long readId = newLeader.replica.requestRead();
    newLeader.flushOutput();

    newLeader.confirmReadRound(1, 2, "b");
    assertThat(newLeader.listEvents(Event.ReadsConfirmed.class)).isEmpty();
    newLeader.confirmReadRound(1, 3, "b");
    assertThat(newLeader.listEvents(Event.ReadsConfirmed.class))
        .containsExactly(new Event.ReadsConfirmed(0, readId, 3));
  }

  @Test
  void followerCommitsReadIndexThatOvertakesItsEntries() {
    ScriptedReplica follower = ScriptedReplica.startFollower(1, 1);
    follower.receiveMessage("b", 1, ScriptedReplica.createAppend(new LogPosition(1, 1), 0));

    follower.receiveMessage("b", 1, new Message.ReadResponse(follower.replica.requestRead(), 2));
    assertThat(follower.getStatus().commitIndex()).isEqualTo(1);
    follower.receiveMessage("b", 1, ScriptedReplica.createAppend(new LogPosition(1, 1), 0, 1, 1));

    assertThat(follower.getStatus().commitIndex()).isEqualTo(2);
  }

  @Test
  void followerRepeatsRequestToNextLeaderAndIgnoresUnknownId() {
    ScriptedReplica follower = ScriptedReplica.startFollower(1, 1);
    long readId = follower.replica.requestRead();
    follower.receiveMessage("b", 1, ScriptedReplica.createAppend(new LogPosition(1, 1), 1));
    follower.receiveMessage("c", 2, ScriptedReplica.createAppend(new LogPosition(1, 1), 1));
    assertThat(follower.takeMessages("b", Message.ReadRequest.class))
        .containsExactly(new Message.ReadRequest(readId));
    assertThat(follower.takeMessages("c", Message.ReadRequest.class))
        .containsExactly(new Message.ReadRequest(readId));

    follower.receiveMessage("b", 1, new Message.ReadResponse(readId + 1_000, 1));
    follower.receiveMessage("c", 2, new Message.ReadResponse(readId, 2));

    assertThat(follower.listEvents(Event.ReadsConfirmed.class))
        .containsExactly(new Event.ReadsConfirmed(0, readId, 2));
  }
}
