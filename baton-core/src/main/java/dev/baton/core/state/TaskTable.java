package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.port.Keyspace;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a shard. A task is live, and on the heap, until it has finished and has no open
 * step. It is then archived in the store.
 */
public final class TaskTable {
  private final Map<String, Task> liveTasks = new HashMap<>();
  private final NavigableMap<byte[], Task> liveTasksByArchiveKey =
      new TreeMap<>(Arrays::compareUnsigned);
  private final List<Task> tasksChangedByCommand = new ArrayList<>();
  private final List<Task> tasksChangedByEntry = new ArrayList<>();
  private final StateTransaction transaction;
  private final OwnershipTable ownership;
  private final TimerQueue timers;

  TaskTable(StateTransaction transaction, OwnershipTable ownership, TimerQueue timers) {
    this.transaction = transaction;
    this.ownership = ownership;
    this.timers = timers;
  }

  public int getLiveTaskCount() {
    return liveTasks.size();
  }

  /** Returns the live tasks by {@link StateKeys#encodeArchiveKey}. */
  public NavigableMap<byte[], Task> getLiveTasks() {
    return Collections.unmodifiableNavigableMap(liveTasksByArchiveKey);
  }

  public @Nullable Task findLiveTask(String taskId) {
    return liveTasks.get(taskId);
  }

  public @Nullable Task findLiveTask(StepId stepId) {
    Task task = liveTasks.get(stepId.getTaskId());
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  public @Nullable OpenStep findOpenStep(StepId stepId) {
    Task task = findLiveTask(stepId);
    return task == null ? null : task.findOpenStep(stepId.getStepIndex());
  }

  /** Returns the live, archived or expired task with this ID. */
  public @Nullable Task findTask(String taskId) {
    Task task = liveTasks.get(taskId);
    if (task != null) {
      return task;
    }
    byte[] value = transaction.getIndexValue(StateKeys.encodeArchiveKey(taskId));
    return value == null ? null : Task.parseArchivedTask(value);
  }

  public Task createTask(TaskHeader header, int typeVersion) {
    transaction.putValue(
        Keyspace.LIVE,
        StateKeys.encodeTaskKey(header.getInstance(), StateKeys.HEADER_PART),
        header.toByteArray());
    Task task = addTask(header, TaskProgress.newBuilder().setTypeVersion(typeVersion).build());
    editProgress(task).setState(TASK_STATE_RUNNING);
    return task;
  }

  /** Returns the task's progress for modification. It is stored with the entry. */
  public TaskProgress.Builder editProgress(Task task) {
    if (!task.isChangedByCommand) {
      task.isChangedByCommand = true;
      tasksChangedByCommand.add(task);
    }
    if (!task.isChangedByEntry) {
      task.isChangedByEntry = true;
      tasksChangedByEntry.add(task);
    }
    return task.progress;
  }

  public void changeVersion(Task task, int typeVersion) {
    leaveGroup(task);
    task.group = ownership.getOrCreateGroup(task.header, typeVersion);
    task.group.taskCount++;
    editProgress(task).setTypeVersion(typeVersion);
  }

  /**
   * Indexes the tasks that a command has changed, and archives those that have nothing left open.
   */
  public void finishCommand(long nowMillis) {
    for (Task task : tasksChangedByCommand) {
      task.isChangedByCommand = false;
      if (!task.isArchived && task.isFinished() && task.getOpenStepCount() == 0) {
        archiveTask(task, nowMillis);
      }
      if (task.isArchived) {
        saveArchivedTask(task);
      } else {
        updateRunnableIndex(task);
      }
    }
    tasksChangedByCommand.clear();
  }

  /** Stores each live task that the entry has changed, once. */
  void saveProgress() {
    for (Task task : tasksChangedByEntry) {
      task.isChangedByEntry = false;
      if (task.latestStep != null) {
        task.progress.setLatestStep(task.latestStep.getRecord());
      }
      if (!task.isArchived) {
        transaction.putValue(
            Keyspace.LIVE,
            StateKeys.encodeTaskKey(task.getInstance(), StateKeys.PROGRESS_PART),
            task.progress.build().toByteArray());
      }
      task.progress.clearLatestStep();
    }
    tasksChangedByEntry.clear();
  }

  /** Removes the timer of the task's timeout, if there is one. */
  public void cancelTimeout(Task task) {
    timers.setScheduled(buildTimeoutTimer(task), false);
  }

  public void queueForExpiry(Task task, long nowMillis) {
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeExpiryKey(StateKeys.HISTORY_EXPIRY, nowMillis, task.getInstance()),
        task.getId().getBytes(UTF_8));
  }

  Task addTask(TaskHeader header, TaskProgress progress) {
    Task task =
        new Task(header, progress, ownership.getOrCreateGroup(header, progress.getTypeVersion()));
    liveTasks.put(task.getId(), task);
    liveTasksByArchiveKey.put(StateKeys.encodeArchiveKey(task.getId()), task);
    task.group.taskCount++;
    updateRunnableIndex(task);
    if (header.getTimeoutAtMillis() != 0 && !task.isStopping() && !task.isFinished()) {
      timers.setScheduled(buildTimeoutTimer(task), true);
    }
    return task;
  }

  private void archiveTask(Task task, long nowMillis) {
    task.isArchived = true;
    liveTasks.remove(task.getId());
    liveTasksByArchiveKey.remove(StateKeys.encodeArchiveKey(task.getId()));
    leaveGroup(task);
    transaction.deleteValue(
        Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), StateKeys.HEADER_PART));
    transaction.deleteValue(
        Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), StateKeys.PROGRESS_PART));
    SearchIndex.addTask(transaction, task);
    queueForExpiry(task, nowMillis);
  }

  private void saveArchivedTask(Task task) {
    ArchivedTask archived =
        ArchivedTask.newBuilder()
            .setHeader(task.header)
            .setProgress(task.progress)
            .setLastOwnership(task.group.record.toBuilder().clearId())
            .build();
    transaction.putValue(
        Keyspace.INDEX, StateKeys.encodeArchiveKey(task.getId()), archived.toByteArray());
  }

  private static TimerQueue.Timer buildTimeoutTimer(Task task) {
    return new TimerQueue.Timer(
        task.header.getTimeoutAtMillis(), task, TimerQueue.TASK_TIMEOUT_INDEX);
  }

  private static void leaveGroup(Task task) {
    task.group.taskCount--;
    task.group.runnableTasks.remove(task);
  }

  private static void updateRunnableIndex(Task task) {
    if (task.isActive() && !task.progress.getBlocked()) {
      task.group.runnableTasks.add(task);
    } else {
      task.group.runnableTasks.remove(task);
    }
  }
}
