package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Interruption.INTERRUPTION_STEP_TIMEOUT;
import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;
import static java.util.Objects.requireNonNull;

import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ProgressEditor;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Interruption;
import dev.baton.protocol.Limits;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepState;
import dev.baton.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The changes of a step that several commands can cause: progress, interruption and completion. */
public final class StepTransitions {
  /** The result of a sleep that was not interrupted. */
  public static final StepResult SLEEP_RESULT =
      StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build();

  /** Most unknown outcomes are settled sooner, and those keep the order of the compensations. */
  static final long COMPENSATION_DEFERRAL_MILLIS = 10_000;

  private final ShardState state;
  private final ApplyObserver observer;

  StepTransitions(ShardState state, ApplyObserver observer) {
    this.state = state;
    this.observer = observer;
  }

  static StepResult buildInterruptedResult(Interruption interruption) {
    return StepResult.newBuilder()
        .setOutcome(OUTCOME_NOT_APPLIED)
        .setInterruption(interruption)
        .build();
  }

  CommandResult applyTimer(TimerView command) {
    OpenStep step = command.step.findOpenStep(state.getTasks());
    if (step == null || step.getTimerMillis() > state.getTimeMillis()) {
      if (command.isSpeculative) {
        invalidateExecution(command.step);
      }
      return CommandResults.STALE;
    }
    if (step.getKind() == STEP_KIND_SLEEP) {
      completeStep(step, SLEEP_RESULT);
      return CommandResults.OK;
    }
    OpenStepRecord record = step.getRecord();
    if (record.hasDueAtMillis() && record.getDueAtMillis() <= state.getTimeMillis()) {
      interruptStep(step, INTERRUPTION_STEP_TIMEOUT);
    } else if (record.getDeferralAtMillis() != 0
        && record.getDeferralAtMillis() <= state.getTimeMillis()) {
      updateCall(step, record.toBuilder().clearDeferralAtMillis());
      state.getTasks().editProgress(step.getTask()).setBlocked(false);
      observer.onCompensationDeferred(step);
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
    updateCall(step, record, null);
  }

  /** {@code acceptance} is the reply with which the provider has accepted the effect, if any. */
  void updateCall(
      OpenStep step, OpenStepRecord.Builder record, @Nullable ProviderResponse acceptance) {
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
    saveCall(step, record.setState(computeCallState(step, record)), acceptance);
    if (step.isCall() && !step.hasOpenPermit()) {
      observer.onCallWaiting(step);
    }
  }

  /** Saves an effect that has an unknown attempt, but keeps its state. */
  void updateEffectWithoutListing(OpenStep step, OpenStepRecord.Builder record) {
    saveCall(step, record, null);
    if (!step.hasOpenPermit()) {
      observer.onCallWaiting(step);
    }
  }

  /** Completes {@link #updateEffectWithoutListing}. The effect's reconciliation goes on. */
  void listEffect(OpenStep step) {
    OpenStepRecord.Builder record = step.getRecord().toBuilder();
    saveCall(step, record.setState(computeCallState(step, record)), null);
  }

  /** Saves a child step, which stays pending also when it is interrupted. */
  void updateChildStep(OpenStep step, OpenStepRecord.Builder record) {
    saveCall(step, record, null);
  }

  private void saveCall(
      OpenStep step, OpenStepRecord.Builder record, @Nullable ProviderResponse acceptance) {
    OpenStepRecord previous = step.getRecord();
    if (record.getState() == STEP_STATE_UNRESOLVED) {
      boolean isNewlyListed = previous.getState() != STEP_STATE_UNRESOLVED;
      if (isNewlyListed) {
        record.setListedAtMillis(state.getCalendarMillis(step.getTask()));
      }
      if (record.getReason().isEmpty() && (isNewlyListed || !state.isBeforeFormat7())) {
        record.setReason(selectDefaultReason(step));
      }
    }
    if (record.getCompensation()
        && previous.getState() == STEP_STATE_PENDING
        && record.getState() != STEP_STATE_PENDING
        && record.getDeferralAtMillis() == 0
        && !state.isBeforeFormat7()) {
      record.setDeferralAtMillis(state.getTimeMillis() + COMPENSATION_DEFERRAL_MILLIS);
    }
    state.getSteps().updateStep(step, record.build());
    recordProgress(step, previous, acceptance);
  }

  /** Makes the step wait for its next attempt as if it had just been scheduled. */
  void resendEffect(OpenStep step, Attribution attribution) {
    int attempt = step.getRecord().getAttemptCount();
    state
        .getSteps()
        .updateStep(
            step,
            step.getRecord().toBuilder()
                .setResentAfterAttempt(attempt)
                .setState(STEP_STATE_PENDING)
                .setScheduledAtMillis(state.getTimeMillis())
                .clearUncertainAttempts()
                .clearHasProvisionalDecline()
                .clearUnreportedUntilMillis()
                .clearUnansweredUntilMillis()
                .clearReason()
                .clearLastStatusCode()
                .build());
    state.appendEvent(
        step.getTask(),
        HistoryEvent.newBuilder()
            .setEffectProgressed(
                EffectProgressed.newBuilder()
                    .setStepIndex(step.getIndex())
                    .setState(STEP_STATE_PENDING)
                    .setAttempt(attempt)
                    .setResentBy(attribution)));
    if (step.isCall()) {
      observer.onCallWaiting(step);
    } else {
      invalidateExecution(step.getTask()); // Its worker reads the resend from the history.
    }
  }

  void completeStep(OpenStep step, StepResult result) {
    completeStep(step, new Completion(result));
  }

  void completeStep(OpenStep step, Completion completion) {
    completeStep(step, completion, state.getTimeMillis(), step.getAttemptCount());
  }

  /**
   * Returns false if the reply's body exceeds the history's size limit, and is omitted.
   *
   * @param attempt the one that has the result
   */
  boolean completeStep(OpenStep step, Completion reported, long receivedAtMillis, int attempt) {
    Task task = step.getTask();
    Completion completion = fitReply(task, reported);
    Outcome outcome = completion.getOutline().getOutcome();
    if (step.getKind() == STEP_KIND_EFFECT
        && (outcome != OUTCOME_SUCCEEDED || completion.attribution != null || step.isResent())) {
      saveOutcome(step, completion, attempt);
    }
    if (outcome != OUTCOME_NOT_APPLIED && DataLosses.hasLostAttempt(step)) {
      // The lost writes got this far, so they may have sent the next effect too.
      state
          .getTasks()
          .editProgress(task)
          .editMessage(progress -> progress.clearReleasedAtMillis().clearReleasedStepCount());
    }
    state.getSteps().removeStep(step);
    if (step.isCall()) {
      observer.onCallClosed(step);
    }
    recordCompletion(
        task,
        step.getIndex(),
        step.getKind(),
        step.getAttemptCount(),
        completion,
        receivedAtMillis);
    return completion.equals(reported);
  }

  private Completion fitReply(Task task, Completion completion) {
    if (task.hasHistoryCapacity(completion.getMaxReplyBytes())) {
      return completion;
    }
    StepResult result = completion.buildResult();
    return canSaveReply(task, result.getResponse())
        ? completion
        : new Completion(
            result.toBuilder().setResponse(omitBody(result.getResponse())).build(),
            completion.attribution);
  }

  /**
   * Apply never reads the history, so this record is what a late report is compared with. Only a
   * resolution can contradict the provider's own success, and it describes the effect.
   */
  private void saveOutcome(OpenStep step, Completion completion, int attempt) {
    state
        .getAttachments()
        .putValue(
            step.getTask(),
            StateKeys.encodeSavedOutcomeKey(step.getTask().getInstance(), step.getIndex()),
            step.buildSummary().toBuilder()
                .clearReason()
                .setSavedOutcome(completion.getOutline().getOutcome())
                .setHasProvisionalDecline(
                    step.getRecord().getHasProvisionalDecline() && !state.isFormat3())
                .setIsResolvedExternally(completion.attribution != null && !state.isFormat3())
                .addAllUncertainAttempts(step.listUncertainAttempts())
                .setSuccessfulAttempt(step.isResent() ? attempt : 0)
                .build()
                .toByteArray());
  }

  /** A reply that task code may need, for example to compensate, can exceed the history limit. */
  boolean canSaveReply(Task task, ProviderResponse response) {
    if (state.isFormat3()) {
      return response.getBody().isEmpty() || task.hasHistoryCapacity(response.getBody().size());
    }
    int replyBytes = response.getBody().size() + response.getContentTypeBytes().size();
    for (int index = 0; index < response.getHeadersCount(); index++) {
      replyBytes += response.getHeaders(index).getSerializedSize();
    }
    int maxBytes =
        task.getHeader().getIgnoresReplies()
            ? Limits.MAX_HISTORY_BYTES
            : Limits.MAX_HISTORY_BYTES_WITH_REPLIES;
    return replyBytes == 0 || task.getProgress().getHistoryBytes() + replyBytes <= maxBytes;
  }

  /**
   * Returns a reply that only operators read, without its body if that exceeds the history limit.
   */
  ProviderResponse fitToHistory(Task task, ProviderResponse response) {
    return task.hasHistoryCapacity(response.getSerializedSize()) ? response : omitBody(response);
  }

  private ProviderResponse omitBody(ProviderResponse response) {
    ProviderResponse.Builder omitted = response.toBuilder().clearBody().setBodyOmitted(true);
    return (state.isFormat3() ? omitted : omitted.clearContentType().clearHeaders()).build();
  }

  /** Completes a step that was never open. */
  void recordCompletion(Task task, int stepIndex, StepKind kind, StepResult result) {
    recordCompletion(
        task,
        stepIndex,
        kind,
        /* attemptCount= */ 0,
        new Completion(result),
        state.getTimeMillis());
  }

  private void recordCompletion(
      Task task,
      int stepIndex,
      StepKind kind,
      int attemptCount,
      Completion completion,
      long receivedAtMillis) {
    ProgressEditor progress = state.getTasks().editProgress(task);
    if ((kind == STEP_KIND_EFFECT || kind == STEP_KIND_CHILD)
        && completion.getOutline().getInterruption() == INTERRUPTION_TASK_STOPPING
        && !state.isFormat3()) {
      progress.editMessage(message -> message.setHasDroppedEffect(true));
    }
    progress
        .setBlocked(false)
        .setLastResultAtMillis(Math.max(progress.getLastResultAtMillis(), receivedAtMillis));
    WireWriter event = state.startEvent(task);
    int startOffset = event.startMessage(HistoryEvent.STEP_COMPLETED_FIELD_NUMBER);
    completion.writeFields(event, stepIndex, attemptCount);
    event.finishMessage(startOffset);
    state.finishEvent(task, /* removedBytes= */ 0);
    observer.onStepCompleted(task, stepIndex, kind, attemptCount, completion);
  }

  void invalidateExecution(StepKey step) {
    Task task = step.findLiveTask(state.getTasks());
    if (task != null) {
      invalidateExecution(task);
    }
  }

  /** Rejects every update of the task's current execution that is later in the log. */
  void invalidateExecution(Task task) {
    ProgressEditor progress = state.getTasks().editProgress(task);
    progress.setGeneration(progress.getGeneration() + 1).setBlocked(false);
    observer.onExecutionInvalidated(task);
  }

  private String selectDefaultReason(OpenStep step) {
    if (step.getRecord().getLocal()) {
      return step.getTask().isActive() ? "attempt_overdue" : "attempt_interrupted";
    }
    return state.isProviderPaused(step.getRecord().getProvider())
        ? "provider_paused"
        : "provider_unavailable";
  }

  private StepState computeCallState(OpenStep step, OpenStepRecord.Builder record) {
    if (record.getKind() != STEP_KIND_EFFECT || record.getState() == STEP_STATE_ACCEPTED) {
      return record.getState();
    }
    int openAttemptCount = record.getOpenPermitTerm() == 0 ? 0 : 1;
    boolean hasUnknownAttempt =
        record.getLocal()
            ? !record.getReason().isEmpty() || !step.getTask().isActive()
            : record.getUncertainAttemptsCount() > openAttemptCount;
    boolean isOverdue = state.getTimeMillis() >= step.getListingDeadlineMillis();
    return hasUnknownAttempt || isOverdue ? STEP_STATE_UNRESOLVED : STEP_STATE_PENDING;
  }

  private void recordProgress(
      OpenStep step, OpenStepRecord previous, @Nullable ProviderResponse acceptance) {
    OpenStepRecord record = step.getRecord();
    boolean hasNewDetail =
        !record.getReason().equals(previous.getReason())
            || record.getLastStatusCode() != previous.getLastStatusCode();
    Task task = step.getTask();
    // Repeated attempts must leave the history's capacity to the task's steps.
    boolean recordsAttempt =
        previous.getOpenPermitTerm() != record.getOpenPermitTerm()
            && task.hasHistoryCapacity(Limits.MAX_HISTORY_BYTES / 2)
            && !state.isFormat3();
    boolean isDeferred = previous.getDeferralAtMillis() != 0 && record.getDeferralAtMillis() == 0;
    if (record.getState() != previous.getState()
        || isDeferred
        // A new owner learns the attempts of a local effect from these events.
        || (record.getLocal() && record.getAttemptCount() != previous.getAttemptCount())
        || (hasNewDetail && task.hasHistoryCapacity(0))
        || recordsAttempt) {
      EffectProgressed.Builder event =
          EffectProgressed.newBuilder()
              .setStepIndex(step.getIndex())
              .setState(record.getState())
              .setAttempt(record.getAttemptCount())
              .setReason(record.getReason())
              .setDeferred(isDeferred)
              .setStatusCode(record.getLastStatusCode());
      if (acceptance != null) {
        event.setResponse(fitToHistory(task, acceptance));
      }
      state.appendEvent(task, HistoryEvent.newBuilder().setEffectProgressed(event));
    }
  }
}
