package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_STOPPING;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;

import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CancelRequested;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TerminateTask;
import java.util.function.Function;

/** Applies the commands that start a task or change its state. */
final class TaskApplier {
  private final ShardState state;
  private final TaskTable tasks;
  private final ApplyObserver observer;
  private final StepTransitions steps;
  private final OwnershipApplier ownership;

  TaskApplier(
      ShardState state, ApplyObserver observer, StepTransitions steps, OwnershipApplier ownership) {
    this.state = state;
    this.tasks = state.getTasks();
    this.observer = observer;
    this.steps = steps;
    this.ownership = ownership;
  }

  /** Adds an unsigned duration to a time, without overflow. */
  static long computeDeadlineMillis(long nowMillis, long durationMillis) {
    long maxDurationMillis = Long.MAX_VALUE / 2;
    return nowMillis
        + (durationMillis < 0 ? maxDurationMillis : Math.min(durationMillis, maxDurationMillis));
  }

  CommandResult applyStart(StartTask command) {
    Task existing = tasks.findTask(command.getTaskId());
    if (existing != null) {
      return existing.getHeader().getDigest().equals(command.getDigest())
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

            // A copy, because the command shares the memory of its whole entry.
            .setDigest(ByteString.copyFrom(command.getDigest().asReadOnlyByteBuffer()))
            .setStartedAtMillis(state.getTimeMillis())
            .setTraceParent(specification.getTraceParent())
            .setInputBytes(specification.getInput().size());
    specification.getLabelsMap().forEach(header::putLabels);
    if (specification.getTimeoutMillis() != 0) {
      header.setTimeoutAtMillis(
          computeDeadlineMillis(state.getTimeMillis(), specification.getTimeoutMillis()));
    }
    Task task = tasks.createTask(header.build(), specification.getTypeVersion());
    state.appendEvent(task, HistoryEvent.newBuilder().setStarted(specification));
    observer.onTaskStarted(task, specification);
    return CommandResults.OK;
  }

  CommandResult applyCancel(CancelTask command) {
    return applyToTask(command.getTaskId(), task -> cancelTask(task, command.getRequest()));
  }

  CommandResult applyRetry(RetryTask command) {
    return applyToTask(command.getTaskId(), task -> retryTask(task, command));
  }

  CommandResult applyTerminate(TerminateTask command) {
    return applyToTask(command.getTaskId(), task -> terminateTask(task, command.getAttribution()));
  }

  void changeState(Task task, StateChanged.Builder change) {
    TaskProgress.Builder progress = tasks.editProgress(task);
    if (change.getState() == TASK_STATE_CANCELLED && progress.getTimedOut()) {
      change.setState(TASK_STATE_FAILED).setReason("The task's timeout has passed.");
    }
    if (change.getState() == progress.getState()) {
      return;
    }
    progress.setState(change.getState());
    if (change.getState() == TASK_STATE_COMPENSATING) {
      progress.setCompensating(true);
      interruptTask(task);
    } else if (task.isFinished()) {
      progress.setFinishedAtMillis(state.getTimeMillis()).clearQueuedSignals();
      interruptTask(task);
    }
    state.appendEvent(task, HistoryEvent.newBuilder().setStateChanged(change));
  }

  private CommandResult applyToTask(String taskId, Function<Task, CommandResult> applier) {
    Task task = tasks.findRetainedTask(taskId);
    return task == null ? CommandResults.rejectUnknownTask(taskId) : applier.apply(task);
  }

  private CommandResult cancelTask(Task task, CancelRequested request) {
    if (task.getProgress().getCancelRequested()) {
      return CommandResults.DUPLICATE;
    }
    if (task.isFinished()) {
      return CommandResults.rejectTaskState("cancel", task);
    }
    tasks.editProgress(task).setCancelRequested(true).setTimedOut(request.getTimedOut());
    state.appendEvent(task, HistoryEvent.newBuilder().setCancelRequested(request));
    if (task.getProgress().getStepCount() == 0) {
      // There is nothing to compensate, so the task ends even if no worker offers its type.
      changeState(task, StateChanged.newBuilder().setState(TASK_STATE_CANCELLED));
      steps.invalidateExecution(task);
    } else {
      interruptTask(task);
    }
    return CommandResults.OK;
  }

  private CommandResult retryTask(Task task, RetryTask command) {
    if (task.isActive() || task.isFinished()) {
      return task.isActive() && task.getProgress().getRetried()
          ? CommandResults.DUPLICATE
          : CommandResults.rejectTaskState("retry", task);
    }
    if (command.getTypeVersion() != 0
        && command.getTypeVersion() != task.getProgress().getTypeVersion()) {
      ownership.moveTask(task, command.getTypeVersion());
    }
    tasks.editProgress(task).setRetried(true);
    changeState(
        task,
        StateChanged.newBuilder()
            .setState(
                task.getProgress().getCompensating() ? TASK_STATE_COMPENSATING : TASK_STATE_RUNNING)
            .setAttribution(command.getAttribution()));
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  private CommandResult terminateTask(Task task, Attribution attribution) {
    if (task.isFinished()) {
      return task.getProgress().getTerminated()
          ? CommandResults.DUPLICATE
          : CommandResults.rejectTaskState("terminate", task);
    }
    tasks.editProgress(task).setTerminated(true);
    changeState(
        task,
        StateChanged.newBuilder()
            .setState(TASK_STATE_FAILED)
            .setReason("An operator terminated the task.")
            .setAttribution(attribution));
    steps.invalidateExecution(task);
    return CommandResults.OK;
  }

  private void interruptTask(Task task) {
    tasks.cancelTimeout(task);
    for (OpenStep step : task.getOpenSteps()) {
      if (!mayContinue(step)) {
        steps.interruptStep(step, INTERRUPTION_TASK_STOPPING);
      }
    }
  }

  private static boolean mayContinue(OpenStep step) {
    Task task = step.getTask();
    if (!task.isFinished()) {
      return step.getRecord().getCompensation();
    }
    return task.getProgress().getState() == TASK_STATE_COMPLETED
        && step.getRecord().getKind() == STEP_KIND_EFFECT;
  }
}
