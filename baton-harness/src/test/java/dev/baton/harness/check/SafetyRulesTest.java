package dev.baton.harness.check;

import static dev.baton.harness.check.HistoryBuilder.DEDUPLICATING_PROVIDER;
import static dev.baton.harness.check.HistoryBuilder.REGION_A;
import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.check.HistoryBuilder.createStep;
import static dev.baton.harness.check.HistoryBuilder.toNanos;
import static dev.baton.harness.record.StatusSummary.State.COMPLETED;
import static dev.baton.harness.record.StatusSummary.State.NOT_FOUND;
import static dev.baton.harness.record.StatusSummary.State.RUNNING;
import static dev.baton.harness.record.StepStatus.State.DECLINED;
import static dev.baton.harness.record.StepStatus.State.NOT_APPLIED;
import static dev.baton.harness.record.StepStatus.State.PENDING;
import static dev.baton.harness.record.StepStatus.State.SUCCEEDED;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.PARALLEL_CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SIGNAL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SLEEP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.Recording;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.report.Report;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants a violation of each safety rule, beside the similar histories that are correct. */
class SafetyRulesTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @Test
  void acceptsCorrectHistory() throws IOException {
    history
        .startTask(0, CALL, PARALLEL_CALL, SLEEP, CALL, SIGNAL, CALL)
        .sendStart(0, REGION_A, ReplyCode.OK)
        .sendCall(0, 0.2, 1)
        .sendCall(1, 0.2, 2)
        .readStatus(1.5, RUNNING, createStep(0, SUCCEEDED), createStep(1, PENDING))
        .sendCall(3, 5.1, 6)
        .sendWrite(WriteKind.SIGNAL, 4, 9, REGION_A, ReplyCode.CREATED)
        .sendCall(5, 9.2, 10)
        .readCompletedStatus(11);

    assertThat(createReport().failures()).isEmpty();
  }

  @Test
  void reportsLostStart() throws IOException {
    history.startTask(0, CALL).readFinalStatus(30, NOT_FOUND);

    assertViolations(Rule.START_KEPT, Rule.MONOTONIC_READ);
  }

  @Test
  void reportsExpiredTaskAsUnjudged() throws IOException {
    history.startTask(0, CALL).sendCall(0, 0.2, 1).readFinalStatus(30, NOT_FOUND);

    assertViolations();
    assertThat(createReport().failures())
        .contains("The final status of 1 tasks was not read in time");
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_REPLY", "COMMIT_UNKNOWN"})
  void reportsTaskAsUnjudgedAfterUnansweredDecisionAndRetention(ReplyCode code) throws IOException {
    sendDecision(code, CALL).readFinalStatus(30, NOT_FOUND);

    assertViolations();
    assertThat(createReport().failures())
        .contains("The final status of 1 tasks was not read in time");
  }

  @Test
  void reportsLossWithinRetentionOfUnansweredDecision() throws IOException {
    sendDecision(ReplyCode.NO_REPLY, CALL).readFinalStatus(24, NOT_FOUND);

    assertViolations(Rule.START_KEPT, Rule.CALL_KEPT, Rule.MONOTONIC_READ);
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_QUORUM", "OVERLOADED", "NOT_FOUND"})
  void reportsLossAfterRefusedDecision(ReplyCode code) throws IOException {
    sendDecision(code, CALL).readFinalStatus(30, NOT_FOUND);

    assertViolations(Rule.START_KEPT, Rule.CALL_KEPT, Rule.MONOTONIC_READ);
  }

  @ParameterizedTest
  @EnumSource(names = {"CALL", "PARALLEL_CALL", "SIGNAL"})
  void reportsLossOfTaskWithOpenStepAfterUnansweredDecision(StepKind nextKind) throws IOException {
    sendDecision(ReplyCode.NO_REPLY, CALL, nextKind).readFinalStatus(30, NOT_FOUND);

    assertViolations(Rule.START_KEPT, Rule.CALL_KEPT, Rule.MONOTONIC_READ);
  }

  @Test
  void reportsTaskCreatedTwice() throws IOException {
    history
        .startTask(0, CALL)
        .sendStart(0, REGION_A, ReplyCode.CREATED)
        .sendCall(0, 0.2, 1)
        .readCompletedStatus(2);

    assertViolations(Rule.STARTED_ONCE);
  }

  @Test
  void reportsLostSignal() throws IOException {
    history
        .startTask(0, SIGNAL, CALL)
        .sendWrite(WriteKind.SIGNAL, 0, 3, REGION_A, ReplyCode.CREATED)
        .readFinalStatus(30, RUNNING, createStep(0, PENDING));

    assertViolations(Rule.SIGNAL_KEPT, Rule.TASK_PROGRESSES);
  }

  @Test
  void reportsCallMissingFromFinalStatus() throws IOException {
    history.startTask(0, CALL).sendCall(0, 0.2, 1).readFinalStatus(2, RUNNING);

    assertViolations(Rule.CALL_KEPT);
  }

  @Test
  void reportsAppliedCallSavedAsNotApplied() throws IOException {
    history
        .startTask(0, CALL)
        .sendCall(0, 0.2, 1)
        .readFinalStatus(2, COMPLETED, createStep(0, NOT_APPLIED));

    assertViolations(Rule.CORRECT_OUTCOME);
  }

  @Test
  void reportsSuccessOfUnsentCall() throws IOException {
    history.startTask(0, CALL).readCompletedStatus(2);

    assertViolations(Rule.CORRECT_OUTCOME, Rule.CORRECT_BODY);
  }

  @Test
  void reportsBodyOfAnotherCall() throws IOException {
    var step = new StepStatus(0, SUCCEEDED, 200, createStep(0, SUCCEEDED).keyHash(), 12345);
    history.startTask(0, CALL).sendCall(0, 0.2, 1).readFinalStatus(2, COMPLETED, step);

    assertViolations(Rule.CORRECT_BODY);
  }

  @Test
  void reportsCallBeforeOutcomeOfPredecessor() throws IOException {
    history.startTask(0, CALL, CALL).sendCall(0, 0.2, 1).sendCall(1, 0.9, 2).readCompletedStatus(3);

    assertViolations(Rule.STEP_ORDER);
  }

  @Test
  void reportsSecondApplication() throws IOException {
    history.startTask(0, CALL).sendCall(0, 0.2, 1).sendCall(0, 2, 3).readCompletedStatus(4);

    assertViolations(Rule.APPLIED_ONCE);
    assertThat(createReport().figures()).isNull();
    assertThat(createReport().formatText())
        .contains("trip-0: provider=airline applied call-0 2 times");
  }

  @Test
  void reportsFiguresAndOnlyApplicableRulesOfAnotherSystem() throws IOException {
    history.startTask(0, CALL).sendCall(0, 0.2, 1).sendCall(0, 2, 3).readCompletedStatus(4);
    history.startTask(0, CALL, CALL).sendCall(0, 0.2, 1).sendCall(1, 0.9, 2).readCompletedStatus(3);

    Report report =
        Report.createWithFigures(
            history.writeRun(directory, Expectations.NONE),
            List.of(new Recording(directory, 0)),
            Set.of(Rule.APPLIED_ONCE));

    assertThat(report.failures()).singleElement().asString().startsWith("P2: 1 violations");
    assertThat(report.rules())
        .extracting(Report.RuleResult::rule)
        .containsExactly(Rule.APPLIED_ONCE);
    assertThat(report.figures()).isNotNull();
  }

  @Test
  void acceptsDeduplicatedResend() throws IOException {
    history
        .startTask(0, CALL)
        .sendCall(0, 0.2, 1)
        .sendCall(0, 2, 2, Disposition.DEDUPLICATED, Ending.OUTCOME_SENT)
        .readCompletedStatus(4);

    assertViolations();
  }

  @Test
  void reportsResendUnderNewKey() throws IOException {
    history.startTask(0, CALL).sendCall(0, 0.2, 1).readCompletedStatus(4);
    history.addEvent(
        new CallArrived(0, 0, toNanos(2), REGION_A, 1, 777, 0, Disposition.APPLIED, 200, 1, 0));

    assertViolations(Rule.APPLIED_ONCE, Rule.IDENTICAL_RESEND);
  }

  @Test
  void reportsCallWithSupersededEpoch() throws IOException {
    sendStaleCall().setOwner(REGION_B, 2).readCompletedStatus(9);

    assertViolations(Rule.CURRENT_EPOCH);
  }

  @Test
  void countsOneStaleAttemptOfPausedServer() throws IOException {
    history.addFault(FaultImpact.SERVER_PAUSE, "a", 0.15, 5);
    sendStaleCall().setOwner(REGION_B, 2).readCompletedStatus(9);

    assertViolations();
    assertThat(createReport().counts()).containsEntry(Counter.DELAYED_STALE_CALLS, 1);
  }

  @Test
  void reportsSecondStaleAttemptOfPausedServer() throws IOException {
    history.addFault(FaultImpact.SERVER_PAUSE, "a", 0.15, 5);
    sendStaleCall()
        .sendCall(0, 5.2, 6, Disposition.DEDUPLICATED, Ending.OUTCOME_SENT)
        .setOwner(REGION_B, 2)
        .readCompletedStatus(9);

    assertViolations(Rule.CURRENT_EPOCH);
  }

  @Test
  void countsStaleCallDuringProviderStallAsInconclusive() throws IOException {
    history.addEvent(new HarnessLagged(toNanos(5), Component.PROVIDERS, 3 * Times.SECOND));
    sendStaleCall().setOwner(REGION_B, 2).readCompletedStatus(9);

    assertViolations();
    assertThat(createReport().counts()).containsEntry(Counter.INCONCLUSIVE_STALE_CALLS, 1);
  }

  @Test
  void reportsCompletedStepThatBecomesPending() throws IOException {
    readCompletedStep().readStatus(3, RUNNING, createStep(0, PENDING)).readCompletedStatus(4);

    assertViolations(Rule.MONOTONIC_READ);
  }

  @Test
  void acceptsOlderStateInConcurrentRead() throws IOException {
    readCompletedStep().readStatus(2.05, RUNNING, createStep(0, PENDING)).readCompletedStatus(4);

    assertViolations();
  }

  @Test
  void reportsDecreasingEpoch() throws IOException {
    readCompletedStep()
        .setOwner(REGION_B, 2)
        .readStatus(3, RUNNING, createStep(0, SUCCEEDED))
        .setOwner(REGION_A, 1)
        .readCompletedStatus(4);

    assertViolations(Rule.MONOTONIC_READ);
  }

  @Test
  void reportsChangedResult() throws IOException {
    readCompletedStep().readStatus(3, RUNNING, createStep(0, DECLINED)).readCompletedStatus(4);

    assertViolations(Rule.STABLE_RESULT);
  }

  @Test
  void reportsStartAcknowledgedByIsolatedRegion() throws IOException {
    history.addFault(FaultImpact.ISOLATION, "b", 1, 10);
    history.startTask(2, CALL).sendCall(0, 2.2, 3).readCompletedStatus(4);

    assertViolations(Rule.MINORITY_REFUSES_WRITE);
  }

  @Test
  void reportsCallAdmittedByIsolatedRegion() throws IOException {
    history.addFault(FaultImpact.ISOLATION, "a", 0.5, 10);
    history
        .startTask(0, CALL, CALL)
        .sendCall(0, 0.2, 0.6)
        .sendCall(1, 0.7, 2)
        .readCompletedStatus(12);

    assertViolations(Rule.MINORITY_ADMITS_NO_CALL);
  }

  @Test
  void acceptsCallAdmittedBeforeIsolation() throws IOException {
    history.addFault(FaultImpact.ISOLATION, "a", 0.19, 10);
    history
        .startTask(0, CALL, CALL)
        .sendCall(0, 0.2, 1)
        .setOwner(REGION_B, 2)
        .queryOutcome(0, 2)
        .sendCall(1, 2.1, 3)
        .readCompletedStatus(4);

    assertViolations();
    assertThat(createReport().counts()).containsEntry(Counter.MINORITY_WITHHELD_CALLS, 1);
  }

  @Test
  void reportsRefusedStartThatWasSaved() throws IOException {
    history
        .planTask(0, DEDUPLICATING_PROVIDER, CALL)
        .sendStart(0, REGION_A, ReplyCode.NO_QUORUM)
        .sendCall(0, 0.5, 1)
        .readCompletedStatus(4);

    assertViolations(Rule.REFUSAL_IS_FINAL);
  }

  private HistoryBuilder.Task sendStaleCall() {
    return history
        .startTask(0, CALL)
        .setOwner(REGION_B, 2)
        .readStatus(3, RUNNING, createStep(0, PENDING))
        .setOwner(REGION_A, 1)
        .sendCall(0, 5.1, 6);
  }

  private HistoryBuilder.Task readCompletedStep() {
    return history
        .startTask(0, CALL)
        .sendCall(0, 0.2, 1)
        .readStatus(2, RUNNING, createStep(0, SUCCEEDED));
  }

  /** Loses the reply to the first call, whose outcome an operator sends at 5 s. */
  private HistoryBuilder.Task sendDecision(ReplyCode code, StepKind... kinds) {
    return history
        .planTask(0, HistoryBuilder.NON_DEDUPLICATING_PROVIDER, kinds)
        .sendStart(0, REGION_B, ReplyCode.CREATED)
        .sendCall(0, 0.2, 1, Disposition.APPLIED, Ending.REPLY_LOST)
        .listEffect(0, 2)
        .sendWrite(WriteKind.OPERATOR_DECISION, 0, 5, REGION_B, code);
  }

  private Report createReport() throws IOException {
    return history.createReport(directory, Expectations.NONE);
  }

  private void assertViolations(Rule... expectedRules) throws IOException {
    assertThat(history.findViolatedRules(directory)).containsExactlyInAnyOrder(expectedRules);
  }
}
