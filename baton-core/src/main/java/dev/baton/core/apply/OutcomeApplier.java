package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Keyspace;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StateTransaction;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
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
    Task task = state.getTasks().findTask(stepId.getTaskId());
    if (task == null
        || task.getInstance() != stepId.getInstance()
        || stepId.getStepIndex() >= task.getProgress().getStepCount()) {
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
    if (report.getResult().getStatus() == ATTEMPT_STATUS_SUCCEEDED) {
      recordConflict(saved, OUTCOME_SUCCEEDED, event);
    } else if (saved != null && OpenStep.isFinalDecline(report, saved.getUncertainAttemptsList())) {
      recordConflict(saved, OUTCOME_DECLINED, event);
    }
  }

  /**
   * Lists a completed effect as conflicted, once, if exactly one of the two outcomes is a success.
   */
  private void recordConflict(
      @Nullable EffectSummary saved, Outcome lateOutcome, EffectConflicted.Builder event) {
    boolean isLateSuccess = lateOutcome == OUTCOME_SUCCEEDED;
    if (saved == null
        || isLateSuccess == (saved.getSavedOutcome() == OUTCOME_SUCCEEDED)
        || !saved.getReason().isEmpty()) {
      return;
    }
    byte[] conflict =
        saved.toBuilder()
            .setReason(isLateSuccess ? "late_success" : "late_decline")
            .setListedAtMillis(state.getTimeMillis())
            .setLastStatusCode(event.getResponse().getStatusCode())
            .build()
            .toByteArray();
    StepId stepId = saved.getStep();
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
  }

  private CommandResult compareWithSavedOutcome(ResolveEffect command) {
    EffectSummary saved = findSavedOutcome(command.getStep());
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

  private CommandResult acknowledgeConflict(Task task, ResolveEffect command) {
    int stepIndex = command.getStep().getStepIndex();
    byte[] key = StateKeys.encodeConflictKey(task.getInstance(), stepIndex);
    if (state.getTransaction().getIndexValue(key) == null) {
      return CommandResults.DUPLICATE;
    }
    state.getTransaction().deleteValue(Keyspace.INDEX, key);
    appendConflictEvent(
        task,
        EffectConflicted.newBuilder()
            .setStepIndex(stepIndex)
            .setAttribution(command.getAttribution())
            .setAcknowledged(true));
    return CommandResults.OK;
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
