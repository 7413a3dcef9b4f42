package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_RESET;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.query.ResetPlanner;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResetTest extends ShardFixture {
  private static final Attribution OPERATOR = Attribution.newBuilder().setActor("ana").build();

  @Test
  void keepsCompletedStepsAndEndsOpenOnes() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    scheduleStep(TASK_ID, 1, StepDefinition.newBuilder().setName("price").setKind(STEP_KIND_LOCAL));
    gateway.hasCapacity = false;
    scheduleStep(TASK_ID, 2, buildEffect(RecordingGateway.PLAIN).setName("unsent"));
    changeState(TASK_ID, 3, TASK_STATE_SUSPENDED);
    List<HistoryEvent> earlierEvents = getSnapshot(TASK_ID).getEventsList();

    assertThat(executeReset(planReset("price", false))).isEqualTo(RESULT_CODE_OK);
    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(5));

    TaskSnapshot task = getSnapshot(TASK_ID);
    assertThat(task.getSummary().getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(task.getEventsList().subList(0, earlierEvents.size())).isEqualTo(earlierEvents);
    assertThat(DiscardedSteps.findStepIndexes(task.getEventsList()).stream()).containsExactly(1, 2);
    assertThat(getResults(TASK_ID).getLast().getInterruption()).isEqualTo(INTERRUPTION_TASK_RESET);
    assertThat(gateway.calls).hasSize(1);
    assertThat(planReset("price", false)).isEqualTo(new ResetPlanner.Repeated());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsALocalStepWithACompensationOnlyIfItHasFailed(boolean hasFailed) {
    startTask(TASK_ID);
    scheduleStep(
        TASK_ID,
        0,
        StepDefinition.newBuilder()
            .setName("save")
            .setKind(STEP_KIND_LOCAL)
            .setCompensable(true)
            .setLocalFailure(hasFailed));
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    assertThat(planReset("save", false))
        .isInstanceOf(hasFailed ? ResetPlanner.Planned.class : ResetPlanner.Refused.class);
  }

  @ParameterizedTest
  @EnumSource(value = AttemptStatus.class, names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
  void neverDiscardsAnEffectThatHasHadAnAttempt(AttemptStatus status) {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(status);
    settle();
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);
    TaskSnapshot suspended = getSnapshot(TASK_ID);

    ResetPlanner.Decision decision = planReset("capture", true);

    if (!(decision instanceof ResetPlanner.Refused)) {
      assertThat(executeReset(decision)).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
    }
    assertThat(getSnapshot(TASK_ID)).isEqualTo(suspended);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnEffectThatIsSentAfterThePlan(boolean hasCompleted) {
    suspendWithUnsentEffect();
    ResetPlanner.Decision decision = planReset("capture", false);

    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(5));
    assertThat(gateway.calls).hasSize(1);
    if (hasCompleted) {
      gateway.calls.getFirst().sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
      settle();
    }

    assertThat(executeReset(decision)).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void refusesAnUnsentEffectThatAnOperatorHasResolved() {
    suspendWithUnsentEffect();
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(planReset("capture", false)).isInstanceOf(ResetPlanner.Refused.class);
  }

  @Test
  void refusesAnUnsentEffectWhoseTimeoutASuccessHasContradicted() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN).setDurationMillis(1_000));
    runFor(Duration.ofSeconds(2));
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);
    assertThat(planReset("capture", false)).isInstanceOf(ResetPlanner.Planned.class);

    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    assertThat(planReset("capture", false)).isInstanceOf(ResetPlanner.Refused.class);
  }

  @Test
  void appliesARepeatedRequestOnce() {
    suspendWithUnsentEffect();
    Command.Builder reset = buildReset(planReset("capture", false)).setRequestId(7);
    assertThat(executeCommand(reset)).isEqualTo(RESULT_CODE_OK);
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);
    TaskSnapshot suspended = getSnapshot(TASK_ID);

    assertThat(executeCommand(reset)).isEqualTo(RESULT_CODE_OK);

    assertThat(getSnapshot(TASK_ID)).isEqualTo(suspended);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesATaskThatHasSurvivedADataLoss(boolean isAccepted) {
    suspendWithUnsentEffect();
    commitUncheckedCommand(
        Command.newBuilder()
            .setRecordDataLoss(DataLoss.newBuilder().setAccepted(isAccepted).setLastInstance(1)));
    takeOver();

    assertThat(executeReset(planReset("capture", false))).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void refusesATaskThatHasStartedToCompensate() {
    suspendWithUnsentEffect();
    executeCommand(Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId(TASK_ID)));
    changeState(TASK_ID, 1, TASK_STATE_COMPENSATING);
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    assertThat(executeReset(planReset("capture", false))).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void discardsAConsumedSignalOnlyOnRequest() {
    startTask(TASK_ID);
    scheduleStep(
        TASK_ID,
        0,
        StepDefinition.newBuilder().setName("wait").setKind(STEP_KIND_SIGNAL).setSignalName("go"));
    executeCommand(
        Command.newBuilder()
            .setSignalTask(SignalTask.newBuilder().setTaskId(TASK_ID).setName("go")));
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    assertThat(planReset("wait", false)).isInstanceOf(ResetPlanner.Refused.class);
    assertThat(executeReset(planReset("wait", true))).isEqualTo(RESULT_CODE_OK);
  }

  private void suspendWithUnsentEffect() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN));
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);
  }

  private ResetPlanner.Decision planReset(String stepName, boolean discardsSignals) {
    var planner = new ResetPlanner(stepName, discardsSignals, OPERATOR);
    TaskSnapshot task = getSnapshot(TASK_ID);
    task.getEventsList().forEach(planner::addEvent);
    return planner.planReset(task.getSummary());
  }

  private ResultCode executeReset(ResetPlanner.Decision decision) {
    return executeCommand(buildReset(decision));
  }

  private static Command.Builder buildReset(ResetPlanner.Decision decision) {
    return Command.newBuilder()
        .setRetryTask(
            RetryTask.newBuilder()
                .setTaskId(TASK_ID)
                .setAttribution(OPERATOR)
                .setReset(((ResetPlanner.Planned) decision).plan()));
  }
}
