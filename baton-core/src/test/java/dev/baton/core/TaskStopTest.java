package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saved stop ends the unsent calls, and the task ends in a state that matches its effects. */
final class TaskStopTest extends ShardFixture {
  private static final Duration TIMEOUT = Duration.ofMillis(150);

  @ParameterizedTest
  @ValueSource(strings = {"cancellation", "timeout", "termination"})
  void dropsCallThatWaitsInTheGateway(String stop) {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    switch (stop) {
      case "cancellation" -> cancelTask();
      case "termination" -> terminateTask();
      default -> runFor(TIMEOUT);
    }

    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @Test
  void timesOutStepWhileItsCallWaitsForAToken() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setDurationMillis(TIMEOUT.toMillis()));

    // During a token request, the gateway neither consumes the permit nor reports for up to 10 s.
    runFor(Duration.ofSeconds(5));

    assertThat(getResults(TASK_ID)).as("step results after the timeout").hasSize(1);
    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
    gateway.calls.getFirst().completeWith(ATTEMPT_STATUS_NOT_SENT);
    runFor(Duration.ofSeconds(1));
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
    assertThat(listEffects(/* conflicted= */ true)).isEmpty();
  }

  @Test
  void interruptsStepAtTheTaskTimeoutWhileItsCallWaitsForAToken() {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    runFor(Duration.ofSeconds(5));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void awaitsSentCallAfterTheStepTimeout() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setDurationMillis(TIMEOUT.toMillis()));
    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);

    runFor(Duration.ofSeconds(5));

    assertThat(getResults(TASK_ID)).isEmpty();
  }

  @Test
  void dropsCallWhosePermitIsCommittedAfterTheCancellationIsProposed() {
    startTask(TASK_ID);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));
    proposeCommands();
    shard.submitCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)).build(),
        result -> {});

    commitEntries();

    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @Test
  void savesNoStopWhileTheFormerLeaderCanSend() {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    electLeader();
    runFor(TIMEOUT.multipliedBy(2));

    assertThat(List.of(cancelTask(), terminateTask())).containsOnly(RESULT_CODE_NOT_LEADER);
    assertThat(getSnapshot(TASK_ID).getEventsList()).noneMatch(HistoryEvent::hasCancelRequested);
    runFor(Duration.ofSeconds(1));
    assertThat(getSnapshot(TASK_ID).getEventsList()).anyMatch(HistoryEvent::hasCancelRequested);
  }

  @Test
  void queriesButDoesNotResendAfterTermination() {
    gateway.strategy = ReconciliationStrategy.RESEND;
    RecordingGateway.Call call = startEffect(RecordingGateway.DEDUPLICATING_AND_QUERYABLE);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);

    terminateTask();
    call.completeWith(ATTEMPT_STATUS_UNKNOWN);
    // A query needs a tick within the send lease, so the ticks must be closer than its duration.
    runFor(Duration.ofSeconds(5));
    runFor(Duration.ofSeconds(5));

    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.statusQueries).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void compensatesInsteadOfCompletingWithADroppedEffect() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    cancelTask();

    submitStateChange(
        buildUpdate(TASK_ID, 1, buildEffect(PLAIN).setName("receipt")).toBuilder(),
        TASK_STATE_COMPLETED);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
    assertThat(worker.notifications.getLast().getWake()).isTrue();
  }

  @Test
  void endsAsCancelledIfAWorkerOfThePreviousReleaseCompensates() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    cancelTask();
    submitStateChange(
        buildUpdate(TASK_ID, 1, buildEffect(PLAIN).setName("receipt")).toBuilder(),
        TASK_STATE_COMPLETED);

    reportFailureWithRecordedReason(2);

    assertThat(getState()).isEqualTo(TASK_STATE_CANCELLED);
  }

  @Test
  void endsAsFailedIfTheCancellationFollowsTheFailure() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    changeState(TASK_ID, 1, TASK_STATE_COMPENSATING);
    cancelTask();

    reportFailureWithRecordedReason(1);

    assertThat(getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void completesIfTheCancellationInterruptedNothing() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    cancelTask();

    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPLETED);
  }

  @Test
  void sendsDetachedEffectOfAFailingTask() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    submitStateChange(
        buildUpdate(TASK_ID, 0, buildEffect(PLAIN)).toBuilder()
            .addSteps(buildEffect("email").setName("email"))
            .addDetachedStepIndexes(1),
        TASK_STATE_COMPENSATING);
    changeState(TASK_ID, 2, TASK_STATE_FAILED);

    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(1));

    assertThat(gateway.calls)
        .extracting(call -> call.call().request().getProvider())
        .containsExactly("email");
  }

  @Test
  void savesCancellationThatFollowsTheTimeoutOnce() {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    runFor(TIMEOUT);

    assertThat(List.of(cancelTask(), cancelTask()))
        .containsExactly(RESULT_CODE_OK, RESULT_CODE_DUPLICATE);

    assertThat(getSnapshot(TASK_ID).getEventsList())
        .filteredOn(HistoryEvent::hasCancelRequested)
        .extracting(event -> event.getCancelRequested().getTimedOut())
        .containsExactly(true, false);
  }

  @Test
  void refusesCancellationOfATaskThatHasFailedAtItsTimeout() {
    startTaskWithTimeout(TIMEOUT);
    runFor(TIMEOUT);

    assertThat(cancelTask()).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void appliesOverdueTimeoutBeforeTheNextUpdate() {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ZERO));
    advanceClock(TIMEOUT);

    submitStateChange(
        buildUpdate(TASK_ID, 1, buildEffect(PLAIN)).toBuilder(), TASK_STATE_COMPLETED);

    assertThat(gateway.calls).isEmpty();
    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATING);
  }

  @Test
  void dropsCallAtTheTaskTimeoutBeforeItsTimerIsProposed() {
    startTaskWithTimeout(TIMEOUT);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    advanceClock(TIMEOUT);

    assertThat(gateway.calls.getFirst().permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  /** A worker of 866e7f8 does so whenever code returns after a decision to compensate. */
  private void reportFailureWithRecordedReason(int stepCount) {
    StateChanged decision =
        getSnapshot(TASK_ID).getEventsList().stream()
            .map(HistoryEvent::getStateChanged)
            .filter(change -> change.getState() == TASK_STATE_COMPENSATING)
            .findFirst()
            .orElseThrow();
    submitUpdate(
        TaskUpdate.newBuilder()
            .setExecution(worker.getExecution(TASK_ID))
            .setFirstStepIndex(stepCount)
            .setStateChange(decision.toBuilder().setState(TASK_STATE_FAILED))
            .build());
    settle();
  }

  private void submitStateChange(TaskUpdate.Builder update, TaskState state) {
    submitUpdate(
        update
            .clearBlockedAtCompletedCount()
            .setStateChange(StateChanged.newBuilder().setState(state))
            .build());
    settle();
  }
}
