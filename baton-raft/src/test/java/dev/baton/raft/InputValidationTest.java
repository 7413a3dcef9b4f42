package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class InputValidationTest {
  private final ScriptedReplica leader = ScriptedReplica.startLeader(RaftOptions.DEFAULT);

  @Test
  void rejectsInvalidCallsWithoutAnyWrite() {
    assertRejected(() -> leader.replica.changeVoters(List.of()), "must not be empty");
    assertRejected(() -> leader.replica.changeVoters(List.of("a", "a")), "duplicate");
    assertRejected(() -> leader.replica.proposeEntry(2, ScriptedReplica.VOTERS), "changeVoters");
    assertRejected(() -> leader.replica.saveSnapshot(3, 0), "index=3");
    assertRejected(() -> leader.replica.releaseEntries(1), "snapshotIndex=0");
    assertRejected(() -> leader.server.completeSync(1_000), "batchId=1000");
    assertRejected(() -> leader.server.tick(-1), "nowMillis=-1");
    assertRejected(() -> leader.server.removeReplica(1), "shard=1");
    assertRejected(() -> leader.receiveMessage("a", 2, new Message.TimeoutNow(0)), "senderName=a");
    assertRejected(
        () -> RaftOptions.DEFAULT.withFailureDetection(50, 50, 400), "suspicionTimeoutMillis=50");
    assertRejected(() -> RaftOptions.DEFAULT.withSizeLimits(0, 1, 1, 1), "maxMessageBytes=0");

    leader.flushOutput();
    assertThat(leader.writes).isEmpty();
  }

  @Test
  void removedReplicaRefusesCallsAndVotes() {
    leader.server.removeReplica(0);

    leader.receiveMessage("b", 3, new Message.VoteRequest(5, new LogPosition(2, 2)));

    assertThat(leader.takeMessages("b", Message.VoteResponse.class))
        .containsExactly(ScriptedReplica.createVote(5, false, LogPosition.EMPTY));
    assertThatThrownBy(leader.replica::requestRead).hasMessageContaining("has been removed");
  }

  private static void assertRejected(Runnable call, String expectedText) {
    assertThatThrownBy(call::run)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }
}
