package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectDescription;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ReportStatusQuery;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies outcomes that do not come from an open attempt. The first final outcome stands. */
final class OutcomeApplier {

  private final ShardState state;
  private final StepTransitions steps;

  OutcomeApplier(ShardState state, StepTransitions steps) {
    this.state = state;
    this.steps = steps;
  }

  CommandResult applyStatusReport(ReportStatusQuery report) {
    OpenStep step = state.getTasks().findOpenStep(report.getStep());
    if (step == null) {
      recordConflict(
          findSavedOutcome(report.getStep()),
          report.getResult().getOutcome(),
          EffectConflicted.newBuilder().setResponse(report.getResult().getResponse()));
    }
    if (step == null || step.getRecord().getAttemptCount() != report.getAttempt()) {
      return CommandResults.STALE;
    }
    steps.completeStep(step, report.getResult());
    return CommandResults.OK;
  }

  CommandResult applyResolution(ResolveEffect command, long requestId) {
    StepId stepId = command.getStep();
    if (command.getAcknowledgeConflict() && !recordAcknowledgementId(stepId, requestId)) {
      return CommandResults.DUPLICATE;
    }
    if (command.getAcknowledgeConflict() && acknowledgeConflict(command)) {
      return CommandResults.OK;
    }
    Task task = findTask(stepId);
    if (task == null || stepId.getStepIndex() >= task.getProgress().getStepCount()) {
      return CommandResults.buildRejection(
          RESULT_CODE_EFFECT_NOT_FOUND,
          "The task with id=%s has no effect at step_index=%d.",
          stepId.getTaskId(),
          stepId.getStepIndex());
    }
    if (command.getAcknowledgeConflict()) {
      EffectSummary saved = findSavedOutcome(stepId);
      return saved == null || saved.getReason().isEmpty()
          ? CommandResults.buildRejection(
              RESULT_CODE_OUTCOME_CONFLICT, "The effect has no conflict to acknowledge.")
          : CommandResults.DUPLICATE;
    }
    OpenStep step = task.findOpenStep(stepId.getStepIndex());
    if (step == null) {
      return compareWithSavedOutcome(command);
    }
    if (!state.isFormat3()
        && !task.getHeader().getIgnoresReplies()
        && !steps.canSaveReply(task, command.getResult().getResponse())) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "The task's history would exceed the limit of %d bytes. Omit the body.",
          Limits.MAX_HISTORY_BYTES_WITH_REPLIES);
    }
    if (command.getResult().getOutcome() == OUTCOME_NOT_APPLIED
        && step.mayHaveApplied()
        && !state.isBeforeFormat7()) {
      state
          .getTasks()
          .editProgress(task)
          .editMessage(progress -> progress.setDeclaredNotAppliedAtMillis(state.getTimeMillis()));
    }
    steps.completeStep(step, new Completion(command.getResult(), command.getAttribution()));
    return CommandResults.OK;
  }

  /** The leader has checked that no attempt can arrive any more. */
  CommandResult applyResend(ResendEffect command) {
    OpenStep step = state.getTasks().findOpenStep(command.getStep());
    if (step == null) {
      EffectSummary saved = findSavedOutcome(command.getStep());
      return saved != null
              && saved.hasResentAfterAttempt()
              && command.getAttempt() <= saved.getResentAfterAttempt()
          ? CommandResults.DUPLICATE
          : rejectResend("it has completed");
    }
    if (step.isRepeatedResend(command)) {
      return CommandResults.DUPLICATE;
    }
    String refusal = findResendRefusal(step, command);
    if (refusal != null) {
      return rejectResend(refusal);
    }
    steps.resendEffect(step, command.getAttribution());
    return CommandResults.OK;
  }

  private @Nullable String findResendRefusal(OpenStep step, ResendEffect command) {
    OpenStepRecord record = step.getRecord();
    if (command.hasAttempt() && command.getAttempt() != record.getAttemptCount()) {
      return "attempt="
          + command.getAttempt()
          + ", expected its latest attempt="
          + record.getAttemptCount();
    }
    if (record.getKind() != STEP_KIND_EFFECT || record.getState() == STEP_STATE_ACCEPTED) {
      return "it is not a provider call with an unknown attempt. Save its outcome instead";
    }
    if (!step.mayHaveApplied() || step.hasOpenPermit()) {
      return "Baton is still sending it";
    }
    if (record.getInterruption() != INTERRUPTION_NONE) {
      return "its timeout has passed or its task is stopping. Save outcome=not_applied instead";
    }
    return state.areTimeoutsHeld(step.getTask())
        ? "the disks are unconfirmed. Confirm them or accept the data loss first"
        : null;
  }

  private static CommandResult rejectResend(String refusal) {
    return CommandResults.buildRejection(
        RESULT_CODE_OUTCOME_CONFLICT, "Cannot resend the effect: %s.", refusal);
  }

  /** Applies a gateway's report for a step that has completed. */
  void applyLateReport(ReportAttempt report) {
    EffectSummary saved = findSavedOutcome(report.getStep());
    if (saved == null) {
      return;
    }
    var event = EffectConflicted.newBuilder().setResponse(report.getResult().getResponse());
    if (!state.isFormat3()) {
      EffectSummary updated = recordLateAttempt(saved, report);
      String reason = LateReports.findConflictReason(updated, report);
      if (reason != null) {
        // An attempt's first report is new evidence, even if an earlier conflict was acknowledged.
        boolean isFirstReport =
            updated.getUncertainAttemptsCount() < saved.getUncertainAttemptsCount();
        listConflict(updated, reason, isFirstReport, event);
      }
    } else if (report.getResult().getStatus() == ATTEMPT_STATUS_SUCCEEDED) {
      recordConflict(saved, OUTCOME_SUCCEEDED, event);
    } else if (OpenStep.isFinalDecline(
        report.getResult().getStatus(), report.getAttempt(), saved.getUncertainAttemptsList())) {
      recordConflict(saved, OUTCOME_DECLINED, event);
    }
  }

  private EffectSummary recordLateAttempt(EffectSummary saved, ReportAttempt report) {
    EffectSummary updated = LateReports.removeSettledAttempt(saved, report);
    state
        .getTransaction()
        .putValue(Keyspace.INDEX, encodeOutcomeKey(report.getStep()), updated.toByteArray());
    return updated;
  }

  /** Lists a completed effect as conflicted if exactly one of the two outcomes is a success. */
  private void recordConflict(
      @Nullable EffectSummary saved, Outcome lateOutcome, EffectConflicted.Builder event) {
    boolean isLateSuccess = lateOutcome == OUTCOME_SUCCEEDED;
    if (saved != null && isLateSuccess != (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)) {
      String reason = isLateSuccess ? LateReports.SUCCESS : LateReports.DECLINE;
      listConflict(saved, reason, /* isFirstReport= */ false, event);
    }
  }

  /** A success is new evidence after an acceptance, and an acceptance is none after a success. */
  private boolean isNewEvidence(String earlierReason, String reason, boolean isFirstReport) {
    if (earlierReason.isEmpty()) {
      return true;
    }
    if (state.isBeforeFormat5() || earlierReason.equals(reason)) {
      return isFirstReport;
    }
    return !reason.equals(LateReports.ACCEPTANCE);
  }

  /** Does nothing if an earlier conflict of {@code saved} has shown the same. */
  private void listConflict(
      EffectSummary saved, String reason, boolean isFirstReport, EffectConflicted.Builder event) {
    if (!isNewEvidence(saved.getReason(), reason, isFirstReport)) {
      return;
    }
    EffectSummary conflict =
        saved.toBuilder()
            .setReason(reason)
            .setListedAtMillis(state.getCalendarMillis())
            .setLastStatusCode(event.getResponse().getStatusCode())
            .build();
    StepId stepId = saved.getStep();
    boolean isNew = state.getConflicts().putConflict(conflict);
    byte[] outcomeKey = encodeOutcomeKey(stepId);
    Task task = findTask(stepId);
    if (task == null) {
      state.getTransaction().deleteValue(Keyspace.INDEX, outcomeKey);
    } else {
      state.getAttachments().putValue(task, outcomeKey, conflict.toByteArray());
      if (!state.isFormat3()) {
        event.setResponse(steps.fitToHistory(task, event.getResponse()));
      }
      event.setCompensable(isCompensable(task, saved, reason));
      appendConflictEvent(task, event.setStepIndex(stepId.getStepIndex()), isNew ? 1 : 0);
      if (event.getCompensable()) {
        replayWithLateSuccess(task);
      }
    }
  }

  /** A success that was listed before may have been compensated by hand. */
  private boolean isCompensable(Task task, EffectSummary saved, String reason) {
    return reason.equals(LateReports.SUCCESS)
        && !saved.getReason().equals(LateReports.SUCCESS)
        && saved.getSavedOutcome() == OUTCOME_NOT_APPLIED
        && saved.getIsResolvedExternally()
        && (!task.isFinished() || task.awaitsLateSuccess())
        && !state.isBeforeFormat7();
  }

  /** The owner reads the success from the history, and compensates it if the task compensates. */
  private void replayWithLateSuccess(Task task) {
    if (task.isFinished()) {
      state
          .getTasks()
          .editProgress(task)
          .editMessage(
              progress ->
                  progress
                      .setState(TASK_STATE_COMPENSATING)
                      .setCompensating(true)
                      .clearFinishedAtMillis());
      state.appendEvent(
          task,
          HistoryEvent.newBuilder()
              .setStateChanged(
                  StateChanged.newBuilder()
                      .setState(TASK_STATE_COMPENSATING)
                      .setReason("An effect that was saved as not_applied has succeeded.")));
    }
    steps.invalidateExecution(task);
  }

  /** Describes an effect that its provider's success completed, or that was never opened. */
  private static EffectSummary describeUnindexedEffect(ResolveEffect command) {
    EffectDescription description = command.getDescription();
    return EffectSummary.newBuilder()
        .setStep(command.getStep())
        .setStepName(description.getStepName())
        .setProvider(description.getProvider())
        .setEffectKey(description.getEffectKey())
        .setSavedOutcome(description.getIsNotApplied() ? OUTCOME_NOT_APPLIED : OUTCOME_SUCCEEDED)
        .setCursor(ByteString.copyFrom(encodeConflictKey(command.getStep())))
        .build();
  }

  private CommandResult compareWithSavedOutcome(ResolveEffect command) {
    EffectSummary saved = findSavedOutcome(command.getStep());
    if (saved == null && command.hasDescription() && !state.isFormat3()) {
      saved = describeUnindexedEffect(command);
    }
    Outcome savedOutcome = saved == null ? OUTCOME_SUCCEEDED : saved.getSavedOutcome();
    StepResult result = command.getResult();
    if (result.getOutcome() == savedOutcome) {
      return CommandResults.DUPLICATE;
    }
    // "Not applied" only says that no record was found, which a success supersedes.
    if (result.getOutcome() != OUTCOME_NOT_APPLIED) {
      recordConflict(
          saved,
          result.getOutcome(),
          EffectConflicted.newBuilder()
              .setResponse(result.getResponse())
              .setAttribution(command.getAttribution()));
    }
    return CommandResults.buildRejection(
        RESULT_CODE_OUTCOME_CONFLICT,
        "The effect has already completed with outcome=%s.",
        CommandResults.formatConstant(savedOutcome, "OUTCOME_"));
  }

  /** Returns false for a repeated request, which must not remove a conflict that is newer. */
  private boolean recordAcknowledgementId(StepId stepId, long requestId) {
    EffectSummary saved = state.isBeforeFormat5() ? null : findSavedOutcome(stepId);
    if (requestId == 0 || saved == null || saved.getReason().isEmpty()) {
      return true;
    }
    List<Long> earlierIds = saved.getAcknowledgementIdsList();
    if (earlierIds.contains(requestId)) {
      return false;
    }
    EffectSummary updated =
        saved.toBuilder()
            .clearAcknowledgementIds()
            .addAllAcknowledgementIds(RequestDeduplicator.prependId(requestId, earlierIds))
            .build();
    state
        .getTransaction()
        .putValue(Keyspace.INDEX, encodeOutcomeKey(stepId), updated.toByteArray());
    return true;
  }

  /** Returns false if the effect is not listed. A conflict can be newer than its task's expiry. */
  private boolean acknowledgeConflict(ResolveEffect command) {
    if (!state.getConflicts().removeConflict(command.getStep())) {
      return false;
    }
    Task task = findTask(command.getStep());
    if (task != null) {
      appendConflictEvent(
          task,
          EffectConflicted.newBuilder()
              .setStepIndex(command.getStep().getStepIndex())
              .setAttribution(command.getAttribution())
              .setAcknowledged(true),
          -1);
      if (task.isActive()
          && task.getProgress().buildMessage().getDeclaredNotAppliedAtMillis() != 0) {
        // The execution must not compensate a late success that the operator has dealt with.
        steps.invalidateExecution(task);
      }
    }
    return true;
  }

  /** Returns null if the step's task has expired. */
  private @Nullable Task findTask(StepId stepId) {
    Task task = state.getTasks().findTask(stepId.getTaskId());
    if (task != null
        && task.getInstance() > stepId.getInstance()
        && task.findPreviousRunId() != null) {
      task =
          state.getTasks().findTask(RunIds.formatRunId(stepId.getTaskId(), stepId.getInstance()));
    }
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  private static byte[] encodeOutcomeKey(StepId stepId) {
    return StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex());
  }

  private static byte[] encodeConflictKey(StepId stepId) {
    return StateKeys.encodeConflictKey(stepId.getInstance(), stepId.getStepIndex());
  }

  private void appendConflictEvent(Task task, EffectConflicted.Builder event, int countChange) {
    state
        .getTasks()
        .editProgress(task)
        .editMessage(
            progress -> progress.setConflictCount(progress.getConflictCount() + countChange));
    state.appendEvent(task, HistoryEvent.newBuilder().setEffectConflicted(event));
  }

  private @Nullable EffectSummary findSavedOutcome(StepId stepId) {
    byte[] value = state.getTransaction().getIndexValue(encodeOutcomeKey(stepId));
    return value == null ? null : StoredValues.parseValue(EffectSummary.parser(), value);
  }
}
