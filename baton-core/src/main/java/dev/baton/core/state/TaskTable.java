package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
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
  private final List<Task> unsavedTasks = new ArrayList<>();
  private final Map<String, Task> unsavedArchivedTasks = new HashMap<>();
  private final StateTransaction transaction;
  private final OwnershipTable ownership;
  private final TimerQueue timers;
  private long liveHistoryBytes;

  TaskTable(StateTransaction transaction, OwnershipTable ownership, TimerQueue timers) {
    this.transaction = transaction;
    this.ownership = ownership;
    this.timers = timers;
  }

  public long getLiveHistoryBytes() {
    return liveHistoryBytes;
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

  /** Returns a live task, or an archived one whose latest changes the store does not hold yet. */
  public @Nullable Task findTaskOnHeap(String taskId) {
    Task task = liveTasks.get(taskId);
    return task != null ? task : unsavedArchivedTasks.get(taskId);
  }

  /** Replaces an archived task by its digest, with which a repeated start is still recognized. */
  public void expireTask(Task task) {
    unsavedArchivedTasks.remove(task.getId());
    ArchivedTask remembered =
        ArchivedTask.newBuilder()
            .setHeader(TaskHeader.newBuilder().setDigest(task.header.getDigest()))
            .build();
    transaction.putValue(
        Keyspace.INDEX, StateKeys.encodeArchiveKey(task.getId()), remembered.toByteArray());
  }

  /** Returns the live, archived or expired task with this ID. */
  public @Nullable Task findTask(String taskId) {
    Task task = findTaskOnHeap(taskId);
    if (task != null) {
      return task;
    }
    byte[] value = transaction.getIndexValue(StateKeys.encodeArchiveKey(taskId));
    return value == null ? null : Task.parseArchivedTask(value);
  }

  /** Returns the live or archived task with this ID, unless it has expired. */
  public @Nullable Task findRetainedTask(String taskId) {
    Task task = findTask(taskId);
    return task == null || task.isExpired() ? null : task;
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

  /** Returns the task's progress for modification. */
  public TaskProgress.Builder editProgress(Task task) {
    if (!task.isChangedByCommand) {
      task.isChangedByCommand = true;
      tasksChangedByCommand.add(task);
    }
    if (!task.isUnsaved) {
      task.isUnsaved = true;
      unsavedTasks.add(task);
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
      countHistoryBytes(task);
    }
    tasksChangedByCommand.clear();
  }

  /**
   * Returns the events and the progress of the tasks that have unsaved changes. They are in key
   * order, in which the store inserts them fastest.
   */
  List<Mutation> listUnsavedChanges() {
    List<Mutation> mutations = new ArrayList<>();
    unsavedTasks.sort(Comparator.comparingLong(Task::getInstance));
    for (Task task : unsavedTasks) {
      int sequence = task.progress.getEventCount() - task.unsavedEvents.size();
      for (byte[] event : task.unsavedEvents) {
        mutations.add(
            new Mutation(
                Keyspace.HISTORY, StateKeys.encodeEventKey(task.getInstance(), sequence++), event));
      }
      if (!task.isArchived) {
        mutations.add(
            new Mutation(
                Keyspace.LIVE,
                StateKeys.encodeTaskKey(task.getInstance(), StateKeys.PROGRESS_PART),
                task.encodeProgress()));
      }
    }
    return mutations;
  }

  void markChangesSaved() {
    for (Task task : unsavedTasks) {
      task.unsavedEvents = List.of();
      task.isUnsaved = false;
    }
    unsavedTasks.clear();
    unsavedArchivedTasks.clear();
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
    countHistoryBytes(task);
    if (task.getPendingTimeoutMillis() != Long.MAX_VALUE) {
      timers.setScheduled(buildTimeoutTimer(task), true);
    }
    return task;
  }

  private void countHistoryBytes(Task task) {
    long historyBytes = task.isArchived ? 0 : task.progress.getHistoryBytes();
    liveHistoryBytes += historyBytes - task.countedHistoryBytes;
    task.countedHistoryBytes = historyBytes;
  }

  private void archiveTask(Task task, long nowMillis) {
    task.isArchived = true;
    liveTasks.remove(task.getId());
    liveTasksByArchiveKey.remove(StateKeys.encodeArchiveKey(task.getId()));
    leaveGroup(task);
    // A finished task keeps its last epoch and owner.
    task.group = new OwnershipGroup(task.group.record);
    transaction.deleteValue(
        Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), StateKeys.HEADER_PART));
    transaction.deleteValue(
        Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), StateKeys.PROGRESS_PART));
    SearchIndex.addTask(transaction, task);
    queueForExpiry(task, nowMillis);
  }

  private void saveArchivedTask(Task task) {
    unsavedArchivedTasks.put(task.getId(), task);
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
