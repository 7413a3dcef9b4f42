package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.Command;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import dev.baton.testsupport.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No limit and no refusal prevents a task's compensations. */
final class CompensationReserveTest extends ShardFixture {
  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[Limits.MAX_PAYLOAD_BYTES]);
  private static final int FULL_STEP_COUNT = Limits.MAX_HISTORY_BYTES / PAYLOAD.size() - 1;

  @Test
  void savesReplyThatCrossesTheHistoryLimitAndThenSendsOnlyCompensations() {
    fillHistory();
    scheduleStep(TASK_ID, FULL_STEP_COUNT, buildEffect(PLAIN));
    gateway
        .calls
        .getLast()
        .callback()
        .accept(
            AttemptResult.newBuilder()
                .setStatus(ATTEMPT_STATUS_SUCCEEDED)
                .setResponse(ProviderResponse.newBuilder().setBody(PAYLOAD))
                .build());
    settle();
    assertThat(getResults(TASK_ID).getLast().getResponse().getBody().size())
        .isEqualTo(PAYLOAD.size());
    scheduleStep(TASK_ID, FULL_STEP_COUNT + 1, buildEffect(PLAIN));
    assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);

    cancelAndRetry();
    scheduleStep(TASK_ID, FULL_STEP_COUNT + 1, buildEffect(PLAIN));
    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
    scheduleStep(TASK_ID, FULL_STEP_COUNT + 1, buildEffect(PLAIN).setCompensation(true));

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void sendsCompensationBeyondTheStepLimit() {
    startTask(TASK_ID);
    StepDefinition step =
        StepDefinition.newBuilder().setName("poll").setKind(STEP_KIND_LOCAL).build();
    submitUpdate(
        TaskUpdate.newBuilder()
            .setExecution(worker.getExecution(TASK_ID))
            .addAllSteps(Collections.nCopies(Limits.MAX_STEP_COUNT, step))
            .build());
    cancelTask();
    scheduleStep(TASK_ID, Limits.MAX_STEP_COUNT, buildEffect(PLAIN));

    scheduleStep(TASK_ID, Limits.MAX_STEP_COUNT, buildEffect(PLAIN).setCompensation(true));

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void omitsBodyOfAConflictAtTheHistoryLimit() {
    fillHistory();
    scheduleStep(TASK_ID, FULL_STEP_COUNT, buildEffect(PLAIN));
    gateway.calls.getLast().sendAndCompleteWith(ATTEMPT_STATUS_DECLINED);
    settle();
    StepId step =
        findEffects(List.of(gateway.calls.getLast().call().effectKey())).getFirst().getStep();

    executeCommand(
        Command.newBuilder()
            .setResolveEffect(
                ResolveEffect.newBuilder()
                    .setStep(step)
                    .setResult(
                        StepResult.newBuilder()
                            .setOutcome(OUTCOME_SUCCEEDED)
                            .setResponse(ProviderResponse.newBuilder().setBody(PAYLOAD)))));

    assertThat(
            getSnapshot(TASK_ID)
                .getEventsList()
                .getLast()
                .getEffectConflicted()
                .getResponse()
                .getBodyOmitted())
        .isTrue();
  }

  @Test
  void compensatesCancelledTaskWhoseCodeFailsAgainAfterARetry() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    cancelAndRetry();
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
  }

  @Test
  void completesInvalidCompensationAsNotApplied() {
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_COMPENSATING);
    StepDefinition.Builder compensation = buildEffect(PLAIN).setCompensation(true);
    compensation.getRequestBuilder().setPath("refunds");

    scheduleStep(TASK_ID, 0, compensation);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
    assertThat(getResults(TASK_ID).getFirst().getRefusal()).contains("slash");
  }

  @Test
  @ExpectedFailure("K45")
  void savesEveryReplyOfParallelEffectsAtTheHistoryLimit() {
    fillHistory();
    int effectCount = 10;
    for (int offset = 0; offset < effectCount; offset++) {
      scheduleStep(TASK_ID, FULL_STEP_COUNT + offset, buildEffect(PLAIN));
    }

    AttemptResult result =
        AttemptResult.newBuilder()
            .setStatus(ATTEMPT_STATUS_SUCCEEDED)
            .setResponse(ProviderResponse.newBuilder().setBody(PAYLOAD))
            .build();
    gateway.calls.forEach(call -> call.callback().accept(result));
    settle();

    assertThat(getResults(TASK_ID).getLast().getResponse().getBodyOmitted()).isFalse();
  }

  private void fillHistory() {
    startTask(TASK_ID);
    for (int index = 0; index < FULL_STEP_COUNT; index++) {
      scheduleStep(
          TASK_ID,
          index,
          StepDefinition.newBuilder()
              .setName("step-" + index)
              .setKind(STEP_KIND_LOCAL)
              .setLocalValue(PAYLOAD));
    }
  }

  private void cancelAndRetry() {
    cancelTask();
    executeCommand(Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId(TASK_ID)));
  }
}
