package dev.baton.core;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalEffectTest extends ShardFixture {
  private final StepDefinition.Builder charge =
      StepDefinition.newBuilder().setName("charge").setKind(STEP_KIND_EFFECT).setLocal(true);

  @BeforeEach
  void startDefaultTask() {
    startTask(TASK_ID);
  }

  private TaskUpdate.Builder buildReport(LocalReport.Builder report) {
    return TaskUpdate.newBuilder()
        .setExecution(worker.getExecution(TASK_ID))
        .setFirstStepIndex(1)
        .setLocalReport(report);
  }

  private void requestAttempt(int attempt) {
    submitUpdate(buildReport(LocalReport.newBuilder().setRequestedAttempt(attempt)).build());
    settle();
  }

  private List<Boolean> listPermits() {
    return worker.notifications.stream()
        .filter(TaskNotification::hasLocalPermit)
        .map(notification -> notification.getLocalPermit().getGranted())
        .toList();
  }

  @Test
  void permitsTheFirstAttemptOnlyAfterItsCommit() {
    submitUpdate(buildUpdate(TASK_ID, 0, charge));
    proposeCommands();
    assertThat(listPermits()).isEmpty();

    settle();

    assertThat(listPermits()).containsExactly(true);
    assertThat(gateway.calls).isEmpty();
    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void permitsEachAttemptOnceAndNoneAfterACancellation() {
    scheduleStep(TASK_ID, 0, charge);
    requestAttempt(2);
    requestAttempt(2);

    cancelTask();
    requestAttempt(3);

    assertThat(listPermits()).containsExactly(true, true, false);
  }

  @Test
  void listsAStepThatNoWorkerReportsAfterATakeover() {
    scheduleStep(TASK_ID, 0, charge);
    takeOver();

    runFor(Duration.ofSeconds(61));

    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("attempt_overdue");
  }

  @Test
  void terminationListsARunningStep() {
    scheduleStep(TASK_ID, 0, charge);

    terminateTask();

    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("attempt_interrupted");
  }

  @Test
  void resultThatContradictsAnOperatorIsAConflictAndDropsItsUpdate() {
    scheduleStep(TASK_ID, 0, charge);
    TaskUpdate update =
        buildReport(
                LocalReport.newBuilder()
                    .setResult(StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED)))
            .addSteps(buildSleep(Duration.ZERO))
            .build();
    assertThat(executeCommand(buildResolution(OUTCOME_NOT_APPLIED)))
        .isEqualTo(ResultCode.RESULT_CODE_CALL_IN_FLIGHT);
    runFor(Duration.ofSeconds(61));
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));

    submitUpdate(update);
    runFor(Duration.ofSeconds(1));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED);
    assertThat(listEffects(true)).hasSize(1);
  }

  @Test
  void countsTheWorkersThatAnAttemptCrashes() {
    submitUpdate(
        buildUpdate(TASK_ID, 0, charge).toBuilder().clearBlockedAtCompletedCount().build());
    settle();

    for (int lossCount = 0; lossCount < 3; lossCount++) {
      worker = new RecordingWorker("worker-" + lossCount, "a", 1);
      shard.setWorkers(List.of(worker));
      settle();
      shard.handleWorkerMessage(
          worker, WorkerMessage.newBuilder().setIsolatedLoad(worker.getExecution(TASK_ID)).build());
      requestAttempt(lossCount + 2);
    }

    assertThat(listPermits()).containsExactly(true);
    assertThat(worker.histories.getLast().getWorkerLossCount()).isEqualTo(2);
  }
}
