package dev.baton.harness.check;

import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.check.HistoryBuilder.createStep;
import static dev.baton.harness.record.StatusSummary.State.FAILED;
import static dev.baton.harness.record.StatusSummary.State.RUNNING;
import static dev.baton.harness.record.StepStatus.State.PENDING;
import static dev.baton.harness.record.StepStatus.State.SUCCEEDED;
import static dev.baton.harness.record.StepStatus.State.UNRESOLVED;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SIGNAL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SLEEP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants violations of the recovery promise, beside the similar histories that are correct. */
class RecoveryRulesTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void crashRegionA() {
    history.addFault(FaultImpact.SERVER_CRASH, "a", 5, 1000);
  }

  @Test
  void reportsExposedCallThatStaysPending() throws IOException {
    history
        .startTask(4, CALL)
        .sendCall(0, 4.2, 6)
        .readFinalStatus(30, RUNNING, createStep(0, PENDING));

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void acceptsExposedCallThatIsListed() throws IOException {
    history
        .startTask(4, CALL)
        .sendCall(0, 4.2, 6)
        .readFinalStatus(30, RUNNING, createStep(0, UNRESOLVED));

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }

  @Test
  void reportsTimerThatNeverFires() throws IOException {
    history.startTask(4, SLEEP, CALL).readFinalStatus(30, RUNNING, createStep(0, PENDING));

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void reportsTaskThatNeverFinishesAfterItsLastStep() throws IOException {
    history
        .startTask(0, CALL)
        .sendCall(0, 0.2, 1)
        .readFinalStatus(30, RUNNING, createStep(0, SUCCEEDED));

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void acceptsTimelyCallThatArrivesDuringFinalRead() throws IOException {
    history
        .startTask(10, SIGNAL, CALL)
        .sendWrite(WriteKind.SIGNAL, 0, 29.8, REGION_B, ReplyCode.CREATED)
        .sendCall(1, 30.01, 30.02)
        .readFinalStatus(30, RUNNING, createStep(0, SUCCEEDED), createStep(1, SUCCEEDED));

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }

  @Test
  void reportsLateCallThatArrivesDuringFinalRead() throws IOException {
    history
        .startTask(10, CALL)
        .sendCall(0, 30.01, 30.02)
        .readFinalStatus(30, RUNNING, createStep(0, SUCCEEDED));

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void reportsFailedTask() throws IOException {
    history.startTask(4, CALL).readFinalStatus(6, FAILED);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void reportsRecoveryAfterTwoMinutes() throws IOException {
    history.startTask(6, CALL).setOwner(REGION_B, 2).sendCall(0, 130, 131).readCompletedStatus(132);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.TASK_PROGRESSES);
  }

  @Test
  void requiresNoProgressWhileTwoRegionsAreDown() throws IOException {
    history.addFault(FaultImpact.SERVER_CRASH, "c", 6.1, 125);
    history.startTask(6, CALL).setOwner(REGION_B, 2).sendCall(0, 130, 131).readCompletedStatus(132);

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }

  @Test
  void acceptsTasksThatWaitForClientOrProvider() throws IOException {
    history.startTask(0, SIGNAL, CALL).readFinalStatus(30, RUNNING, createStep(0, PENDING));
    history
        .startTask(12, CALL)
        .setOwner(REGION_B, 2)
        .sendCall(0, 12.2, 32)
        .readFinalStatus(30, RUNNING, createStep(0, PENDING));

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }

  @Test
  void reportsListedCallOfSurvivingRegion() throws IOException {
    history
        .startTask(4, CALL)
        .setOwner(REGION_B, 1)
        .sendCall(0, 4.2, 8)
        .listEffect(0, 7)
        .readCompletedStatus(9);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.ONLY_EXPOSED_LISTED);
  }

  @Test
  void reportsListedCallThatBecameReadyAfterFault() throws IOException {
    history
        .startTask(10, CALL)
        .setOwner(REGION_B, 2)
        .listEffect(0, 10.5)
        .sendCall(0, 11, 12)
        .readCompletedStatus(13);

    assertThat(history.findViolatedRules(directory)).containsExactly(Rule.ONLY_EXPOSED_LISTED);
  }

  @Test
  void groupsViolationsByKind() throws IOException {
    history.startTask(10, CALL).readFinalStatus(30, RUNNING);
    history.startTask(15, CALL).sendCall(0, 31, 32).readFinalStatus(30, RUNNING);
    history.startTask(18, CALL).readFinalStatus(30, RUNNING, createStep(0, PENDING));
    history.startTask(4, CALL).readFinalStatus(6, FAILED);
    history
        .startTask(4, CALL)
        .setOwner(REGION_B, 1)
        .sendCall(0, 4.2, 8)
        .listEffect(0, 7)
        .readCompletedStatus(9);

    assertThat(history.createReport(directory, Expectations.NONE).rules())
        .flatMap(Report.RuleResult::violationGroups)
        .containsExactly(
            new ViolationGroup("failed task", 1, 0, 0),
            new ViolationGroup("idle before an unsaved call", 2, 19.9, 1),
            new ViolationGroup("idle in a saved call", 1, 11.9, 0),
            new ViolationGroup("listed with reason=gateway_unreachable, sent by b", 1, 0, 0));
  }

  @Test
  void acceptsListedCallWhoseReplyWasLost() throws IOException {
    history
        .startTask(10, CALL)
        .setOwner(REGION_B, 2)
        .sendCall(0, 10.2, 11, Disposition.APPLIED, Ending.REPLY_LOST)
        .listEffect(0, 11.5)
        .queryOutcome(0, 12)
        .readCompletedStatus(13);

    assertThat(history.findViolatedRules(directory)).isEmpty();
  }
}
