package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OWNER_EPOCH_MISMATCH;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Messages;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.StepScheduledOrBuilder;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies a worker's update of a task, if the worker still owns the task. */
final class UpdateApplier {
  private static final long MAX_SLEEP_START_DELAY_MILLIS = 50;

  private final String clusterName;
  private final ShardState state;
  private final ApplyObserver observer;
  private final StepTransitions steps;
  private final TaskApplier tasks;
  private final SignalApplier signals;
  private final CallApplier calls;
  private final DataLossApplier losses;
  private final LocalEffectApplier localEffects;

  UpdateApplier(
      String clusterName,
      ShardState state,
      ApplyObserver observer,
      StepTransitions steps,
      TaskApplier tasks,
      SignalApplier signals,
      CallApplier calls,
      DataLossApplier losses,
      LocalEffectApplier localEffects) {
    this.clusterName = clusterName;
    this.state = state;
    this.observer = observer;
    this.steps = steps;
    this.tasks = tasks;
    this.signals = signals;
    this.calls = calls;
    this.losses = losses;
    this.localEffects = localEffects;
  }

  CommandResult applyUpdate(UpdateTask command) {
    TaskUpdate update = command.getUpdate();
    ExecutionId execution = update.getExecution();
    Task task = state.getTasks().findLiveTask(execution.getTaskId());
    if (task == null) {
      return CommandResults.STALE;
    }
    if (!task.isCurrentExecution(execution)) {
      return rejectExecution(task, execution);
    }
    if (update.getFirstStepIndex() != task.getProgress().getStepCount()
        || (update.hasLocalReport() && !localEffects.applyReport(task, update.getLocalReport()))) {
      steps.invalidateExecution(task);
      return CommandResults.STALE;
    }
    String refusal =
        command.getIsRefusal() && !state.isFormat3()
            ? update.getStateChange().getReason()
            : findLimitError(task, update);
    if (refusal != null) {
      refuseUpdate(task, command, refusal);
      return CommandResults.buildRejection(RESULT_CODE_LIMIT_EXCEEDED, "%s", refusal);
    }
    task.setUpdateStamp(Messages.computeUpdateStamp(execution));
    if (update.getLabelsCount() > 0) {
      state.getTasks().putLabels(task, update.getLabelsMap());
    }
    long timerStartMillis = computeTimerStartMillis(task, update);
    int permitIndex = 0;
    for (StepDefinition definition : update.getStepsList()) {
      boolean hasPermit =
          permitIndex < command.getPermitsCount()
              && command.getPermits(permitIndex).getStepIndex()
                  == task.getProgress().getStepCount();
      scheduleStep(
          task,
          definition,
          hasPermit ? command.getPermits(permitIndex++).getPolicy() : null,
          timerStartMillis);
    }
    Map<Integer, Integer> consumedSignals =
        state.isFormat3() ? Map.of() : signals.deliverQueuedSignals(task, update.getStepsList());
    if (update.hasStateChange()) {
      tasks.applyReportedState(task, update);
    }
    state
        .getTasks()
        .editProgress(task)
        .setBlocked(
            update.hasBlockedAtCompletedCount()
                && update.getBlockedAtCompletedCount() == task.getCompletedStepCount());
    if (command.getSpeculativeSignalsCount() > 0
        && !consumedSignals.entrySet().containsAll(command.getSpeculativeSignalsMap().entrySet())) {
      steps.invalidateExecution(task);
    }
    return CommandResults.OK;
  }

  private static CommandResult rejectExecution(Task task, ExecutionId execution) {
    if (execution.getEpoch() == task.getGroup().getEpoch()) {
      return CommandResults.STALE;
    }
    return CommandResults.buildRejection(
        RESULT_CODE_OWNER_EPOCH_MISMATCH,
        "Cannot update the task with id=%s: owner_epoch=%d, expected %d.",
        task.getId(),
        execution.getEpoch(),
        task.getGroup().getEpoch());
  }

  private @Nullable String findLimitError(Task task, TaskUpdate update) {
    if (update.getLabelsCount() > 0
        && Sets.union(task.getHeader().getLabelsMap().keySet(), update.getLabelsMap().keySet())
                .size()
            > LabelRules.MAX_LABEL_COUNT) {
      return "The task would exceed the limit of " + LabelRules.MAX_LABEL_COUNT + " labels.";
    }
    boolean usesReserve = usesCompensationReserve(task);
    int maxStepCount = getMaxStepCount(usesReserve);
    if (update.getFirstStepIndex() + update.getStepsCount() > maxStepCount) {
      return "The task would exceed the limit of " + maxStepCount + " steps.";
    }
    int maxBytes = usesReserve ? Limits.MAX_COMPENSATING_HISTORY_BYTES : Limits.MAX_HISTORY_BYTES;
    long freeBytes = maxBytes - task.getProgress().getHistoryBytes();
    // The size is computed only near the limit.
    if (update.getStepsCount() > 0
        && freeBytes < Limits.MAX_WORKER_FRAME_BYTES
        && freeBytes < InputBodies.computeRestoredBytes(update)) {
      return "The task's history would exceed the limit of " + maxBytes + " bytes.";
    }
    return null;
  }

  private static int getMaxStepCount(boolean usesReserve) {
    return usesReserve ? Limits.MAX_COMPENSATING_STEP_COUNT : Limits.MAX_STEP_COUNT;
  }

  private boolean usesCompensationReserve(Task task) {
    return task.getProgress().getCompensating() && !state.isFormat3();
  }

  /** A refused compensation completes as not applied, so that the remaining ones can run. */
  private void refuseUpdate(Task task, UpdateTask command, String refusal) {
    TaskUpdate update = command.getUpdate();
    StepDefinition step =
        update.getStepsCount() == 1 ? update.getSteps(0) : command.getRefusedCompensation();
    int stepIndex = update.getFirstStepIndex();
    // A scope compensates while its task runs, and then has no reserve.
    boolean usesReserve = usesCompensationReserve(task);
    if (!(usesReserve || (command.getIsRefusal() && !state.isBeforeFormat7()))
        || !step.getCompensation()
        || step.getKind() != STEP_KIND_EFFECT
        || stepIndex >= getMaxStepCount(usesReserve)) {
      tasks.stopAfterRefusal(task, refusal);
      return;
    }
    state.getTasks().editProgress(task).setStepCount(stepIndex + 1);
    state.appendEvent(
        task,
        HistoryEvent.newBuilder()
            .setStepScheduled(
                StepScheduled.newBuilder()
                    .setStepIndex(stepIndex)
                    .setDefinition(step.toBuilder().clearRequest())));
    steps.recordCompletion(
        task,
        step.getKind(),
        StepCompleted.newBuilder()
            .setStepIndex(stepIndex)
            .setResult(StepResult.newBuilder().setOutcome(OUTCOME_NOT_APPLIED).setRefusal(refusal))
            .build(),
        state.getTimeMillis());
  }

  /**
   * A task that only sleeps after its start or a result has already waited for as long as a
   * takeover delayed its code. Beside other steps a timer may be a timeout, which must not be
   * shortened.
   */
  private long computeTimerStartMillis(Task task, TaskUpdate update) {
    boolean isOnlySleeping =
        update.getStepsCount() == 1
            && update.getSteps(0).getKind() == STEP_KIND_SLEEP
            && update.hasBlockedAtCompletedCount()
            && task.getCompletedStepCount() == task.getProgress().getStepCount();
    long lastResultAtMillis = task.getProgress().getLastResultAtMillis();
    // A start in format 3 has its log time in the header instead.
    long runnableAtMillis =
        state.isFormat3() || lastResultAtMillis == 0
            ? Math.max(task.getStartedAtMillis(), lastResultAtMillis)
            : lastResultAtMillis;
    return isOnlySleeping
        ? Math.min(state.getTimeMillis(), runnableAtMillis + MAX_SLEEP_START_DELAY_MILLIS)
        : state.getTimeMillis();
  }

  private void scheduleStep(
      Task task, StepDefinition definition, @Nullable SendPolicy permit, long timerStartMillis) {
    int stepIndex = task.getProgress().getStepCount();
    state.getTasks().editProgress(task).setStepCount(stepIndex + 1);
    StepScheduled.Builder scheduled =
        StepScheduled.newBuilder().setStepIndex(stepIndex).setDefinition(definition);
    if (definition.getKind() == STEP_KIND_LOCAL) {
      scheduled.getDefinitionBuilder().clearLocalValue();
    } else if (definition.getLocal()) {
      scheduled.setEffectKey(
          EffectKeys.deriveLocalKey(
              task.getId(), task.getInstance(), task.getStartedAtMillis(), definition));
    } else if (definition.getKind() == STEP_KIND_EFFECT) {
      scheduled.setEffectKey(
          EffectKeys.deriveKey(
              clusterName,
              task.buildStepId(stepIndex),
              task.getStartedAtMillis(),
              definition.getName()));
    }
    int sequence = state.appendEvent(task, HistoryEvent.newBuilder().setStepScheduled(scheduled));

    StepResult result = takeImmediateResult(task, definition);
    if (result == null) {
      openStep(task, scheduled, sequence, permit, timerStartMillis);
    } else {
      steps.recordCompletion(
          task,
          definition.getKind(),
          StepCompleted.newBuilder().setStepIndex(stepIndex).setResult(result).build(),
          state.getTimeMillis());
    }
  }

  private @Nullable StepResult takeImmediateResult(Task task, StepDefinition definition) {
    if (definition.getKind() == STEP_KIND_LOCAL) {
      return StepRules.buildLocalResult(definition);
    }
    if (isInterrupted(task, definition) && !losses.mayHaveSent(task, definition.getKind())) {
      return StepTransitions.buildInterruptedResult(INTERRUPTION_TASK_STOPPING);
    }
    ByteString value =
        definition.getKind() == STEP_KIND_SIGNAL && state.isFormat3()
            ? signals.takeQueuedSignal(task, definition.getSignalName())
            : null;
    return value == null ? null : StepTransitions.buildValueResult(value);
  }

  private static boolean isInterrupted(Task task, StepDefinition definition) {
    return task.isStopping() && !definition.getCompensation() && !definition.getUninterruptible();
  }

  private void openStep(
      Task task,
      StepScheduledOrBuilder scheduled,
      int sequence,
      @Nullable SendPolicy permit,
      long timerStartMillis) {
    StepDefinition definition = scheduled.getDefinition();
    OpenStepRecord.Builder record =
        OpenStepRecord.newBuilder()
            .setStepIndex(scheduled.getStepIndex())
            .setKind(definition.getKind())
            .setState(STEP_STATE_PENDING)
            .setScheduledAtMillis(state.getTimeMillis())
            .setCompensation(definition.getCompensation())
            .setUninterruptible(definition.getUninterruptible())
            .setSignalName(definition.getSignalName());
    if (definition.hasDurationMillis() || definition.getKind() == STEP_KIND_SLEEP) {
      record.setDueAtMillis(
          TaskApplier.computeDeadlineMillis(timerStartMillis, definition.getDurationMillis()));
    }
    boolean mayHaveApplied = false;
    if (OpenStep.isCallKind(definition.getKind())) {
      record
          .setName(definition.getName())
          .setProvider(definition.getRequest().getProvider())
          .setEffectKey(scheduled.getEffectKey())
          .setScheduledSequence(sequence)
          .setCalendarOffsetMillis(state.getCalendarOffsetMillis())
          .setRequestBytes(InputBodies.computeRestoredBytes(definition.getRequest()));
      if (definition.getLocal()) {
        localEffects.openEffect(task, definition, record, isInterrupted(task, definition));
        return;
      }
      String method = definition.getRequest().getMethod();
      if (!method.equals("POST") && !state.isBeforeFormat7()) {
        record.setMethod(method);
      }
      mayHaveApplied = losses.addLostAttempt(task, record);
      if (permit != null && !mayHaveApplied && !state.isProviderPaused(record.getProvider())) {
        calls.openAttempt(record, permit);
      }
    }
    OpenStep step = state.getSteps().createStep(task, record.build());
    if (isInterrupted(task, definition)) {
      steps.interruptStep(step, INTERRUPTION_TASK_STOPPING);
    } else if (mayHaveApplied) {
      steps.updateCall(step, record);
    } else if (step.isCall() && !step.hasOpenPermit()) {
      observer.onCallWaiting(step);
    }
  }
}
