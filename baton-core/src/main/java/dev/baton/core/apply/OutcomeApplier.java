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

<<<<<<< HEAD
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
||||||| 866e7f8
import dev.baton.core.port.Keyspace;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectConflicted;
<<<<<<< HEAD
import dev.baton.protocol.EffectDescription;
||||||| 866e7f8
=======
import dev.baton.protocol.EffectIdentity;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
import java.util.List;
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

  CommandResult applyResolution(ResolveEffect command, long requestId) {
    StepId stepId = command.getStep();
<<<<<<< HEAD
    if (command.getAcknowledgeConflict() && !recordAcknowledgementId(stepId, requestId)) {
      return CommandResults.DUPLICATE;
    }
    if (command.getAcknowledgeConflict() && acknowledgeConflict(command)) {
      return CommandResults.OK;
    }
    Task task = findTask(stepId);
    if (task == null || stepId.getStepIndex() >= task.getProgress().getStepCount()) {
||||||| 866e7f8
    Task task = state.getTasks().findTask(stepId.getTaskId());
    if (task == null
        || task.getInstance() != stepId.getInstance()
        || stepId.getStepIndex() >= task.getProgress().getStepCount()) {
=======
    Task task = findTask(stepId);
    if (task == null) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD
    if (!state.isFormat3()
        && !task.getHeader().getIgnoresReplies()
        && !steps.canSaveReply(task, command.getResult().getResponse())) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "The task's history would exceed the limit of %d bytes. Omit the body.",
          Limits.MAX_HISTORY_BYTES_WITH_REPLIES);
||||||| 866e7f8
=======
    ProviderResponse response = command.getResult().getResponse();
    if (!steps.canSaveBody(step, response) && !state.isApplyingFormat3()) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "A body of %d bytes would exceed the history's limit of %d bytes. Omit the body.",
          response.getBody().size(),
          Limits.MAX_HISTORY_BYTES);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD
    EffectSummary saved = findSavedOutcome(report.getStep());
    if (saved == null) {
      return;
    }
||||||| 866e7f8
    EffectSummary saved = findSavedOutcome(report.getStep());
=======
    EffectSummary saved = findSavedOutcome(report.getStep(), report.getEffect());
    if (saved == null) {
      return;
    }
    AttemptStatus status = report.getResult().getStatus();
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    var event = EffectConflicted.newBuilder().setResponse(report.getResult().getResponse());
<<<<<<< HEAD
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
    } else if (OpenStep.isFinalDecline(report, saved.getUncertainAttemptsList())) {
      recordConflict(saved, OUTCOME_DECLINED, event);
||||||| 866e7f8
    if (report.getResult().getStatus() == ATTEMPT_STATUS_SUCCEEDED) {
      recordConflict(saved, OUTCOME_SUCCEEDED, event);
    } else if (saved != null && OpenStep.isFinalDecline(report, saved.getUncertainAttemptsList())) {
      recordConflict(saved, OUTCOME_DECLINED, event);
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
  }

<<<<<<< HEAD
  private EffectSummary recordLateAttempt(EffectSummary saved, ReportAttempt report) {
    EffectSummary updated = LateReports.removeSettledAttempt(saved, report);
    state
        .getTransaction()
        .putValue(Keyspace.INDEX, encodeOutcomeKey(report.getStep()), updated.toByteArray());
    return updated;
  }

  /** Lists a completed effect as conflicted if exactly one of the two outcomes is a success. */
  private void recordConflict(
||||||| 866e7f8
  /**
   * Lists a completed effect as conflicted, once, if exactly one of the two outcomes is a success.
   */
  private void recordConflict(
=======
  /**
   * Lists a completed effect as conflicted, once, if exactly one of the two outcomes is a success.
   * A success is listed even after a late acceptance, which did not show that the effect applied.
   */
  private void checkForConflict(
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      @Nullable EffectSummary saved, Outcome lateOutcome, EffectConflicted.Builder event) {
    boolean isLateSuccess = lateOutcome == OUTCOME_SUCCEEDED;
<<<<<<< HEAD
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
||||||| 866e7f8
    if (saved == null
        || isLateSuccess == (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)
        || !saved.getReason().isEmpty()) {
      return;
=======
    if (saved != null
        && isLateSuccess != (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)
        && (saved.getReason().isEmpty() || saved.getReason().equals(LATE_ACCEPTED))) {
      recordConflict(saved, isLateSuccess ? "late_success" : "late_decline", event);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD
    StateTransaction transaction = state.getTransaction();
    boolean isListed = transaction.getIndexValue(encodeConflictKey(stepId)) != null;
    transaction.putValue(Keyspace.INDEX, encodeConflictKey(stepId), conflict);
    byte[] outcomeKey = encodeOutcomeKey(stepId);
    Task task = findTask(stepId);
    if (task == null) {
      transaction.deleteValue(Keyspace.INDEX, outcomeKey);
    } else {
      transaction.putValue(Keyspace.INDEX, outcomeKey, conflict);
      if (!state.isFormat3()) {
        event.setResponse(steps.fitToHistory(task, event.getResponse()));
      }
      appendConflictEvent(task, event.setStepIndex(stepId.getStepIndex()), isListed ? 0 : 1);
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
||||||| 866e7f8
    StateTransaction transaction = state.getTransaction();
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex()),
        conflict);
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeConflictKey(stepId.getInstance(), stepId.getStepIndex()),
        conflict);
    appendConflictEvent(
        requireNonNull(state.getTasks().findTask(stepId.getTaskId())),
        event.setStepIndex(stepId.getStepIndex()));
=======
    Task task = requireNonNull(state.getTasks().findTask(stepId.getTaskId()));
    state.getAttachments().putValue(task, encodeSavedOutcomeKey(stepId), conflict.toByteArray());
    appendConflictEvent(
        task,
        event.setStepIndex(stepId.getStepIndex()),
        state.getConflicts().putConflict(conflict) ? 1 : 0);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  private CommandResult compareWithSavedOutcome(ResolveEffect command) {
<<<<<<< HEAD
    EffectSummary saved = findSavedOutcome(command.getStep());
    if (saved == null && command.hasDescription() && !state.isFormat3()) {
      saved = describeUnindexedEffect(command);
    }
||||||| 866e7f8
    EffectSummary saved = findSavedOutcome(command.getStep());
=======
    EffectSummary saved = findSavedOutcome(command.getStep(), command.getEffect());
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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

<<<<<<< HEAD
  /** Returns false for a repeated request, which must not remove a conflict that is newer. */
  private boolean recordAcknowledgementId(StepId stepId, long requestId) {
    EffectSummary saved = state.isBeforeFormat5() ? null : findSavedOutcome(stepId);
    if (requestId == 0 || saved == null || saved.getReason().isEmpty()) {
      return true;
||||||| 866e7f8
  private CommandResult acknowledgeConflict(Task task, ResolveEffect command) {
    int stepIndex = command.getStep().getStepIndex();
    byte[] key = StateKeys.encodeConflictKey(task.getInstance(), stepIndex);
    if (state.getTransaction().getIndexValue(key) == null) {
      return CommandResults.DUPLICATE;
=======
  private CommandResult acknowledgeConflict(Task task, ResolveEffect command) {
    if (!state.getConflicts().removeConflict(command.getStep())) {
      return CommandResults.DUPLICATE;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
<<<<<<< HEAD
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
||||||| 866e7f8
    state.getTransaction().deleteValue(Keyspace.INDEX, key);
    appendConflictEvent(
        task,
        EffectConflicted.newBuilder()
            .setStepIndex(stepIndex)
            .setAttribution(command.getAttribution())
            .setAcknowledged(true));
    return CommandResults.OK;
=======
    appendConflictEvent(
        task,
        EffectConflicted.newBuilder()
            .setStepIndex(command.getStep().getStepIndex())
            .setAttribution(command.getAttribution())
            .setAcknowledged(true),
        -1);
    return CommandResults.OK;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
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
              .setAcknowledged(true),
          -1);
    }
    return true;
  }

  /** Returns null if the step's task has expired. */
  private @Nullable Task findTask(StepId stepId) {
    Task task = state.getTasks().findTask(stepId.getTaskId());
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  private static byte[] encodeOutcomeKey(StepId stepId) {
    return StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex());
  }

  private static byte[] encodeConflictKey(StepId stepId) {
    return StateKeys.encodeConflictKey(stepId.getInstance(), stepId.getStepIndex());
  }

||||||| 866e7f8
  private void appendConflictEvent(Task task, EffectConflicted.Builder event) {
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  private void appendConflictEvent(Task task, EffectConflicted.Builder event, int countChange) {
    TaskProgress.Builder progress = state.getTasks().editProgress(task);
    progress.setConflictCount(progress.getConflictCount() + countChange);
    state.appendEvent(task, HistoryEvent.newBuilder().setEffectConflicted(event));
  }

<<<<<<< HEAD
  private @Nullable EffectSummary findSavedOutcome(StepId stepId) {
    byte[] value = state.getTransaction().getIndexValue(encodeOutcomeKey(stepId));
    return value == null ? null : StoredValues.parseValue(EffectSummary.parser(), value);
||||||| 866e7f8
  private @Nullable EffectSummary findSavedOutcome(StepId stepId) {
    byte[] value =
        state
            .getTransaction()
            .getIndexValue(
                StateKeys.encodeSavedOutcomeKey(stepId.getInstance(), stepId.getStepIndex()));
    return value == null ? null : StoredValues.parseValue(EffectSummary.parser(), value);
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
