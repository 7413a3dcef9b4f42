package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.Command;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TerminateTask;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A terminated task sends nothing more, and its effects that may have applied stay listed. */
class TerminationTest extends ShardFixture {
  private static Command.Builder buildTermination() {
    return Command.newBuilder().setTerminateTask(TerminateTask.newBuilder().setTaskId(TASK_ID));
  }

  @Test
  void listsAnUnknownEffectInsteadOfResendingIt() {
    RecordingGateway.Call call = startEffect(RecordingGateway.DEDUPLICATING);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    executeCommand(buildTermination());

    call.completeWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(Duration.ofMinutes(1));
    takeOver();
    runFor(Duration.ofMinutes(1));

    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void settlesAnUnknownEffectByStatusQueriesAlone() {
    startEffect(RecordingGateway.DEDUPLICATING_AND_QUERYABLE)
        .sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    executeCommand(buildTermination());
    runFor(Duration.ofSeconds(5));

    gateway.statusQueries.getLast().accept(new StatusQueryResult.NotFound());
    runFor(Duration.ofMinutes(1));
    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);

    gateway
        .statusQueries
        .getLast()
        .accept(
            new StatusQueryResult.Completed(
                StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build()));
    settle();
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void revokesAnUnusedPermit() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);

    executeCommand(buildTermination());

    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
    call.completeWith(ATTEMPT_STATUS_NOT_SENT);
    settle();
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void refusesAPermitThatFollowsTheTerminationInTheLog() {
    startEffect(RecordingGateway.DEDUPLICATING).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    gateway.hasCapacity = false;
    runFor(Duration.ofSeconds(10));

    gateway.hasCapacity = true;
    shard.submitCommand(buildTermination().build(), result -> {});
    settle();

    assertThat(committedEntries.getLast().getCommandsList()).anyMatch(Command::hasGrantPermit);
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void waitsUntilTheFormerLeadersPermitsHaveExpired() {
    startEffect(RecordingGateway.PLAIN);
    electLeader();
    settle();

    assertThat(executeCommand(buildTermination())).isEqualTo(RESULT_CODE_NOT_LEADER);
    runFor(Duration.ofSeconds(1));
    assertThat(executeCommand(buildTermination())).isEqualTo(RESULT_CODE_OK);
  }
}
