package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Interruption.INTERRUPTION_STEP_TIMEOUT;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.FireTimer;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Interruption;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskProgress;

/** The changes of a step that several commands can cause: progress, interruption and completion. */
public final class StepTransitions {
  /** The result of a sleep that was not interrupted. */
  public static final StepResult SLEEP_RESULT =
      StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build();

  private final ShardState state;
  private final ApplyObserver observer;

  StepTransitions(ShardState state, ApplyObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  static StepResult buildValueResult(ByteString value) {
    return StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).setValue(value).build();
  }

  static StepResult buildInterruptedResult(Interruption interruption) {
    return StepResult.newBuilder()
        .setOutcome(OUTCOME_NOT_APPLIED)
        .setInterruption(interruption)
        .build();
  }

  CommandResult applyTimer(FireTimer command) {
    OpenStep step = state.getTasks().findOpenStep(command.getStep());
    if (step == null || step.getTimerMillis() > state.getTimeMillis()) {
      if (command.getSpeculative()) {
        invalidateExecution(command.getStep());
      }
      return CommandResults.STALE;
    }
    OpenStepRecord record = step.getRecord();
    if (record.getKind() == STEP_KIND_SLEEP) {
      completeStep(step, SLEEP_RESULT);
    } else if (record.hasDueAtMillis() && record.getDueAtMillis() <= state.getTimeMillis()) {
      interruptStep(step, INTERRUPTION_STEP_TIMEOUT);
    } else {
      updateCall(step, record.toBuilder());
    }
    return CommandResults.OK;
  }

  /** Completes the step as not applied, at once or when no attempt is uncertain any more. */
  void interruptStep(OpenStep step, Interruption interruption) {
    if (step.getRecord().getInterruption() == INTERRUPTION_NONE) {
      updateCall(
          step, step.getRecord().toBuilder().setInterruption(interruption).clearDueAtMillis());
    }
  }

  /** Saves {@code record} with the step state that follows from it. */
  void updateCall(OpenStep step, OpenStepRecord.Builder record) {
    if (record.getHasProvisionalDecline() && record.getUncertainAttemptsCount() == 0) {
      byte[] decline =
          state.getTransaction().getIndexValue(StateKeys.encodeProvisionalDeclineKey(step));
      completeStep(step, StoredValues.parseValue(StepResult.parser(), requireNonNull(decline)));
      return;
    }
    if (record.getInterruption() != INTERRUPTION_NONE && record.getUncertainAttemptsCount() == 0) {
      completeStep(step, buildInterruptedResult(record.getInterruption()));
      return;
    }
    OpenStepRecord previous = step.getRecord();
    record.setState(computeCallState(step, record));
    if (record.getState() == STEP_STATE_UNRESOLVED
        && previous.getState() != STEP_STATE_UNRESOLVED) {
      record.setListedAtMillis(state.getTimeMillis());
      if (record.getReason().isEmpty()) {
        record.setReason(
            state.isProviderPaused(record.getProvider())
                ? "provider_paused"
                : "provider_unavailable");
      }
    }
    state.getSteps().updateStep(step, record.build());
    recordProgress(step, previous);
    if (!step.hasOpenPermit()) {
      observer.onCallWaiting(step);
    }
  }

  void completeStep(OpenStep step, StepResult result) {
    completeStep(step, StepCompleted.newBuilder().setResult(result), state.getTimeMillis());
  }

  /**
   * Returns the saved result, which lacks the reply's body if that exceeds the history's size
   * limit.
   */
  StepResult completeStep(OpenStep step, StepCompleted.Builder completion, long receivedAtMillis) {
    Task task = step.getTask();
    OpenStepRecord record = step.getRecord();
    int bodyBytes = completion.getResult().getResponse().getBody().size();
    if (bodyBytes > 0 && !task.hasHistoryCapacity(bodyBytes)) {
      completion.getResultBuilder().getResponseBuilder().clearBody().setBodyOmitted(true);
    }
    Outcome outcome = completion.getResult().getOutcome();
    if (record.getKind() == STEP_KIND_EFFECT
        && (outcome != OUTCOME_SUCCEEDED || completion.hasAttribution())) {
      // Apply never reads the history, so this record is what a late report is compared with.
      // Nothing can contradict the provider's own success.
      state
          .getTransaction()
          .putValue(
              Keyspace.INDEX,
              StateKeys.encodeSavedOutcomeKey(task.getInstance(), step.getIndex()),
              step.buildSummary().toBuilder()
                  .clearReason()
                  .setSavedOutcome(outcome)
                  .addAllUncertainAttempts(step.listUncertainAttempts())
                  .build()
                  .toByteArray());
    }
    state.getSteps().removeStep(step);
    if (step.isCall()) {
      observer.onCallClosed(step);
    }
    recordCompletion(
        task,
        record.getKind(),
        completion.setStepIndex(step.getIndex()).setAttemptCount(record.getAttemptCount()).build(),
        receivedAtMillis);
    return completion.getResult();
  }

  void recordCompletion(Task task, StepKind kind, StepCompleted completion, long receivedAtMillis) {
    TaskProgress.Builder progress = state.getTasks().editProgress(task);
    progress
        .setBlocked(false)
        .setLastResultAtMillis(Math.max(progress.getLastResultAtMillis(), receivedAtMillis));
    state.appendEvent(task, HistoryEvent.newBuilder().setStepCompleted(completion));
    observer.onStepCompleted(task, kind, completion);
  }

  void invalidateExecution(StepId stepId) {
    Task task = state.getTasks().findLiveTask(stepId);
    if (task != null) {
      invalidateExecution(task);
    }
  }

  /** Rejects every update of the task's current execution that is later in the log. */
  void invalidateExecution(Task task) {
    TaskProgress.Builder progress = state.getTasks().editProgress(task);
    progress.setGeneration(progress.getGeneration() + 1).setBlocked(false);
    observer.onExecutionInvalidated(task);
  }

  private StepState computeCallState(OpenStep step, OpenStepRecord.Builder record) {
    if (record.getKind() == STEP_KIND_QUERY || record.getState() == STEP_STATE_ACCEPTED) {
      return record.getState();
    }
    int openAttemptCount = record.getOpenPermitTerm() == 0 ? 0 : 1;
    boolean hasUnknownAttempt = record.getUncertainAttemptsCount() > openAttemptCount;
    boolean isOverdue = state.getTimeMillis() >= step.getListingDeadlineMillis();
    return hasUnknownAttempt || isOverdue ? STEP_STATE_UNRESOLVED : STEP_STATE_PENDING;
  }

  private void recordProgress(OpenStep step, OpenStepRecord previous) {
    OpenStepRecord record = step.getRecord();
    boolean hasNewDetail =
        !record.getReason().equals(previous.getReason())
            || record.getLastStatusCode() != previous.getLastStatusCode();
    if (record.getState() != previous.getState()
        || (hasNewDetail && step.getTask().hasHistoryCapacity(0))) {
      state.appendEvent(
          step.getTask(),
          HistoryEvent.newBuilder()
              .setEffectProgressed(
                  EffectProgressed.newBuilder()
                      .setStepIndex(step.getIndex())
                      .setState(record.getState())
                      .setAttempt(record.getAttemptCount())
                      .setReason(record.getReason())
                      .setStatusCode(record.getLastStatusCode())));
    }
  }
}
