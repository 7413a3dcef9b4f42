package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StateTransaction;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectDescription;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Outcome;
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

  CommandResult applyResolution(ResolveEffect command) {
    StepId stepId = command.getStep();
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
      return CommandResults.DUPLICATE;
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
    EffectSummary saved = findSavedOutcome(report.getStep());
    var event = EffectConflicted.newBuilder().setResponse(report.getResult().getResponse());
    if (indicatesSuccess(report.getResult())) {
      recordConflict(saved, OUTCOME_SUCCEEDED, event);
    } else if (report.getResult().getStatus() == ATTEMPT_STATUS_ACCEPTED) {
      // A webhook's success or decline can overtake the acceptance that announces it.
      if (saved != null && saved.getSavedOutcome() == OUTCOME_NOT_APPLIED && !state.isFormat3()) {
        listConflict(saved, "late_acceptance", event);
      }
    } else if (saved != null && OpenStep.isFinalDecline(report, saved.getUncertainAttemptsList())) {
      recordConflict(saved, OUTCOME_DECLINED, event);
    }
  }

  /**
   * A completed step's reply is not fetched again, so one that is unreadable counts by its code.
   */
  private boolean indicatesSuccess(AttemptResult result) {
    return result.getStatus() == ATTEMPT_STATUS_SUCCEEDED
        || (result.getStatus() == ATTEMPT_STATUS_UNKNOWN
            && result.getResponse().getStatusCode() / 100 == 2
            && !state.isFormat3());
  }

  /** Lists a completed effect as conflicted if exactly one of the two outcomes is a success. */
  private void recordConflict(
      @Nullable EffectSummary saved, Outcome lateOutcome, EffectConflicted.Builder event) {
    boolean isLateSuccess = lateOutcome == OUTCOME_SUCCEEDED;
    if (saved != null && isLateSuccess != (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)) {
      listConflict(saved, isLateSuccess ? "late_success" : "late_decline", event);
    }
  }

  /** An effect is listed only once. */
  private void listConflict(EffectSummary saved, String reason, EffectConflicted.Builder event) {
    if (!saved.getReason().isEmpty()) {
      return;
    }
    byte[] conflict =
        saved.toBuilder()
            .setReason(reason)
            .setListedAtMillis(state.getCalendarMillis())
            .setLastStatusCode(event.getResponse().getStatusCode())
            .build()
            .toByteArray();
    StepId stepId = saved.getStep();
    StateTransaction transaction = state.getTransaction();
    transaction.putValue(Keyspace.INDEX, encodeConflictKey(stepId), conflict);
    byte[] outcomeKey =
        StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex());
    Task task = findTask(stepId);
    if (task == null) {
      transaction.deleteValue(Keyspace.INDEX, outcomeKey);
    } else {
      transaction.putValue(Keyspace.INDEX, outcomeKey, conflict);
      if (!state.isFormat3()) {
        event.setResponse(steps.fitToHistory(task, event.getResponse()));
      }
      appendConflictEvent(task, event.setStepIndex(stepId.getStepIndex()));
    }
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

  /** Returns false if the effect is not listed. A conflict can be newer than its task's expiry. */
  private boolean acknowledgeConflict(ResolveEffect command) {
    byte[] key = encodeConflictKey(command.getStep());
    if (state.getTransaction().getIndexValue(key) == null) {
      return false;
    }
    state.getTransaction().deleteValue(Keyspace.INDEX, key);
    Task task = findTask(command.getStep());
    if (task != null) {
      appendConflictEvent(
          task,
          EffectConflicted.newBuilder()
              .setStepIndex(command.getStep().getStepIndex())
              .setAttribution(command.getAttribution())
              .setAcknowledged(true));
    }
    return true;
  }

  /** Returns null if the step's task has expired. */
  private @Nullable Task findTask(StepId stepId) {
    Task task = state.getTasks().findTask(stepId.getTaskId());
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  private static byte[] encodeConflictKey(StepId stepId) {
    return StateKeys.encodeConflictKey(stepId.getInstance(), stepId.getStepIndex());
  }

  private void appendConflictEvent(Task task, EffectConflicted.Builder event) {
    TaskProgress.Builder progress = state.getTasks().editProgress(task);
    progress.setConflictCount(progress.getConflictCount() + (event.getAcknowledged() ? -1 : 1));
    state.appendEvent(task, HistoryEvent.newBuilder().setEffectConflicted(event));
  }

  private @Nullable EffectSummary findSavedOutcome(StepId stepId) {
    byte[] value =
        state
            .getTransaction()
            .getIndexValue(
                StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex()));
    return value == null ? null : StoredValues.parseValue(EffectSummary.parser(), value);
  }
}
