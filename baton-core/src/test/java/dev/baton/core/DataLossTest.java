package dev.baton.core;

import static com.google.common.collect.Iterables.getOnlyElement;
import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.LossTerms;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.Command;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LocalPermit;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose log may lack acknowledged writes repeats no effect. */
final class DataLossTest extends ShardFixture {
  private static final Duration LONG_DOWNTIME = Duration.ofMinutes(11);

  @Test
  void holdsEffectOfSurvivingTaskUntilDisksAreConfirmed() {
    startTask(TASK_ID);
    restartMachines(LONG_DOWNTIME);

    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    takeOver();
    runFor(Duration.ofMinutes(2));

    assertThat(shard.buildSummary().getDataLossSuspected()).isTrue();
    assertThat(gateway.calls).isEmpty();
    assertThat(gateway.openReservationCount).isZero();
    assertListedReason("disks_unconfirmed");

    assertThat(decideLoss(false)).isEqualTo(RESULT_CODE_OK);
    runFor(Duration.ofMillis(200));
    getOnlyElement(gateway.calls).sendAndCompleteWith(ATTEMPT_STATUS_DECLINED);
    settle();

    assertThat(getOutcomes()).containsExactly(OUTCOME_DECLINED);
    assertThat(shard.buildSummary().getDataLossSuspected()).isFalse();
    assertThat(decideLoss(true)).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsLocalStepUntilDisksAreConfirmed(boolean hasOwnAttempt) {
    var charge =
        StepDefinition.newBuilder().setName("charge").setKind(STEP_KIND_EFFECT).setLocal(true);
    startTask(TASK_ID);
    if (hasOwnAttempt) {
      submitUpdate(
          buildUpdate(TASK_ID, 0, charge).toBuilder().clearBlockedAtCompletedCount().build());
      settle();
    }
    int nextAttempt = hasOwnAttempt ? 2 : 1;
    restartMachines(LONG_DOWNTIME);
    if (!hasOwnAttempt) {
      scheduleStep(TASK_ID, 0, charge);
    }

    assertThat(requestLocalAttempt(nextAttempt))
        .isEqualTo(LocalPermit.newBuilder().setHeld(true).build());
    assertListedReason("disks_unconfirmed");
    ExecutionId heldExecution = worker.getExecution(TASK_ID);
    decideLoss(false);
    runFor(Duration.ofMillis(200));

    assertThat(worker.getExecution(TASK_ID)).isNotEqualTo(heldExecution);
    assertThat(requestLocalAttempt(nextAttempt).getGranted()).isTrue();
  }

  private LocalPermit requestLocalAttempt(int attempt) {
    submitUpdate(
        TaskUpdate.newBuilder()
            .setExecution(worker.getExecution(TASK_ID))
            .setFirstStepIndex(1)
            .setLocalReport(LocalReport.newBuilder().setRequestedAttempt(attempt))
            .build());
    settle();
    return worker.notifications.getLast().getLocalPermit();
  }

  @Test
  void holdsEffectThatWasWaitingForItsFirstAttempt() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    gateway.hasCapacity = true;

    restartMachines(LONG_DOWNTIME);

    assertThat(gateway.calls).isEmpty();
    assertListedReason("disks_unconfirmed");
  }

  @Test
  void holdsTimeoutOfSurvivingTaskUntilOperatorDecides() {
    var signalWait =
        buildSleep(Duration.ofMinutes(1)).setKind(STEP_KIND_SIGNAL).setSignalName("approved");
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, signalWait);
    restartMachines(LONG_DOWNTIME);
    startTask("later");
    scheduleStep("later", 0, signalWait);

    runFor(Duration.ofMinutes(2));

    assertThat(getOutcomes()).isEmpty();
    assertThat(getResults("later")).hasSize(1);
    decideLoss(false);
    runFor(Duration.ofMillis(200));
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void holdsTaskTimeoutWhileTheSurvivingTaskContinues() {
    startTaskWithTimeout(Duration.ofMinutes(1));
    restartMachines(LONG_DOWNTIME);

    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setKind(STEP_KIND_QUERY));

    assertThat(getSnapshot(TASK_ID).getEventsList()).noneMatch(HistoryEvent::hasCancelRequested);
    assertThat(getOnlyElement(gateway.calls).permit().tryConsume())
        .isEqualTo(SendPermit.Decision.SEND);
  }

  @Test
  void keepsOwnUnknownAttemptWhenDisksAreConfirmed() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    settle();
    restartMachines(LONG_DOWNTIME);

    decideLoss(false);
    runFor(Duration.ofMinutes(1));

    assertThat(gateway.calls).hasSize(1);
    assertListedReason("test_reason");
  }

  @Test
  void queriesEffectOfSurvivingTaskAfterRestoreIsAccepted() {
    startTask(TASK_ID);
    restartMachines(LONG_DOWNTIME);
    scheduleStep(TASK_ID, 0, buildEffect(QUERYABLE));

    assertThat(decideLoss(true)).isEqualTo(RESULT_CODE_OK);
    runFor(Duration.ofSeconds(1));
    assertListedReason("data_loss");
    StepResult stored = StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build();
    gateway.statusQueries.getLast().accept(new StatusQueryResult.Completed(stored));
    settle();

    assertThat(gateway.calls).isEmpty();
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  /** It may have failed in the lost writes, and the task may have replaced it with another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resendsNoOpenEffectEvenWithinItsKeyRetention(int retentionCount) {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(DEDUPLICATING));
    gateway.hasCapacity = true;
    advanceClock(RecordingGateway.KEY_RETENTION.multipliedBy(retentionCount));

    acceptLoss();
    runFor(Duration.ofSeconds(30));

    assertThat(gateway.calls).isEmpty();
    assertListedReason("data_loss");
  }

  @Test
  void sendsHeldEffectWhoseTimeoutPassedBeforeTheDisksWereConfirmed() {
    holdEffectPastItsTimeout();

    decideLoss(false);
    runFor(Duration.ofSeconds(1));

    assertThat(getOutcomes()).as("outcomes before the effect is sent").isEmpty();
    assertThat(getOnlyElement(gateway.calls).permit().tryConsume())
        .isEqualTo(SendPermit.Decision.SEND);
  }

  @Test
  void startsTimeoutOfHeldEffectAtTheConfirmation() {
    gateway.hasCapacity = false;
    holdEffectPastItsTimeout();

    decideLoss(false);
    takeOver();

    runFor(Duration.ofSeconds(8));
    assertThat(getOutcomes()).isEmpty();
    runFor(Duration.ofSeconds(3));
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void keepsTimeoutOfHeldEffectInFormat5() {
    startShardInFormat(5);
    holdEffectPastItsTimeout();

    decideLoss(false);
    runFor(Duration.ofSeconds(1));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void keepsTimeoutOfEffectThatWasScheduledBeforeTheOutage() {
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setDurationMillis(10_000));
    restartMachines(LONG_DOWNTIME);

    decideLoss(false);
    runFor(Duration.ofSeconds(1));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
  }

  @Test
  void listsHeldEffectPastItsTimeoutOnceTheLossIsAccepted() {
    holdEffectPastItsTimeout();

    decideLoss(true);
    runFor(Duration.ofMinutes(1));

    assertThat(gateway.calls).isEmpty();
    assertThat(getOutcomes()).isEmpty();
    assertListedReason("data_loss");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsUnknownEffectWithTheReasonOfTheLoss(boolean isAttemptReported) {
    RecordingGateway.Call call = startEffect(PLAIN);
    if (isAttemptReported) {
      call.sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
      settle();
    }

    restartMachines(LONG_DOWNTIME);
    runFor(Duration.ofMinutes(1));
    assertListedReason("disks_unconfirmed");

    decideLoss(true);
    assertListedReason("data_loss");
    assertThat(getOnlyElement(getSnapshot(TASK_ID).getUnresolvedEffectsList()).getReason())
        .isEqualTo("data_loss");
  }

  @Test
  void repeatsNoDeduplicatedEffectUnderAnotherKeyAfterRestore() {
    startTask(TASK_ID);
    shard.saveState();
    InMemoryStateStore backup = store.createCopy();
    int backupEntryCount = committedEntries.size();
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofSeconds(1)));
    runFor(Duration.ofSeconds(2));
    scheduleStep(TASK_ID, 1, buildEffect(DEDUPLICATING));
    RecordingGateway.Call lostCall = gateway.calls.removeFirst();
    lostCall.sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    shard.saveState();
    shard = null;
    store = backup;
    committedEntries.subList(backupEntryCount, committedEntries.size()).clear();

    acceptLoss();
    scheduleStep(TASK_ID, 0, buildEffect(DEDUPLICATING));
    runFor(Duration.ofSeconds(30));
    takeOver();
    runFor(Duration.ofSeconds(30));

    assertThat(gateway.calls).isEmpty();
    assertListedReason("data_loss");
    assertThat(listEffects(false).getFirst().getEffectKey())
        .isNotEqualTo(lostCall.call().effectKey());
  }

  @Test
  void holdsLaterDeduplicatedEffectOfSurvivingTaskUntilDisksAreConfirmed() {
    gateway.keyRetention = Duration.ofDays(1);
    startTask(TASK_ID);
    restartMachines(LONG_DOWNTIME);

    scheduleStep(TASK_ID, 0, buildEffect(DEDUPLICATING));
    runFor(Duration.ofSeconds(30));

    assertThat(gateway.calls).isEmpty();
    assertListedReason("disks_unconfirmed");
    decideLoss(false);
    runFor(Duration.ofMillis(200));
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void resendsDeduplicatedEffectOfTaskThatStartsAfterLoss() {
    startTask("survivor");
    acceptLoss();

    startEffect(DEDUPLICATING).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    runFor(Duration.ofSeconds(30));

    assertThat(gateway.calls).hasSize(2);
  }

  /** The lost writes may have sent the effect before the task was cancelled or timed out. */
  @ParameterizedTest
  @ValueSource(strings = {PLAIN, DEDUPLICATING})
  void listsEffectThatIsScheduledAfterCancellationWithoutSendingIt(String provider) {
    scheduleEffectAfterRestoreAndCancellation(provider);

    decideLoss(true);
    runFor(Duration.ofMinutes(2));

    assertThat(gateway.calls).hasSize(1);
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
    assertListedReason("data_loss");
  }

  @Test
  void dropsEffectThatIsScheduledAfterCancellationOnceDisksAreConfirmed() {
    scheduleEffectAfterRestoreAndCancellation(PLAIN);
    assertListedReason("disks_unconfirmed");

    decideLoss(false);
    runFor(Duration.ofSeconds(1));

    assertThat(gateway.calls).hasSize(1);
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED, OUTCOME_NOT_APPLIED);
  }

  @Test
  void runsTaskThatStartsAfterLossUnderHigherEpoch() {
    startTask("survivor");
    long epoch = getSnapshot("survivor").getSummary().getOwnerEpoch();
    acceptLoss();
    startTask(TASK_ID);
    takeOver();

    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    assertThat(shard.buildSummary().getDataLossSuspected()).isFalse();
    assertThat(getOnlyElement(gateway.calls).call().ownerEpoch()).isGreaterThan(epoch + 1_000_000);
  }

  @Test
  void holdsNothingAfterShortOutageOfAllMachines() {
    startTask(TASK_ID);
    restartMachines(Duration.ofMinutes(9));
    assertEffectIsSent();
  }

  @Test
  void holdsNothingIfTwoMarkersHaveSurvived() {
    startTask(TASK_ID);
    advanceClock(LONG_DOWNTIME);
    takeOver();
    assertEffectIsSent();
  }

  @Test
  void holdsNothingIfOneClockIsFarAhead() {
    startTask(TASK_ID);
    wallClockOffsetMillis += Duration.ofDays(8).toMillis();
    restartMachines(Duration.ZERO);
    assertEffectIsSent();
  }

  @Test
  @ExpectedFailure("K5")
  void repeatsNoEffectAfterRestoreOfRecentBackup() {
    startTask(TASK_ID);
    shard.saveState();
    InMemoryStateStore backup = store.createCopy();
    int backupEntryCount = committedEntries.size();
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    gateway.calls.removeFirst().sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();

    store = backup;
    committedEntries.subList(backupEntryCount, committedEntries.size()).clear();
    restartMachines(Duration.ofMinutes(5));
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));

    assertThat(gateway.calls)
        .as("calls of the applied effect after the restore")
        .extracting(call -> call.permit().tryConsume())
        .doesNotContain(SendPermit.Decision.SEND);
  }

  private void restartMachines(Duration downtime) {
    lossTerms = new LossTerms(0, term);
    advanceClock(downtime);
    takeOver();
    runFor(Duration.ofSeconds(3));
  }

  private void scheduleEffectAfterRestoreAndCancellation(String provider) {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    restartMachines(LONG_DOWNTIME);
    cancelTask();
    scheduleStep(TASK_ID, 1, buildEffect(provider).setName("ticket").setDurationMillis(1_000));
  }

  private void holdEffectPastItsTimeout() {
    startTask(TASK_ID);
    restartMachines(LONG_DOWNTIME);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN).setDurationMillis(10_000));
    runFor(Duration.ofSeconds(20));
  }

  private void acceptLoss() {
    lossTerms = new LossTerms(term, term);
    takeOver();
  }

  private ResultCode decideLoss(boolean isAccepted) {
    return executeCommand(
        Command.newBuilder()
            .setDecideDataLoss(DecideDataLoss.newBuilder().setAccepted(isAccepted)));
  }

  private void assertListedReason(String expectedReason) {
    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly(expectedReason);
  }

  private void assertEffectIsSent() {
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    assertThat(shard.buildSummary().getDataLossSuspected()).isFalse();
    assertThat(gateway.calls).hasSize(1);
  }
}
