package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_UNSPECIFIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static java.util.Objects.requireNonNull;

import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectIdentity;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ReportStatusQuery;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskProgress;
import org.jspecify.annotations.Nullable;

/** Applies outcomes that do not come from an open attempt. The first final outcome stands. */
final class OutcomeApplier {

  private static final String LATE_ACCEPTED = "late_accepted";

  private final ShardState state;
  private final StepTransitions steps;

  OutcomeApplier(ShardState state, StepTransitions steps) {
    this.state = state;
    this.steps = steps;
  }

  CommandResult applyStatusReport(ReportStatusQuery report) {
    OpenStep step = state.getTasks().findOpenStep(report.getStep());
    if (step == null) {
      checkForConflict(
          findSavedOutcome(report.getStep(), report.getEffect()),
          report.getResult().getOutcome(),
          EffectConflicted.newBuilder().setResponse(report.getResult().getResponse()));
    }
    if (step == null || step.getRecord().getAttemptCount() != report.getAttempt()) {
      return CommandResults.STALE;
    }
    steps.completeStep(step, report.getResult());
    return CommandResults.OK;
  }

  CommandResult applyResolution(ResolveEffect command) {
    StepId stepId = command.getStep();
    Task task = findTask(stepId);
    if (task == null) {
      return CommandResults.buildRejection(
          RESULT_CODE_EFFECT_NOT_FOUND,
          "The task with id=%s has no effect at step_index=%d.",
          stepId.getTaskId(),
          stepId.getStepIndex());
    }
    if (command.getAcknowledgeConflict()) {
      return acknowledgeConflict(task, command);
    }
    OpenStep step = task.findOpenStep(stepId.getStepIndex());
    if (step == null) {
      return compareWithSavedOutcome(command);
    }
    ProviderResponse response = command.getResult().getResponse();
    if (!steps.canSaveBody(step, response) && !state.isApplyingFormat3()) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "A body of %d bytes would exceed the history's limit of %d bytes. Omit the body.",
          response.getBody().size(),
          Limits.MAX_HISTORY_BYTES);
    }
    steps.completeStep(
        step,
        StepCompleted.newBuilder()
            .setResult(command.getResult())
            .setAttribution(command.getAttribution()),
        state.getTimeMillis());
    return CommandResults.OK;
  }

  /** Applies a gateway's report for a step that has completed. */
  void applyLateReport(ReportAttempt report) {
    EffectSummary saved = findSavedOutcome(report.getStep(), report.getEffect());
    if (saved == null) {
      return;
    }
    AttemptStatus status = report.getResult().getStatus();
    var event = EffectConflicted.newBuilder().setResponse(report.getResult().getResponse());
    if (status == ATTEMPT_STATUS_SUCCEEDED) {
      checkForConflict(saved, OUTCOME_SUCCEEDED, event);
    } else if (OpenStep.isFinalDecline(report, saved.getUncertainAttemptsList())) {
      checkForConflict(saved, OUTCOME_DECLINED, event);
    } else if (status == ATTEMPT_STATUS_ACCEPTED
        // An acceptance can end in either other outcome, so it contradicts only this one.
        && saved.getSavedOutcome() == OUTCOME_NOT_APPLIED
        && saved.getReason().isEmpty()
        && !state.isApplyingFormat3()) {
      recordConflict(saved, LATE_ACCEPTED, event);
    }
  }

  /**
   * Lists a completed effect as conflicted, once, if exactly one of the two outcomes is a success.
   * A success is listed even after a late acceptance, which did not show that the effect applied.
   */
  private void checkForConflict(
      @Nullable EffectSummary saved, Outcome lateOutcome, EffectConflicted.Builder event) {
    boolean isLateSuccess = lateOutcome == OUTCOME_SUCCEEDED;
    if (saved != null
        && isLateSuccess != (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)
        && (saved.getReason().isEmpty() || saved.getReason().equals(LATE_ACCEPTED))) {
      recordConflict(saved, isLateSuccess ? "late_success" : "late_decline", event);
    }
  }

  private void recordConflict(EffectSummary saved, String reason, EffectConflicted.Builder event) {
    EffectSummary conflict =
        saved.toBuilder()
            .setReason(reason)
            .setListedAtMillis(state.getCalendarMillis())
            .setLastStatusCode(event.getResponse().getStatusCode())
            .build();
    StepId stepId = saved.getStep();
    Task task = requireNonNull(state.getTasks().findTask(stepId.getTaskId()));
    state.getAttachments().putValue(task, encodeSavedOutcomeKey(stepId), conflict.toByteArray());
    appendConflictEvent(
        task,
        event.setStepIndex(stepId.getStepIndex()),
        state.getConflicts().putConflict(conflict) ? 1 : 0);
  }

  private CommandResult compareWithSavedOutcome(ResolveEffect command) {
    EffectSummary saved = findSavedOutcome(command.getStep(), command.getEffect());
    Outcome savedOutcome = saved == null ? OUTCOME_SUCCEEDED : saved.getSavedOutcome();
    StepResult result = command.getResult();
    if (result.getOutcome() == savedOutcome) {
      return CommandResults.DUPLICATE;
    }
    // "Not applied" only says that no record was found, which a success supersedes.
    if (result.getOutcome() != OUTCOME_NOT_APPLIED) {
      checkForConflict(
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

  private CommandResult acknowledgeConflict(Task task, ResolveEffect command) {
    if (!state.getConflicts().removeConflict(command.getStep())) {
      return CommandResults.DUPLICATE;
    }
    appendConflictEvent(
        task,
        EffectConflicted.newBuilder()
            .setStepIndex(command.getStep().getStepIndex())
            .setAttribution(command.getAttribution())
            .setAcknowledged(true),
        -1);
    return CommandResults.OK;
  }

  private void appendConflictEvent(Task task, EffectConflicted.Builder event, int countChange) {
    TaskProgress.Builder progress = state.getTasks().editProgress(task);
    progress.setConflictCount(progress.getConflictCount() + countChange);
    state.appendEvent(task, HistoryEvent.newBuilder().setEffectConflicted(event));
  }

  /**
   * Returns the outcome of a step that is not open. The provider's own success and an effect that
   * was never open have no record, so the result for them is null unless {@code effect} has a key
   * and the task is retained.
   */
  private @Nullable EffectSummary findSavedOutcome(StepId stepId, EffectIdentity effect) {
    byte[] value = state.getTransaction().getIndexValue(encodeSavedOutcomeKey(stepId));
    if (value != null) {
      return StoredValues.parseValue(EffectSummary.parser(), value);
    }
    return effect.getEffectKey().isEmpty() || findTask(stepId) == null
        ? null
        : buildSummary(stepId, effect);
  }

  /** Returns null unless the task is retained and has scheduled the step. */
  private @Nullable Task findTask(StepId stepId) {
    Task task = state.getTasks().findTask(stepId.getTaskId());
    return task != null
            && task.getInstance() == stepId.getInstance()
            && stepId.getStepIndex() < task.getProgress().getStepCount()
        ? task
        : null;
  }

  private static EffectSummary buildSummary(StepId stepId, EffectIdentity effect) {
    return EffectSummary.newBuilder()
        .setStep(stepId)
        .setStepName(effect.getStepName())
        .setProvider(effect.getProvider())
        .setEffectKey(effect.getEffectKey())
        .setAttemptCount(effect.getAttemptCount())
        .setSavedOutcome(
            effect.getSavedOutcome() == OUTCOME_UNSPECIFIED
                ? OUTCOME_SUCCEEDED
                : effect.getSavedOutcome())
        .build();
  }

  private static byte[] encodeSavedOutcomeKey(StepId stepId) {
    return StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex());
  }
}
