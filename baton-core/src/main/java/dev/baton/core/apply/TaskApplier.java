package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ProgressEditor;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Suspensions;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskFilters;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ReleaseTask;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SkipCompensation;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.TerminateTask;
import java.util.Set;
import java.util.function.Function;

/** Applies the commands that start a task or change its state. */
final class TaskApplier {
  private final ShardState state;
  private final TaskTable tasks;
  private final ApplyObserver observer;
  private final StepTransitions steps;
  private final OwnershipApplier ownership;
  private final ResetApplier resets;
  private final TaskMessenger messenger;

  TaskApplier(
      ShardState state, ApplyObserver observer, StepTransitions steps, OwnershipApplier ownership) {
    this.state = state;
    this.tasks = state.getTasks();
    this.observer = observer;
    this.steps = steps;
    this.ownership = ownership;
    resets = new ResetApplier(state, steps);
    messenger = new TaskMessenger(state, steps);
  }

  /** Adds an unsigned duration to a time, without overflow. */
  static long computeDeadlineMillis(long nowMillis, long durationMillis) {
    long maxDurationMillis = Long.MAX_VALUE / 2;
    return nowMillis
        + (durationMillis < 0 ? maxDurationMillis : Math.min(durationMillis, maxDurationMillis));
  }

  CommandResult applyStart(StartTask command) {
    Task existing = tasks.findStartedTask(command);
    if (existing != null) {
      return existing.hasDigest(command.getDigest())
          ? CommandResults.DUPLICATE
          : CommandResults.buildRejection(
              RESULT_CODE_TASK_ID_CONFLICT,
              "A task with id=%s was started with another type or input.",
              command.getTaskId());
    }
    TaskSpecification specification = command.getSpecification();
    long instance = state.getRecord().getLastInstance() + 1;
    state.editRecord().setLastInstance(instance);
    TaskHeader.Builder header =
        TaskHeader.newBuilder()
            .setTaskId(command.getTaskId())
            .setInstance(instance)
            .setType(specification.getType())
            .setDigest(command.getDigest())
            .setStartedAtMillis(state.getCalendarMillis())
            .setTraceParent(specification.getTraceParent())
            .setInputBytes(specification.getInput().size())
            .setIgnoresReplies(specification.getIgnoresReplies() && !state.isFormat3());
    if (specification.hasParent()) {
      header.setParent(specification.getParent());
    }
    if (specification.getLabelsCount() > 0) {
      specification.getLabelsMap().forEach(header::putLabels);
    }
    if (specification.getTimeoutMillis() != 0) {
      header.setTimeoutAtMillis(
          computeDeadlineMillis(state.getTimeMillis(), specification.getTimeoutMillis()));
    }
    TaskProgress.Builder progress =
        TaskProgress.newBuilder()
            .setState(TASK_STATE_RUNNING)
            .setTypeVersion(specification.getTypeVersion());
    if (!state.isFormat3()) {
      progress.setLastResultAtMillis(state.getTimeMillis());
    }
    if (!state.isBeforeFormat7()) {
      progress.setAttachmentKeySuffixes(ByteString.EMPTY);
    }
    Task task = tasks.createTask(header.build(), progress.build());
    state.appendEvent(task, HistoryEvent.newBuilder().setStarted(specification));
    observer.onTaskStarted(task, specification);
    return CommandResults.OK;
  }

  CommandResult applyCancel(CancelTask command) {
    return applyToTask(
        command.getTaskId(),
        command.getCondition(),
        task -> cancelTask(task, command.getRequest()));
  }

  CommandResult applyRetry(RetryTask command) {
    return applyToTask(
        command.getTaskId(), command.getCondition(), task -> retryTask(task, command));
  }

  CommandResult applyRelease(ReleaseTask command) {
    return applyToTask(
        command.getTaskId(),
        command.getCondition(),
        task -> DataLossApplier.releaseTask(state, task, command));
  }

  CommandResult applyTerminate(TerminateTask command) {
    return applyToTask(
        command.getTaskId(),
        command.getCondition(),
        task -> terminateTask(task, command.getAttribution()));
  }

  CommandResult applySkip(SkipCompensation command) {
    return applyToTask(
        command.getTaskId(),
        TaskFilter.getDefaultInstance(),
        task -> skipCompensation(task, command));
  }

  /**
   * Applies the state that the task's code has reached. A cancelled task compensates instead if it
   * would complete without one of its effects, or be suspended although it has been retried or has
   * timed out.
   */
  void applyReportedState(Task task, TaskUpdate update) {
    StateChanged.Builder change = update.getStateChange().toBuilder().clearAttribution();
    if (isCancelling(task)
        && change.getState() == TASK_STATE_COMPLETED
        && hasInterruptedEffect(task)) {
      startCompensating(task, StopReasons.DROPPED_EFFECT);
    } else if (isCancelling(task)
        && change.getState() == TASK_STATE_SUSPENDED
        && (task.getProgress().buildMessage().getRetried()
            || (task.getProgress().buildMessage().getTimedOut() && change.getResumable()))) {
      stopAfterRefusal(task, change.getReason());
    } else {
      changeState(
          task,
          change,
          state.isFormat3() ? Set.of() : Set.copyOf(update.getDetachedStepIndexesList()));
      if (isCancelling(task) && task.getProgress().buildMessage().getTimedOut()) {
        resumeAfterTimeout(task);
      }
    }
  }

  /**
   * Retries a task that its code or a local step has suspended, so that it compensates. The step
   * then follows the rules for an unknown outcome in a stopping task.
   */
  private void resumeAfterTimeout(Task task) {
    if (task.getProgress().getState() == TASK_STATE_SUSPENDED
        && (Suspensions.isResumable(task)
            || task.getOpenSteps().stream().anyMatch(step -> step.getRecord().getLocal()))) {
      var unused =
          retryTask(task, Suspensions.buildRetry("The task's timeout has passed.").build());
    }
  }

  /** Ends the execution of a task that cannot continue. A cancelled task compensates. */
  void stopAfterRefusal(Task task, String reason) {
    if (isCancelling(task)) {
      startCompensating(task, StopReasons.CANNOT_CONTINUE_PREFIX + reason);
    } else {
      changeState(task, StateChanged.newBuilder().setState(TASK_STATE_SUSPENDED).setReason(reason));
      steps.invalidateExecution(task);
    }
  }

  /** Returns whether the task is cancelled or has timed out, and does not compensate yet. */
  private boolean isCancelling(Task task) {
    return task.getProgress().getCancelRequested()
        && !task.getProgress().getCompensating()
        && !state.isFormat3();
  }

  /** An open effect counts too, because it is dropped if its attempt does not apply. */
  private static boolean hasInterruptedEffect(Task task) {
    return task.getProgress().buildMessage().getHasDroppedEffect()
        || task.getOpenSteps().stream()
            .map(OpenStep::getRecord)
            .anyMatch(
                step ->
                    (step.getKind() == STEP_KIND_EFFECT || step.getKind() == STEP_KIND_CHILD)
                        && !step.getUninterruptible());
  }

  /** The owner replays the task's code up to its last recorded step, and then compensates. */
  private void startCompensating(Task task, String reason) {
    changeState(
        task, StateChanged.newBuilder().setState(TASK_STATE_COMPENSATING).setReason(reason));
    steps.invalidateExecution(task);
  }

  void changeState(Task task, StateChanged.Builder change) {
    changeState(task, change, Set.of());
  }

  private void changeState(Task task, StateChanged.Builder change, Set<Integer> detachedIndexes) {
    ProgressEditor progress = tasks.editProgress(task);
    if (change.getState() == TASK_STATE_CANCELLED && progress.buildMessage().getTimedOut()) {
      change.setState(TASK_STATE_FAILED).setReason("The task's timeout has passed.");
    }
    if (change.getState() == progress.getState()) {
      return;
    }
    // After a retry, the only steps that are left to interrupt would be the detached effects.
    boolean isResumed = progress.getCompensating() && !state.isBeforeFormat5();
    TaskState previousState = progress.getState();
    progress.setState(change.getState());
    if (change.getState() == TASK_STATE_SUSPENDED) {
      progress.editMessage(
          message -> Suspensions.recordSuspension(task, message, change.getResumable()));
    } else if (change.getState() == TASK_STATE_COMPENSATING) {
      progress.editMessage(message -> message.setCompensating(true));
      if (!isResumed) {
        interruptTask(task, detachedIndexes);
      }
    } else if (task.isFinished()) {
      progress.putLong(TaskProgress.FINISHED_AT_MILLIS_FIELD_NUMBER, state.getCalendarMillis(task));
      if (progress.hasQueuedSignals()) {
        progress.editMessage(TaskProgress.Builder::clearQueuedSignals);
      }
      interruptTask(task, Set.of());
    }
    if (change.getState() == TASK_STATE_SUSPENDED || progress.getTerminated()) {
      listLocalEffects(task);
    }
    state.appendEvent(task, HistoryEvent.newBuilder().setStateChanged(change));
    // Once it compensates, the task's pending updates are rejected.
    if (change.getState() != TASK_STATE_RUNNING) {
      state.getStops().recordStop(TaskHash.computeSlot(task.getId()));
    }
    messenger.announceState(task, previousState, change);
    observer.onStateChanged(task);
  }

  private CommandResult applyToTask(
      String taskId, TaskFilter condition, Function<Task, CommandResult> applier) {
    Task task = tasks.findRetainedTask(taskId);
    if (task == null) {
      return CommandResults.rejectUnknownTask(taskId);
    }
    return TaskFilters.matchesTask(state, condition, task)
        ? applier.apply(task)
        : CommandResults.buildRejection(
            RESULT_CODE_STALE_COMMAND, "The task with id=%s does not match the filter.", taskId);
  }

  /** The owner replays the task's code to its end, and then compensates. */
  void cancelCompletedTask(Task task, CancelRequested request) {
    // The task may have completed although a cancellation was saved.
    if (!task.getProgress().getCancelRequested()) {
      state.appendEvent(task, HistoryEvent.newBuilder().setCancelRequested(request));
    }
    tasks
        .editProgress(task)
        .editMessage(
            progress ->
                progress.setCancelRequested(true).clearRetainedByParent().clearFinishedAtMillis());

    startCompensating(task, "Its parent has compensated the task.");
  }

  CommandResult cancelTask(Task task, CancelRequested request) {
    TaskProgress progress = task.getProgress().buildMessage();
    boolean followsTimeout =
        progress.getTimedOut()
            && !request.getTimedOut()
            && !progress.getCancelledAfterTimeout()
            && !state.isFormat3();
    if (progress.getCancelRequested() && !followsTimeout) {
      return CommandResults.DUPLICATE;
    }
    if (task.isFinished()) {
      return CommandResults.rejectTaskState("cancel", task);
    }
    tasks
        .editProgress(task)
        .editMessage(
            message ->
                message
                    .setCancelRequested(true)
                    .setTimedOut(request.getTimedOut() || followsTimeout)
                    .setCancelledAfterTimeout(followsTimeout));
    state.appendEvent(task, HistoryEvent.newBuilder().setCancelRequested(request));
    if (task.getProgress().getStepCount() == 0) {
      // There is nothing to compensate, so the task ends even if no worker offers its type.
      changeState(task, StateChanged.newBuilder().setState(TASK_STATE_CANCELLED));
      steps.invalidateExecution(task);
    } else {
      interruptTask(task, Set.of());
    }
    if (request.getTimedOut()) {
      resumeAfterTimeout(task);
    }
    return CommandResults.OK;
  }

  private CommandResult retryTask(Task task, RetryTask command) {
    if (command.hasReset()) {
      CommandResult result =
          resets.discardSteps(task, command.getReset(), command.getAttribution());
      if (!CommandResults.isOk(result)) {
        return result;
      }
    }
    boolean changesVersion =
        command.getTypeVersion() != 0
            && command.getTypeVersion() != task.getProgress().getTypeVersion();
    if (task.isActive() && task.getProgress().buildMessage().getRetried()) {
      return changesVersion && !state.isFormat3()
          ? correctVersion(task, command)
          : CommandResults.DUPLICATE;
    }
    if (task.isActive() || task.isFinished()) {
      return CommandResults.rejectTaskState("retry", task);
    }
    if (changesVersion) {
      ownership.moveTask(task, command.getTypeVersion());
    }
    tasks.editProgress(task).editMessage(progress -> progress.setRetried(true));
    changeState(
        task,
        StateChanged.newBuilder()
            .setState(getResumedState(task))
            .setAttribution(command.getAttribution()));
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  private static TaskState getResumedState(Task task) {
    return task.getProgress().getCompensating() ? TASK_STATE_COMPENSATING : TASK_STATE_RUNNING;
  }

  /** The new generation rejects an attempt that the owner has built but not yet saved. */
  private CommandResult skipCompensation(Task task, SkipCompensation command) {
    if (task.getInstance() != command.getInstance()
        || task.getProgress().getEventCount() != command.getEventCount()) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "The history of the task with id=%s changed during the request. Repeat the request.",
          task.getId());
    }
    if (task.isFinished()) {
      return CommandResults.rejectTaskState("skip a compensation of", task);
    }
    tasks.editProgress(task).editMessage(progress -> progress.setHasSkippedCompensation(true));
    state.appendEvent(task, HistoryEvent.newBuilder().setCompensationSkipped(command.getSkip()));
    if (task.getProgress().getState() == TASK_STATE_COMPENSATION_FAILED) {
      changeState(task, StateChanged.newBuilder().setState(getResumedState(task)));
    }
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  /** The worker of a task that is not active reports no outcome. */
  private void listLocalEffects(Task task) {
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getRecord().getLocal()) {
        OpenStepRecord.Builder record = step.getRecord().toBuilder();
        // A worker suspends a task after the attempt has thrown, or interrupts the attempt.
        steps.updateCall(step, task.isFinished() ? record : record.clearUnreportedUntilMillis());
      }
    }
  }

  /** Moves a task that an earlier retry has resumed on a version that no worker offers. */
  private CommandResult correctVersion(Task task, RetryTask command) {
    if (task.getGroup().getRecord().hasOwner()) {
      return CommandResults.rejectTaskState("change the type_version of", task);
    }
    ownership.moveTask(task, command.getTypeVersion());
    state.appendEvent(
        task,
        HistoryEvent.newBuilder()
            .setStateChanged(
                StateChanged.newBuilder()
                    .setState(task.getProgress().getState())
                    .setAttribution(command.getAttribution())));
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  CommandResult terminateTask(Task task, Attribution attribution) {
    if (task.isFinished()) {
      return task.getProgress().getTerminated()
          ? CommandResults.DUPLICATE
          : CommandResults.rejectTaskState("terminate", task);
    }
    tasks.editProgress(task).editMessage(progress -> progress.setTerminated(true));
    changeState(
        task,
        StateChanged.newBuilder()
            .setState(TASK_STATE_FAILED)
            .setReason("An operator terminated the task.")
            .setAttribution(attribution));
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  private void interruptTask(Task task, Set<Integer> detachedIndexes) {
    tasks.cancelTimeout(task);
    for (OpenStep step : task.getOpenSteps()) {
      if (mayContinue(step) || detachedIndexes.contains(step.getIndex())) {
        continue;
      }
      if (TaskMessenger.isMessageKind(step.getKind())) {
        messenger.interruptStep(step);
      } else {
        steps.interruptStep(step, INTERRUPTION_TASK_STOPPING);
      }
    }
  }

  private boolean mayContinue(OpenStep step) {
    Task task = step.getTask();
    if (!task.isFinished()) {
      return step.getRecord().getCompensation() || step.getRecord().getUninterruptible();
    }
    // A cancellation or the start of the compensations has already interrupted what it must.
    boolean continuesEffects =
        state.isFormat3()
            ? task.getProgress().getState() == TASK_STATE_COMPLETED
            : !task.getProgress().getTerminated();
    return continuesEffects
        && (step.getKind() == STEP_KIND_EFFECT || step.getKind() == STEP_KIND_CHILD);
  }
}
