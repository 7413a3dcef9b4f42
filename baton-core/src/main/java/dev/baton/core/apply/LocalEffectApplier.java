package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;

import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReportStatusQuery;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;

/**
 * Applies what workers report about the effects that they run themselves. Such an effect may have
 * applied from its scheduling on, so only its worker or an operator completes it.
 */
record LocalEffectApplier(
    ShardState state,
    ApplyObserver observer,
    StepTransitions steps,
    OutcomeApplier outcomes,
    DataLossApplier losses) {
  /** For how long an attempt is assumed to run without a report: the default code timeout. */
  private static final long MAX_ATTEMPT_MILLIS = 60_000;

  /**
   * Opens the step of {@code record}, and permits its first attempt unless a data loss holds it.
   * Only a held step is opened with {@code isInterrupted}.
   */
  void openEffect(
      Task task, StepDefinition definition, OpenStepRecord.Builder record, boolean isInterrupted) {
    record
        .setLocal(true)
        .setCompensable(definition.getCompensable())
        .setProvider(StepRules.LOCAL_PROVIDER);
    boolean isHeld = losses.addLostAttempt(task, record);
    if (!isHeld) {
      openAttempt(record);
    }
    OpenStep step = state.getSteps().createStep(task, record.build());
    if (isInterrupted) {
      steps.interruptStep(step, INTERRUPTION_TASK_STOPPING);
    } else if (isHeld) {
      steps.updateCall(step, record);
    }
    observer.onLocalPermit(step, !isHeld);
  }

  /** Returns false if the worker's execution has diverged from the journal. */
  boolean applyReport(Task task, LocalReport report) {
    OpenStep step = task.findOpenStep(report.getStepIndex());
    if (step == null) {
      if (report.hasResult()) {
        compareWithSavedOutcome(task, report);
      }
      return !report.hasResult();
    }
    OpenStepRecord.Builder record = step.getRecord().toBuilder();
    if (!record.getLocal()
        || (report.hasRequestedAttempt()
            && report.getRequestedAttempt() != record.getAttemptCount() + 1)) {
      return false;
    }
    if (report.hasResult()) {
      steps.completeStep(step, report.getResult());
      return true;
    }
    if (record.getReason().isEmpty()) {
      record.setReason(report.getUnresolvedReason());
    }
    if (report.getUnresolvedReason().equals(StepRules.ATTEMPT_FAILED_REASON)) {
      record.clearUnreportedUntilMillis();
    }
    boolean isGranted =
        report.hasRequestedAttempt()
            && !DataLosses.hasLostAttempt(step)
            && allowsAnotherAttempt(task, record);
    if (isGranted) {
      openAttempt(record);
    }
    steps.updateCall(step, record);
    if (report.hasRequestedAttempt()) {
      observer.onLocalPermit(step, isGranted);
    }
    return true;
  }

  /** No report clears a single attempt, so the first uncertain one stands for all later ones. */
  private void openAttempt(OpenStepRecord.Builder record) {
    record
        .setAttemptCount(record.getAttemptCount() + 1)
        .setUnreportedUntilMillis(state.getTimeMillis() + MAX_ATTEMPT_MILLIS);
    if (record.getUncertainAttemptsCount() == 0) {
      record.addUncertainAttempts(AttemptId.newBuilder().setAttempt(record.getAttemptCount()));
    }
  }

  /** A stopping task repeats only a step that it can then reverse, or that outlasts the stop. */
  private static boolean allowsAnotherAttempt(Task task, OpenStepRecord.Builder record) {
    return !task.isStopping()
        || record.getCompensable()
        || record.getCompensation()
        || record.getUninterruptible();
  }

  /** An operator has resolved the step while its attempt was running. */
  private void compareWithSavedOutcome(Task task, LocalReport report) {
    StepResult result = report.getResult();
    var unused =
        outcomes.applyStatusReport(
            ReportStatusQuery.newBuilder()
                .setStep(task.buildStepId(report.getStepIndex()))
                .setResult(
                    StepResult.newBuilder()
                        .setOutcome(result.getOutcome())
                        .setResponse(ProviderResponse.newBuilder().setBody(result.getValue())))
                .build());
  }
}
