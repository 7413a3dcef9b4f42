package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.DEDUPLICATING_AND_QUERYABLE;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_UNSPECIFIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.StepResult;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReconciliationTest extends ShardFixture {
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);
  private static final StatusQueryResult FOUND =
      new StatusQueryResult.Completed(
          StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build());

  @Test
  void otherTasksKeepMovingWhileABacklogIsReconciled() {
    int backlogCount = 1_000;
    for (int index = 0; index < backlogCount; index++) {
      startTask("exposed-" + index);
      scheduleStep("exposed-" + index, 0, buildEffect(DEDUPLICATING_AND_QUERYABLE));
    }
    gateway.statusQueryBudget = 0;
    takeOver();
    startTask(TASK_ID);

    int stepCount = 20;
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      gateway.statusQueryBudget++;
      advanceClock(Duration.ofMillis(50));
      scheduleStep(
          TASK_ID,
          stepIndex,
          buildEffect(DEDUPLICATING_AND_QUERYABLE).setName("step-" + stepIndex));
      gateway.calls.get(backlogCount + stepIndex).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
      gateway.statusQueries.get(stepIndex).accept(FOUND);
      settle();
    }

    assertThat(getOutcomes()).hasSize(stepCount).containsOnly(OUTCOME_SUCCEEDED);
    assertThat(listEffects(false)).hasSize(backlogCount - stepCount);
  }

  @Test
  void neverResendsToAProviderThatDoesNotDeduplicate() {
    loseReply(PLAIN);

    takeOver();
    runFor(Duration.ofDays(1));

    assertThat(gateway.calls).hasSize(1);
    assertThat(getSnapshot(TASK_ID).getUnresolvedEffectsList())
        .extracting(EffectSummary::getStepName)
        .containsExactly("capture");
  }

  @Test
  void resendsTheSameRequestAndKeyToAProviderThatDeduplicates() {
    loseReply(DEDUPLICATING);

    assertThat(gateway.calls).hasSize(2);
    assertThat(gateway.calls.getLast().call()).isEqualTo(gateway.calls.getFirst().call());
  }

  @Test
  void resendsTheFormerLeadersLastCallsAtOnceAndItsOlderOnesGradually() {
    int groupSize = 500;
    for (int index = 0; index < 2 * groupSize; index++) {
      advanceClock(Duration.ofSeconds(index == groupSize ? 1 : 0));
      startTask("trip-" + index);
      scheduleStep("trip-" + index, 0, buildEffect(DEDUPLICATING));
    }
    var lastCalls =
        gateway.calls.stream().skip(groupSize).map(call -> call.call().effectKey()).toList();
    gateway.calls.clear();

    takeOver();
    assertThat(gateway.calls)
        .extracting(call -> call.call().effectKey())
        .containsAll(lastCalls)
        .hasSizeLessThan(2 * groupSize);

    runFor(ONE_SECOND);
    assertThat(gateway.calls).hasSize(2 * groupSize);
  }

  @Test
  void doesNotResendAfterTheKeyRetention() {
    startEffect(DEDUPLICATING);

    advanceClock(RecordingGateway.KEY_RETENTION.minusSeconds(30));
    takeOver();

    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void doesNotResendToAnotherEndpoint() {
    startEffect(DEDUPLICATING);

    gateway.endpointFingerprint++;
    takeOver();

    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void notFoundPermitsNoResendWithoutDeduplication() {
    loseReply(QUERYABLE);

    answerStatusQuery(new StatusQueryResult.NotFound());
    answerStatusQuery(FOUND);

    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.statusQueries).hasSize(2);
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void queryStrategyResendsOnlyAfterNotFound() {
    loseReply(DEDUPLICATING_AND_QUERYABLE);

    answerStatusQuery(new StatusQueryResult.InProgress());
    assertThat(gateway.calls).hasSize(1);
    answerStatusQuery(new StatusQueryResult.NotFound());
    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void autoStrategyResendsWhenTheQueryBudgetIsSpent() {
    gateway.strategy = ReconciliationStrategy.AUTO;
    gateway.statusQueryBudget = 0;

    loseReply(DEDUPLICATING_AND_QUERYABLE);

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void onlyAutoStrategyResendsAfterAnInconclusiveQuery() {
    loseReply(DEDUPLICATING_AND_QUERYABLE);
    gateway.strategy = ReconciliationStrategy.AUTO;
    answerStatusQuery(new StatusQueryResult.Inconclusive());
    assertThat(gateway.calls).hasSize(1);

    answerStatusQuery(new StatusQueryResult.Inconclusive());

    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void queriesACallInProgressAgainWithinASixthOfItsAge() {
    loseReply(QUERYABLE);

    for (int queryCount = 1; queryCount <= 8; queryCount++) {
      assertThat(gateway.statusQueries).hasSize(queryCount);
      gateway.statusQueries.getLast().accept(new StatusQueryResult.InProgress());
      runFor(Duration.ofMillis(300 + 150L * queryCount));
    }
  }

  @Test
  void queriesTheFormerLeadersFirstCallFirstIfNoneCanBeResent() {
    for (String taskId : new String[] {TASK_ID, "second", "third", "fourth"}) {
      advanceClock(Duration.ofMillis(10));
      startTask(taskId);
      scheduleStep(taskId, 0, buildEffect(QUERYABLE));
    }
    gateway.statusQueryBudget = 0;
    takeOver();

    gateway.statusQueryBudget = 1;
    runFor(ONE_SECOND);
    answerStatusQuery(FOUND);

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void queriesTheFormerLeadersLastCallFirst() {
    for (String taskId : new String[] {"first", "second", "third", TASK_ID}) {
      advanceClock(Duration.ofMillis(10));
      startTask(taskId);
      scheduleStep(taskId, 0, buildEffect(DEDUPLICATING_AND_QUERYABLE));
    }
    gateway.statusQueryBudget = 0;
    takeOver();

    gateway.statusQueryBudget = 1;
    runFor(ONE_SECOND);
    answerStatusQuery(FOUND);

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void declineOfAResendIsFinalOnlyIfItIsTheStoredResult() {
    loseReply(DEDUPLICATING);

    completeLastCall(ATTEMPT_STATUS_DECLINED);
    assertThat(getOutcomes()).isEmpty();
    completeLastCall(ATTEMPT_STATUS_DECLINED_STORED);
    assertThat(getOutcomes()).containsExactly(OUTCOME_DECLINED);
  }

  @Test
  void lateDeclineBecomesFinalWhenTheResendTurnsOutNotSent() {
    RecordingGateway.Call call = startEffect(DEDUPLICATING);
    takeOverAndDeliverLateResult(call, ATTEMPT_STATUS_DECLINED);
    assertThat(getOutcomes()).isEmpty();

    completeLastCall(ATTEMPT_STATUS_NOT_SENT);

    assertThat(getOutcomes()).containsExactly(OUTCOME_DECLINED);
    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void acceptsAResultFromTheGatewayOfAnEarlierTerm() {
    RecordingGateway.Call call = startEffect(PLAIN);

    takeOverAndDeliverLateResult(call, ATTEMPT_STATUS_SUCCEEDED);

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void callWithoutGatewayCapacityIsNotExposedToACrash() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    gateway.hasCapacity = true;
    takeOver();

    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void listsACallThatHasWaitedForAPausedProviderForAMinute() {
    setProviderPaused(true);
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    runFor(Duration.ofSeconds(61));

    assertThat(gateway.calls).isEmpty();
    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("provider_paused");
    setProviderPaused(false);
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void waitsForRetryAfter() {
    startEffect(PLAIN)
        .callback()
        .accept(
            AttemptResult.newBuilder()
                .setStatus(ATTEMPT_STATUS_NOT_APPLIED)
                .setRetryAfterMillis(5_000)
                .build());

    runFor(Duration.ofSeconds(4));
    assertThat(gateway.calls).hasSize(1);
    runFor(Duration.ofSeconds(2));
    assertThat(gateway.calls).hasSize(2);
  }

  @Test
  void cancellationWaitsForACallThatMayHaveBeenSent() {
    RecordingGateway.Call call = startEffect(PLAIN);
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);

    cancelTask();
    assertThat(getOutcomes()).isEmpty();
    call.completeWith(ATTEMPT_STATUS_NOT_APPLIED);
    runFor(ONE_SECOND);

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void lateSuccessStaysListedAsConflictedUntilItIsAcknowledged() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_FAILED);

    call.completeWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    runFor(ID_RETENTION.multipliedBy(2));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
    assertThat(listEffects(true))
        .extracting(EffectSummary::getSavedOutcome)
        .containsExactly(OUTCOME_NOT_APPLIED);
    Command.Builder acknowledgement = buildResolution(OUTCOME_UNSPECIFIED);
    acknowledgement.getResolveEffectBuilder().setAcknowledgeConflict(true);
    assertThat(executeCommand(acknowledgement)).isEqualTo(RESULT_CODE_OK);
    assertThat(listEffects(true)).isEmpty();
  }

  @Test
  void lateDeclineConflictsWithAnOperatorsSuccess() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    call.completeWith(ATTEMPT_STATUS_DECLINED);
    settle();

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
    assertThat(listEffects(true))
        .extracting(EffectSummary::getReason)
        .containsExactly("late_decline");
  }

  @Test
  void lateDeclineOfAResendIsNoConflictWhileAnEarlierAttemptIsUnknown() {
    loseReply(DEDUPLICATING);
    executeCommand(buildResolution(OUTCOME_SUCCEEDED));

    completeLastCall(ATTEMPT_STATUS_DECLINED);

    assertThat(listEffects(true)).isEmpty();
  }

  @Test
  void firstFinalOutcomeStands() {
    loseReply(PLAIN);

    assertThat(executeCommand(buildResolution(OUTCOME_SUCCEEDED))).isEqualTo(RESULT_CODE_OK);
    assertThat(executeCommand(buildResolution(OUTCOME_SUCCEEDED))).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(buildResolution(OUTCOME_DECLINED)))
        .isEqualTo(RESULT_CODE_OUTCOME_CONFLICT);
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  private void takeOverAndDeliverLateResult(RecordingGateway.Call call, AttemptStatus status) {
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    Shard isolatedShard = shard;
    takeOver();
    isolatedShard.stopLeading();
    call.completeWith(status);
    settle();
    isolatedShard.tick();
    executeCommand(forwardedCommands.getFirst().toBuilder());
  }

  private void loseReply(String provider) {
    startEffect(provider);
    completeLastCall(ATTEMPT_STATUS_UNKNOWN);
  }

  private void completeLastCall(AttemptStatus status) {
    gateway.calls.getLast().completeWith(status);
    runFor(ONE_SECOND);
  }

  private void answerStatusQuery(StatusQueryResult result) {
    gateway.statusQueries.getLast().accept(result);
    runFor(ONE_SECOND);
  }

  private void setProviderPaused(boolean paused) {
    executeCommand(
        Command.newBuilder()
            .setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider(PLAIN).setPaused(paused)));
  }
}
