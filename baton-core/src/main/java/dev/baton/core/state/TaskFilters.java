package dev.baton.core.state;

import static dev.baton.protocol.TaskAction.TASK_ACTION_RELEASE;
import static dev.baton.protocol.TaskAction.TASK_ACTION_UNSPECIFIED;
import static dev.baton.protocol.TaskState.TASK_STATE_UNSPECIFIED;

import dev.baton.protocol.TaskAction;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskHeader;

/** Evaluates a filter, both for a listing and as the condition of a command. */
public final class TaskFilters {
  private TaskFilters() {}

  public static boolean matchesTask(ShardState state, TaskFilter filter, Task task) {
    TaskHeader header = task.getHeader();
    Progress progress = task.getProgress();
    long startedAtMillis = header.getStartedAtMillis();
    return !task.isExpired()
        && (filter.getState() == TASK_STATE_UNSPECIFIED || filter.getState() == progress.getState())
        && (filter.getType().isEmpty() || filter.getType().equals(header.getType()))
        && (filter.getTypeVersion() == 0 || filter.getTypeVersion() == progress.getTypeVersion())
        && (!filter.hasStartedFromMillis() || startedAtMillis >= filter.getStartedFromMillis())
        && (!filter.hasStartedBeforeMillis() || startedAtMillis < filter.getStartedBeforeMillis())
        && (!filter.getWithoutWorker() || isWithoutWorker(task))
        && isChangedByAction(filter.getAction(), task)
        && (!(filter.getHeld() || filter.getAction() == TASK_ACTION_RELEASE)
            || DataLosses.isHeld(state, task))
        && header.getLabelsMap().entrySet().containsAll(filter.getLabelsMap().entrySet());
  }

  public static boolean canMatchFinishedTask(TaskFilter filter) {
    return filter.getAction() == TASK_ACTION_UNSPECIFIED
        && !filter.getHeld()
        && !filter.getWithoutWorker()
        && (filter.getState() == TASK_STATE_UNSPECIFIED || Task.isFinalState(filter.getState()));
  }

  private static boolean isWithoutWorker(Task task) {
    return task.isActive()
        && !task.getProgress().getBlocked()
        && !task.getGroup().getRecord().hasOwner();
  }

  private static boolean isChangedByAction(TaskAction action, Task task) {
    return switch (action) {
      case TASK_ACTION_UNSPECIFIED -> true;
      case TASK_ACTION_RETRY -> !task.isFinished() && !task.isActive();
      case TASK_ACTION_CANCEL -> !task.isFinished() && task.isNeverCancelled();
      case TASK_ACTION_TERMINATE, TASK_ACTION_RELEASE -> !task.isFinished();
      case UNRECOGNIZED -> false;
    };
  }
}
