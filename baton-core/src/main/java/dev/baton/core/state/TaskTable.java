package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a shard. A task is live, and on the heap, until it has finished and has no open step
 * or late success to wait for. It is then archived in the store.
 */
public final class TaskTable {
  private final TaskIndex liveTasks = new TaskIndex();
  private final NavigableMap<byte[], Task> liveTasksByArchiveKey =
      new TreeMap<>(Arrays::compareUnsigned);

  /** The live tasks that {@link #getLiveTasks} has yet to sort. Apply rarely needs their order. */
  private Set<Task> unsortedTasks = new HashSet<>();

  private final List<Task> tasksChangedByCommand = new ArrayList<>();
  private final List<Task> unsavedTasks = new ArrayList<>();
  private final Map<String, Task> unsavedArchivedTasks = new HashMap<>();

  /** The state of each task that waits for an operator. */
  private final Map<Task, TaskState> haltedTasks = new LinkedHashMap<>();

  private final Set<Task> tasksAwaitingLateSuccess = new HashSet<>();
  private final Multiset<TaskState> haltedStates = EnumMultiset.create(TaskState.class);
  private final StateTransaction transaction;
  private final OwnershipTable ownership;
  private final TimerQueue timers;
  private final EventBuffer events;
  private long liveHistoryBytes;

  @SuppressWarnings("unused") // See TaskIndex.prefetchTasks.
  private int prefetchResult;

  TaskTable(
      StateTransaction transaction,
      OwnershipTable ownership,
      TimerQueue timers,
      EventBuffer events) {
    this.transaction = transaction;
    this.ownership = ownership;
    this.timers = timers;
    this.events = events;
  }

  public int getLiveTaskCount() {
    return liveTasks.getTaskCount();
  }

  public long getLiveHistoryBytes() {
    return liveHistoryBytes;
  }

  /** {@code state} must be suspended or compensation failed. */
  public int getHaltedTaskCount(TaskState state) {
    return haltedStates.count(state);
  }

  /** Returns a view, in an order that differs between replicas. */
  public Set<Task> getTasksAwaitingLateSuccess() {
    return Collections.unmodifiableSet(tasksAwaitingLateSuccess);
  }

  /** Returns the suspended tasks and those whose compensation has failed, oldest change first. */
  public Collection<Task> getHaltedTasks() {
    return Collections.unmodifiableSet(haltedTasks.keySet());
  }

  /** Returns the live tasks by {@link StateKeys#encodeArchiveKey}. */
  public NavigableMap<byte[], Task> getLiveTasks() {
    if (!unsortedTasks.isEmpty()) {
      unsortedTasks.forEach(
          task -> liveTasksByArchiveKey.put(StateKeys.encodeArchiveKey(task.getId()), task));
      unsortedTasks = new HashSet<>();
    }
    return Collections.unmodifiableNavigableMap(liveTasksByArchiveKey);
  }

  /**
   * Returns an arbitrary live task or null, and other ones for the next values of {@code cursor}.
   */
  public @Nullable Task sampleLiveTask(int cursor) {
    return liveTasks.findTaskInSlot(cursor);
  }

  /** Makes the lookups of these tasks that follow cheaper. */
  public void prefetchTasks(List<String> taskIds) {
    prefetchResult = liveTasks.prefetchTasks(taskIds);
  }

  public @Nullable Task findLiveTask(String taskId) {
    return liveTasks.findTask(taskId);
  }

  public @Nullable Task findLiveTask(StepId stepId) {
    Task task = liveTasks.findTask(stepId.getTaskId());
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  public @Nullable OpenStep findOpenStep(StepId stepId) {
    Task task = findLiveTask(stepId);
    return task == null ? null : task.findOpenStep(stepId.getStepIndex());
  }

  /** Returns a live task, or an archived one whose latest changes the store does not hold yet. */
  public @Nullable Task findTaskOnHeap(String taskId) {
    Task task = liveTasks.findTask(taskId);
    return task != null ? task : unsavedArchivedTasks.get(taskId);
  }

  /** Replaces an archived task by its digest, with which a repeated start is still recognized. */
  public void expireTask(Task task) {
    unsavedArchivedTasks.remove(task.getId());
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeArchiveKey(task.getId()),
        encodeExpiredTask(task.header.getDigest()));
  }

  /**
   * Replaces the record of an expired task by a hash of its ID and a prefix of its digest. Returns
   * the new key, which the caller queues for expiry.
   */
  public byte[] rememberId(String taskId, ByteString digest) {
    byte[] key = StateKeys.encodeRememberedIdKey(taskId);
    transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
    transaction.putValue(Keyspace.INDEX, key, Task.truncateDigest(digest).toByteArray());
    return key;
  }

  private static byte[] encodeExpiredTask(ByteString digest) {
    return ArchivedTask.newBuilder()
        .setHeader(TaskHeader.newBuilder().setDigest(digest))
        .build()
        .toByteArray();
  }

  /** Returns the live, archived or expired task with this ID. */
  public @Nullable Task findTask(String taskId) {
    Task task = findTaskOnHeap(taskId);
    return task != null ? task : prepareStoredTaskRead(taskId).get();
  }

  /** Returns a read, for any thread, of an archived or expired task that is not on the heap. */
  public Supplier<@Nullable Task> prepareStoredTaskRead(String taskId) {
    var archiveRead = transaction.prepareIndexRead(StateKeys.encodeArchiveKey(taskId));
    var digestRead = transaction.prepareIndexRead(StateKeys.encodeRememberedIdKey(taskId));
    return () -> {
      // An expiry moves the ID from the first key to the second, so this order cannot miss it.
      byte[] value = archiveRead.get();
      if (value != null) {
        return Task.parseArchivedTask(value);
      }
      byte[] digest = digestRead.get();
      return digest == null ? null : Task.createExpiredTask(ByteString.copyFrom(digest));
    };
  }

  /** Returns the live or archived task with this ID, unless it has expired. */
  public @Nullable Task findRetainedTask(String taskId) {
    Task task = findTask(taskId);
    return task == null || task.isExpired() ? null : task;
  }

  public Task createTask(TaskHeader header, int typeVersion) {

    Task task = addTask(header, TaskProgress.newBuilder().setTypeVersion(typeVersion).build());
    task.isHeaderUnsaved = true;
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

  /** {@code task} must be live, because the search index holds the labels of an archived one. */
  public void putLabels(Task task, Map<String, String> labels) {
    task.header = task.header.toBuilder().putAllLabels(labels).build();
    task.isHeaderUnsaved = true;
    editProgress(task);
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
      updateHaltedIndex(task);
      updateLateSuccessIndex(task);
      if (!task.isArchived
          && task.isFinished()
          && task.getOpenStepCount() == 0
          && !task.awaitsLateSuccess()) {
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

  int getUnsavedTaskCount() {
    return unsavedTasks.size();
  }

  /** Returns the changed records of the live tasks in key order, which the store sorts fastest. */
  List<Mutation> listUnsavedChanges() {
    List<Mutation> mutations = new ArrayList<>();
    unsavedTasks.sort(Comparator.comparingLong(Task::getInstance));
    unsavedTasks.forEach(task -> LiveRecords.addMutations(task, mutations));
    return mutations;
  }

  void markChangesSaved() {
    unsavedTasks.forEach(LiveRecords::markSaved);
    unsavedTasks.clear();
    unsavedArchivedTasks.clear();
  }

  /** Removes the timer of the task's timeout, if there is one. */
  public void cancelTimeout(Task task) {
    if (task.timeoutTimer != null) {
      timers.removeTimer(task.timeoutTimer);
      task.timeoutTimer = null;
    }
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
    liveTasks.addTask(task);
    unsortedTasks.add(task);
    task.group.taskCount++;
    updateRunnableIndex(task);
    updateHaltedIndex(task);
    updateLateSuccessIndex(task);
    countHistoryBytes(task);
    if (task.getPendingTimeoutMillis() != Long.MAX_VALUE) {
      task.timeoutTimer =
          timers.addTimer(task.getPendingTimeoutMillis(), task, TimerQueue.TASK_TIMEOUT_INDEX);
    }
    return task;
  }

  private void archiveTask(Task task, long nowMillis) {
    task.isArchived = true;
    liveTasks.removeTask(task);
    if (!unsortedTasks.remove(task)) {
      liveTasksByArchiveKey.remove(StateKeys.encodeArchiveKey(task.getId()));
    }
    leaveGroup(task);
    // A finished task keeps its last epoch and owner.
    task.group = new OwnershipGroup(task.group.record);
    events.markArchived(task);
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

  private static void leaveGroup(Task task) {
    task.group.taskCount--;
    task.group.runnableTasks.remove(task);
  }

  private void countHistoryBytes(Task task) {
    int historyBytes = task.isArchived ? 0 : Math.toIntExact(task.progress.getHistoryBytes());
    liveHistoryBytes += historyBytes - task.countedHistoryBytes;
    task.countedHistoryBytes = historyBytes;
  }

  private void updateLateSuccessIndex(Task task) {
    if (task.awaitsLateSuccess()) {
      tasksAwaitingLateSuccess.add(task);
    } else if (!tasksAwaitingLateSuccess.isEmpty()) {
      tasksAwaitingLateSuccess.remove(task);
    }
  }

  private void updateHaltedIndex(Task task) {
    TaskState previousState = haltedTasks.isEmpty() ? null : haltedTasks.remove(task);
    if (previousState != null) {
      haltedStates.remove(previousState);
    }
    TaskState state = task.progress.getState();
    if (state == TASK_STATE_SUSPENDED || state == TASK_STATE_COMPENSATION_FAILED) {
      haltedTasks.put(task, state);
      haltedStates.add(state);
    }
  }

  private static void updateRunnableIndex(Task task) {
    if (task.isActive() && !task.progress.getBlocked()) {
      task.group.runnableTasks.add(task);
    } else {
      task.group.runnableTasks.remove(task);
    }
  }
}
