package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OWNER_EPOCH_MISMATCH;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskKey;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Messages;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.RunIdentity;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepScheduled;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import dev.baton.protocol.WaitWithdrawal;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies a worker's update of a task, if the worker still owns the task. */
final class UpdateApplier {
  private static final long MAX_SLEEP_START_DELAY_MILLIS = 50;

  private static final Slice DEFAULT_METHOD = Slice.encodeText("POST");

  private final WireWriter recordWriter = new WireWriter();
  private final EffectKeys.Deriver effectKeys;
  private final ShardState state;
  private final ApplyObserver observer;
  private final StepTransitions steps;
  private final TaskApplier tasks;
  private final SignalApplier signals;
  private final ClientUpdateApplier clientUpdates;
  private final CallApplier calls;
  private final DataLossApplier losses;
  private final LocalEffectApplier localEffects;
  private final RunApplier runs;
  private final TaskMessenger messenger;

  UpdateApplier(
      String clusterName,
      ShardState state,
      ApplyObserver observer,
      StepTransitions steps,
      TaskApplier tasks,
      SignalApplier signals,
      ClientUpdateApplier clientUpdates,
      CallApplier calls,
      DataLossApplier losses,
      LocalEffectApplier localEffects) {
    effectKeys = new EffectKeys.Deriver(clusterName);
    this.state = state;
    this.observer = observer;
    this.steps = steps;
    this.tasks = tasks;
    this.signals = signals;
    this.clientUpdates = clientUpdates;
    this.calls = calls;
    this.losses = losses;
    this.localEffects = localEffects;
    runs = new RunApplier(state, observer, tasks, signals);
    messenger = new TaskMessenger(state, steps);
  }

  CommandResult applyUpdate(UpdateView update) {
    Task task = state.getTasks().findLiveTask(update.task);
    if (task == null) {
      return CommandResults.STALE;
    }
    if (update.epoch != task.getGroup().getEpoch()) {
      return rejectEpoch(task, update.epoch);
    }
    if (!task.hasGeneration(update.instance, update.generation)) {
      return CommandResults.STALE;
    }
    UpdateTask command = update.getOtherFields();
    TaskUpdate changes = command.getUpdate();
    if (update.firstStepIndex != task.getProgress().getStepCount()
        || !signals.canWithdrawWaits(task, changes.getWithdrawnWaitsList())
        || (changes.hasLocalReport()
            && !localEffects.applyReport(task, changes.getLocalReport()))) {
      steps.invalidateExecution(task);
      return CommandResults.STALE;
    }
    long fanOut = TaskMessenger.computeFanOut(task, update.steps);
    String refusal =
        command.getIsRefusal() && !state.isFormat3()
            ? changes.getStateChange().getReason()
            : findLimitError(task, update, fanOut);
    if (refusal != null) {
      refuseUpdate(task, update.parseMessage(), refusal);
      return CommandResults.buildRejection(RESULT_CODE_LIMIT_EXCEEDED, "%s", refusal);
    }
    long updateStamp = Messages.computeUpdateStamp(update.term, update.epoch);
    if (updateStamp != task.getUpdateStamp() && update.firstStepIndex > 0) {
      observer.onOwnerChanged(task);
    }
    task.setUpdateStamp(updateStamp);
    if (!update.getLabels().isEmpty()) {
      state.getTasks().putLabels(task, update.getLabels());
    }
    if (changes.getUpdateAnswersCount() > 0) {
      clientUpdates.applyAnswers(task, changes.getUpdateAnswersList());
    }
    for (WaitWithdrawal withdrawal : changes.getWithdrawnWaitsList()) {
      signals.withdrawWait(task, withdrawal);
    }
    long timerStartMillis = computeTimerStartMillis(task, update);
    for (StepView step : update.steps) {
      scheduleStep(task, update.task, step, timerStartMillis, fanOut);
    }
    Map<Integer, Integer> consumedSignals =
        state.isFormat3() ? Map.of() : signals.deliverQueuedSignals(task, update.steps);
    for (int index = 0; index < changes.getClosedUpdateNamesCount(); index++) {
      clientUpdates.closeName(task, changes.getClosedUpdateNames(index));
    }
    if (changes.getStateChange().getContinuesAsNewRun()) {
      runs.continueTask(task, changes.getStateChange().getResult());
      return CommandResults.OK;
    }
    if (changes.hasStateChange()) {
      tasks.applyReportedState(task, changes);
    }
    state
        .getTasks()
        .editProgress(task)
        .setBlocked(update.isBlockedAt(task.getCompletedStepCount()));
    if (!update.getSpeculativeSignals().isEmpty()
        && !consumedSignals.entrySet().containsAll(update.getSpeculativeSignals().entrySet())) {
      steps.invalidateExecution(task);
    }
    return CommandResults.OK;
  }

  private static CommandResult rejectEpoch(Task task, long epoch) {
    return CommandResults.buildRejection(
        RESULT_CODE_OWNER_EPOCH_MISMATCH,
        "Cannot update the task with id=%s: owner_epoch=%d, expected %d.",
        task.getId(),
        epoch,
        task.getGroup().getEpoch());
  }

  private @Nullable String findLimitError(Task task, UpdateView update, long fanOut) {
    if (fanOut > Limits.MAX_FAN_OUT) {
      return "The task's open steps, multiplied by those of its ancestors, would be %d and exceed the limit of %d for starting children."
          .formatted(fanOut, Limits.MAX_FAN_OUT);
    }

    if (!update.getLabels().isEmpty()
        && Sets.union(task.getLabels().keySet(), update.getLabels().keySet()).size()
            > LabelRules.MAX_LABEL_COUNT) {
      return "The task would exceed the limit of " + LabelRules.MAX_LABEL_COUNT + " labels.";
    }
    boolean usesReserve = usesCompensationReserve(task);
    int maxStepCount = getMaxStepCount(usesReserve);
    if (update.firstStepIndex + update.steps.size() > maxStepCount) {
      return "The task would exceed the limit of " + maxStepCount + " steps.";
    }
    int maxBytes = usesReserve ? Limits.MAX_COMPENSATING_HISTORY_BYTES : Limits.MAX_HISTORY_BYTES;
    long freeBytes = maxBytes - task.getProgress().getHistoryBytes();
    // The size is computed only near the limit.
    if ((!update.steps.isEmpty() || update.getOtherFields().getUpdate().getUpdateAnswersCount() > 0)
        && freeBytes < Limits.MAX_WORKER_FRAME_BYTES
        && freeBytes < InputBodies.computeRestoredBytes(update.parseMessage().getUpdate())) {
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
        stepIndex,
        step.getKind(),
        StepResult.newBuilder().setOutcome(OUTCOME_NOT_APPLIED).setRefusal(refusal).build());
  }

  /**
   * A task that only sleeps after its start or a result has already waited for as long as a
   * takeover delayed its code. Beside other steps a timer may be a timeout, which must not be
   * shortened.
   */
  private long computeTimerStartMillis(Task task, UpdateView update) {
    boolean isOnlySleeping =
        update.steps.size() == 1
            && update.steps.getFirst().kind == STEP_KIND_SLEEP
            && update.isBlocked()
            && task.getOpenStepCount() == 0;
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
      Task task, TaskKey taskKey, StepView definition, long timerStartMillis, long fanOut) {
    int stepIndex = task.getProgress().getStepCount();
    state.getTasks().editProgress(task).setStepCount(stepIndex + 1);
    Slice effectKey = deriveEffectKey(task, taskKey, stepIndex, definition);
    WireWriter event = state.startEvent(task);
    int startOffset = event.startMessage(HistoryEvent.STEP_SCHEDULED_FIELD_NUMBER);
    event.writeInt(StepScheduled.STEP_INDEX_FIELD_NUMBER, stepIndex);
    definition.writeDefinition(event, StepScheduled.DEFINITION_FIELD_NUMBER);
    event.writeBytes(StepScheduled.EFFECT_KEY_FIELD_NUMBER, effectKey).finishMessage(startOffset);
    int sequence = state.finishEvent(task, definition.removedBodyBytes);

    StepResult result = takeImmediateResult(task, definition);
    if (result != null) {
      steps.recordCompletion(task, stepIndex, definition.kind, result);
      return;
    }
    if (definition.kind == STEP_KIND_UPDATE) {
      clientUpdates.openName(task, definition.signalName.decodeText());
    }
    WireWriter record = startRecord(stepIndex, definition, timerStartMillis);
    if (OpenStep.isCallKind(definition.kind)) {
      record
          .writeBytes(OpenStepRecord.NAME_FIELD_NUMBER, definition.name)
          .writeBytes(OpenStepRecord.PROVIDER_FIELD_NUMBER, definition.provider)
          .writeBytes(OpenStepRecord.EFFECT_KEY_FIELD_NUMBER, effectKey)
          .writeInt(OpenStepRecord.SCHEDULED_SEQUENCE_FIELD_NUMBER, sequence)
          .writeInt(
              OpenStepRecord.REQUEST_BYTES_FIELD_NUMBER,
              definition.requestBytes + definition.removedBodyBytes);
      openCall(task, stepIndex, definition, record);
    } else if (TaskMessenger.isMessageKind(definition.kind)) {
      messenger.openStep(
          task,
          definition.parseMessage(),
          finishRecord(record, definition).parseMessage(OpenStepRecord.parser()).toBuilder(),
          fanOut);
    } else {
      state.getSteps().createStep(task, stepIndex, finishRecord(record, definition));
    }
  }

  /** Returns an empty key for a step that is no effect. */
  private Slice deriveEffectKey(Task task, TaskKey taskKey, int stepIndex, StepView definition) {
    if (definition.isLocal && definition.kind != STEP_KIND_LOCAL) {
      return Slice.encodeText(
          EffectKeys.deriveLocalKey(
              task.getId(),
              task.getInstance(),
              task.getStartedAtMillis(),
              definition.parseMessage()));
    }
    if (definition.kind != STEP_KIND_EFFECT) {
      return Slice.EMPTY;
    }
    RunIdentity identity = task.hasDerivedIdentity() ? task.buildIdentity() : null;
    return effectKeys.deriveKey(
        taskKey.id(),
        taskKey.hash(),
        identity == null ? task.getInstance() : identity.instance(),
        identity == null ? task.getStartedAtMillis() : identity.startedAtMillis(),
        stepIndex,
        definition.name);
  }

  private @Nullable StepResult takeImmediateResult(Task task, StepView definition) {
    if (definition.kind == STEP_KIND_LOCAL) {
      return StepRules.buildLocalResult(definition.parseMessage());
    }
    if (isInterrupted(task, definition) && !losses.mayHaveSent(task, definition.kind)) {
      return StepTransitions.buildInterruptedResult(INTERRUPTION_TASK_STOPPING);
    }
    ByteString value =
        definition.kind == STEP_KIND_SIGNAL && state.isFormat3()
            ? signals.takeQueuedSignal(task, STEP_KIND_SIGNAL, definition.signalName.decodeText())
            : null;
    return value == null ? null : Signals.buildResult(value, 0);
  }

  private static boolean isInterrupted(Task task, StepView definition) {
    return task.isStopping() && !definition.isCompensation && !definition.isUninterruptible;
  }

  /**
   * Starts a serialized {@link OpenStepRecord}. Its fields are written in the order of their
   * numbers.
   */
  private WireWriter startRecord(int stepIndex, StepView definition, long timerStartMillis) {
    WireWriter record =
        recordWriter
            .clear()
            .writeInt(OpenStepRecord.STEP_INDEX_FIELD_NUMBER, stepIndex)
            .writeInt(OpenStepRecord.KIND_FIELD_NUMBER, definition.kind.getNumber())
            .writeLong(OpenStepRecord.SCHEDULED_AT_MILLIS_FIELD_NUMBER, state.getTimeMillis());
    if (definition.hasDuration || definition.kind == STEP_KIND_SLEEP) {
      record.writePresentLong(
          OpenStepRecord.DUE_AT_MILLIS_FIELD_NUMBER,
          TaskApplier.computeDeadlineMillis(timerStartMillis, definition.durationMillis));
    }
    return record
        .writeBoolean(OpenStepRecord.COMPENSATION_FIELD_NUMBER, definition.isCompensation)
        .writeBytes(OpenStepRecord.SIGNAL_NAME_FIELD_NUMBER, definition.signalName);
  }

  private Slice finishRecord(WireWriter record, StepView definition) {
    record.writeInt(OpenStepRecord.STATE_FIELD_NUMBER, STEP_STATE_PENDING.getNumber());
    if (OpenStep.isCallKind(definition.kind)) {
      record.writeSignedLong(
          OpenStepRecord.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER, state.getCalendarOffsetMillis());
      if (!definition.method.hasSameBytes(DEFAULT_METHOD)
          && !definition.isLocal
          && !state.isBeforeFormat7()) {
        record.writeBytes(OpenStepRecord.METHOD_FIELD_NUMBER, definition.method);
      }
    }
    return record
        .writeBoolean(OpenStepRecord.UNINTERRUPTIBLE_FIELD_NUMBER, definition.isUninterruptible)
        .getSlice();
  }

  private void openCall(Task task, int stepIndex, StepView definition, WireWriter record) {
    if (definition.isLocal || losses.mayHaveSent(task, definition.kind)) {
      OpenStepRecord.Builder builder =
          finishRecord(record, definition).parseMessage(OpenStepRecord.parser()).toBuilder();
      if (definition.isLocal) {
        localEffects.openEffect(
            task, definition.parseMessage(), builder, isInterrupted(task, definition));
      } else {
        openHeldEffect(task, builder, isInterrupted(task, definition));
      }
      return;
    }
    if (definition.permitPolicy != null && !isPaused(definition.provider)) {
      calls.writeFirstAttempt(record, definition.kind, definition.permitPolicy);
    }
    OpenStep step = state.getSteps().createStep(task, stepIndex, finishRecord(record, definition));
    if (!step.hasOpenPermit()) {
      observer.onCallWaiting(step);
    }
  }

  private void openHeldEffect(Task task, OpenStepRecord.Builder record, boolean isInterrupted) {
    losses.addLostAttempt(task, record);
    OpenStep step = state.getSteps().createStep(task, record.build());
    if (isInterrupted) {
      steps.interruptStep(step, INTERRUPTION_TASK_STOPPING);
    } else {
      steps.updateCall(step, record);
    }
  }

  private boolean isPaused(Slice provider) {
    return state.hasPausedProviders() && state.isProviderPaused(provider.decodeText());
  }
}
