package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.baton.core.memory.IntList;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.TaskRecord.Flag;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.wire.Slice;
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
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a shard. A task is live, and in memory, until it has finished and has no open step,
 * late success or parent to wait for. It is then archived in the store.
 */
public final class TaskTable {
  private final List<Task> tasksChangedByCommand = new ArrayList<>();
  private final IntList unsavedTaskNumbers = new IntList();
  private final Map<String, Task> unsavedArchivedTasks = new HashMap<>();

  /** The state of each task that waits for an operator. */
  private final Map<Task, TaskState> haltedTasks = new LinkedHashMap<>();

  private final Set<Task> tasksAwaitingLateSuccess = new HashSet<>();
  private final Multiset<TaskState> haltedStates = EnumMultiset.create(TaskState.class);
  private final StateTransaction transaction;
  private final OwnershipTable ownership;
  private final TimerQueue timers;
  private final EventBuffer events;
  private final TaskMemory memory;
  private final TaskIndex liveTasks;

  /** Every task with a higher instance is live. It differs between replicas. */
  long maxArchivedInstance;

  TaskTable(
      StateTransaction transaction,
      OwnershipTable ownership,
      TimerQueue timers,
      EventBuffer events,
      TaskMemory memory) {
    this.memory = memory;
    liveTasks = new TaskIndex(memory);
    this.transaction = transaction;
    this.ownership = ownership;
    this.timers = timers;
    this.events = events;
  }

  public int getLiveTaskCount() {
    return liveTasks.getTaskCount();
  }

  public long getLiveHistoryBytes() {
    return memory.liveHistoryBytes;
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

  /** Returns the live tasks, in an order that differs between replicas. */
  public Stream<Task> streamLiveTasks() {
    return liveTasks.streamTasks();
  }

  /** Returns the live tasks in the order of {@link StateKeys#encodeArchiveKey}. */
  public Iterable<Task> getLiveTasks() {
    return getLiveTasks(/* fromSlot= */ 0);
  }

  /** As {@link #getLiveTasks()}, from the tasks of a hash slot on. */
  public Iterable<Task> getLiveTasks(int fromSlot) {
    return () ->
        Iterators.concat(
            Iterators.transform(
                liveTasks.iterateHashes(Integer.toUnsignedLong(fromSlot)),
                slot -> listLiveTasks(slot.intValue()).iterator()));
  }

  /** Returns the live tasks of one hash slot. */
  public List<Task> listLiveTasks(int slot) {
    return liveTasks.listTasks(slot);
  }

  /**
   * Returns an arbitrary live task or null, and other ones for the next values of {@code cursor}.
   */
  public @Nullable Task sampleLiveTask(int cursor) {
    return liveTasks.findTaskAtPosition(cursor);
  }

  /** Makes the lookups of these tasks that follow cheaper. */
  public void prefetchTasks(List<TaskKey> keys) {
    liveTasks.prefetchTasks(keys);
  }

  public @Nullable Task findLiveTask(TaskKey key) {
    return liveTasks.findTask(key);
  }

  public @Nullable Task findLiveTask(String taskId) {
    Task task = liveTasks.findTask(new TaskKey(taskId));
    if (task != null) {
      task.cacheId(taskId);
    }
    return task;
  }

  public @Nullable Task findLiveTask(StepId stepId) {
    Task task = findLiveTask(stepId.getTaskId());
    return task != null && task.getInstance() == stepId.getInstance() ? task : null;
  }

  public @Nullable OpenStep findOpenStep(StepId stepId) {
    Task task = findLiveTask(stepId);
    return task == null ? null : task.findOpenStep(stepId.getStepIndex());
  }

  /** Returns a live task, or an archived one whose latest changes the store does not hold yet. */
  public @Nullable Task findTaskOnHeap(String taskId) {
    Task task = findLiveTask(taskId);
    return task != null ? task : unsavedArchivedTasks.get(taskId);
  }

  /** Replaces an archived task by its digest, with which a repeated start is still recognized. */
  public void expireTask(Task task) {
    unsavedArchivedTasks.remove(task.getId());
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeArchiveKey(task.getId()),
        Task.encodeExpiredTask(task.getDigest()));
  }

  /**
   * Replaces the record of an archived task by a hash of its ID and a prefix of its digest. Returns
   * the new key, which the caller queues for expiry.
   */
  public byte[] rememberId(String taskId, ByteString digest) {
    unsavedArchivedTasks.remove(taskId);
    byte[] key = StateKeys.encodeRememberedIdKey(taskId);
    transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
    transaction.putValue(Keyspace.INDEX, key, Task.truncateDigest(digest).toByteArray());
    return key;
  }

  /** Returns the live, archived or expired task with this ID. */
  public @Nullable Task findTask(String taskId) {
    Task task = findTaskOnHeap(taskId);
    if (task != null) {
      return task;
    }
    byte[] value = transaction.getIndexValue(StateKeys.encodeArchiveKey(taskId));
    return value != null
        ? Task.parseArchivedTask(value)
        : parseRememberedId(transaction.getIndexValue(StateKeys.encodeRememberedIdKey(taskId)));
  }

  /**
   * As {@link #findTask}, for the ID of {@code start}, but without the store if the leader has read
   * it.
   */
  public @Nullable Task findStartedTask(StartTask start) {
    return isAbsentFromArchive(start)
        ? findLiveTask(start.getTaskId())
        : findTask(start.getTaskId());
  }

  /** Returns whether the leader's lookup shows that no finished task has the ID of the start. */
  public boolean isAbsentFromArchive(StartTask start) {
    return start.hasUnusedUntilInstance() && start.getUnusedUntilInstance() >= maxArchivedInstance;
  }

  /** Returns a read, for any thread, of an archived or expired task that is not on the heap. */
  public Supplier<@Nullable Task> prepareStoredTaskRead(String taskId) {
    var archiveRead = transaction.prepareIndexRead(StateKeys.encodeArchiveKey(taskId));
    var digestRead = transaction.prepareIndexRead(StateKeys.encodeRememberedIdKey(taskId));
    return () -> {
      // An expiry moves the ID from the first key to the second, so this order cannot miss it.
      byte[] value = archiveRead.get();
      return value != null ? Task.parseArchivedTask(value) : parseRememberedId(digestRead.get());
    };
  }

  private static @Nullable Task parseRememberedId(byte @Nullable [] digest) {
    return digest == null
        ? null
        : Task.parseArchivedTask(Task.encodeExpiredTask(ByteString.copyFrom(digest)));
  }

  /** Returns the live or archived task with this ID, unless it has expired. */
  public @Nullable Task findRetainedTask(String taskId) {
    Task task = findTask(taskId);
    return task == null || task.isExpired() ? null : task;
  }

  public Task createTask(TaskHeader header, TaskProgress progress) {
    Task task = Task.allocateTask(memory, Slice.encodeMessage(header));
    task.setFlag(Flag.HEADER_UNSAVED, true);
    editProgress(task).loadFields(Slice.encodeMessage(progress));
    addTask(task, header);
    return task;
  }

  /** Returns the task's progress for modification. */
  public ProgressEditor editProgress(Task task) {
    if (!task.hasFlag(Flag.CHANGED_BY_COMMAND)) {
      task.setFlag(Flag.CHANGED_BY_COMMAND, true);
      tasksChangedByCommand.add(task);
      // An archived task is saved with the transaction.
      if (!task.hasFlag(Flag.UNSAVED) && !task.isArchived()) {
        task.setFlag(Flag.UNSAVED, true);
        unsavedTaskNumbers.add(task.number);
      }
    }
    return new ProgressEditor(task);
  }

  /** {@code task} must be live, because the search index holds the labels of an archived one. */
  public void putLabels(Task task, Map<String, String> labels) {
    task.putBlob(
        TaskRecord.HEADER_ADDRESS,
        Slice.encodeMessage(task.getHeader().toBuilder().putAllLabels(labels).build()));
    task.setFlag(Flag.HEADER_UNSAVED | Flag.HAS_LABELS, true);
    editProgress(task);
  }

  public void changeVersion(Task task, int typeVersion) {
    leaveGroup(task);
    editProgress(task).editMessage(progress -> progress.setTypeVersion(typeVersion));
    joinGroup(task, task.getHeader());
  }

  /**
   * Indexes the tasks that a command has changed, and archives those that have nothing left open.
   */
  public void finishCommand(long nowMillis) {
    for (int index = 0; index < tasksChangedByCommand.size(); index++) {
      Task task = tasksChangedByCommand.get(index);
      task.setFlag(Flag.CHANGED_BY_COMMAND, false);
      updateHaltedIndex(task);
      updateLateSuccessIndex(task);
      if (task.isFinished()
          && !task.isArchived()
          && task.getOpenStepCount() == 0
          && !task.hasFlag(Flag.AWAITS_LATE_SUCCESS)
          && !task.isRetainedByParent()) {
        liveTasks.removeTask(task);
        archiveTask(task, nowMillis);
      }
      if (task.isArchived()) {
        saveArchivedTask(task);
      } else {
        updateRunnableIndex(task);
      }
    }
    tasksChangedByCommand.clear();
  }

  int getUnsavedTaskCount() {
    return unsavedTaskNumbers.size();
  }

  /** Returns the changed records of the live tasks in key order, which the store sorts fastest. */
  List<Mutation> listUnsavedChanges() {
    Task[] tasks = new Task[unsavedTaskNumbers.size()];
    Arrays.setAll(tasks, index -> memory.getTask(unsavedTaskNumbers.get(index)));
    Arrays.sort(tasks, Comparator.comparingLong(Task::getInstance));
    List<Mutation> mutations = new ArrayList<>();
    for (Task task : tasks) {
      LiveRecords.addMutations(task, mutations);
    }
    return mutations;
  }

  /** Frees the memory of the archived tasks. */
  void markChangesSaved() {
    while (!unsavedTaskNumbers.isEmpty()) {
      LiveRecords.markSaved(memory.getTask(unsavedTaskNumbers.removeLast()));
    }
    unsavedArchivedTasks.clear();
  }

  /** Removes the timer of the task's timeout, if there is one. */
  public void cancelTimeout(Task task) {
    setTimeout(task, Long.MAX_VALUE);
  }

  private void setTimeout(Task task, long dueAtMillis) {
    int number = task.getInt(TaskRecord.TIMEOUT_TIMER_NUMBER);
    task.putInt(
        TaskRecord.TIMEOUT_TIMER_NUMBER,
        timers.replaceTimer(number, dueAtMillis, task, TimerQueue.TASK_TIMEOUT_INDEX));
  }

  public void queueForExpiry(Task task, long nowMillis) {
    transaction.putValue(
        Keyspace.INDEX,
        StateKeys.encodeExpiryKey(StateKeys.HISTORY_EXPIRY, nowMillis, task.getInstance()),
        task.getId().getBytes(UTF_8));
  }

  /** Indexes a new or loaded task, which has its progress. */
  void addTask(Task task, TaskHeader header) {
    joinGroup(task, header);
    liveTasks.addTask(task);
    updateRunnableIndex(task);
    updateHaltedIndex(task);
    updateLateSuccessIndex(task);
    setTimeout(task, task.getPendingTimeoutMillis());
  }

  /** Frees the ID of a task that the current command has completed, and that has nothing open. */
  public void archiveEarlierRun(Task task, long nowMillis) {
    liveTasks.removeTask(task);
    String runId = RunIds.formatRunId(task.getId(), task.getInstance());
    task.putBlob(
        TaskRecord.HEADER_ADDRESS,
        Slice.encodeMessage(task.getHeader().toBuilder().setTaskId(runId).build()));
    task.cacheId(runId);
    // Another view of the task may have cached its former ID.
    tasksChangedByCommand.set(tasksChangedByCommand.indexOf(task), task);
    archiveTask(task, nowMillis);
  }

  private void archiveTask(Task task, long nowMillis) {
    maxArchivedInstance = Math.max(maxArchivedInstance, task.getInstance());
    leaveGroup(task);
    task.markArchived(task.getGroup().getArchivedRecord());
    events.markArchived(task);
    SearchIndex.addTask(transaction, task);
    queueForExpiry(task, nowMillis);
  }

  private void saveArchivedTask(Task task) {
    unsavedArchivedTasks.put(task.getId(), task);
    transaction.putValue(
        Keyspace.INDEX, StateKeys.encodeArchiveKey(task.getId()), task.encodeArchivedTask());
  }

  private void joinGroup(Task task, TaskHeader header) {
    OwnershipGroup group = ownership.getOrCreateGroup(header, task.getProgress().getTypeVersion());
    task.putInt(TaskRecord.GROUP_NUMBER, group.number);
    group.taskCount++;
  }

  private static void leaveGroup(Task task) {
    task.getGroup().taskCount--;
    task.getGroup().setRunnable(task, false);
  }

  private void updateLateSuccessIndex(Task task) {
    boolean awaitsLateSuccess = task.awaitsLateSuccess();
    if (awaitsLateSuccess != task.hasFlag(Flag.AWAITS_LATE_SUCCESS)) {
      task.setFlag(Flag.AWAITS_LATE_SUCCESS, awaitsLateSuccess);
      if (awaitsLateSuccess) {
        tasksAwaitingLateSuccess.add(task);
      } else {
        tasksAwaitingLateSuccess.remove(task);
      }
    }
  }

  private void updateHaltedIndex(Task task) {
    if (task.hasFlag(Flag.HALTED)) {
      task.setFlag(Flag.HALTED, false);
      haltedStates.remove(haltedTasks.remove(task));
    }
    TaskState state = task.getProgress().getState();
    if (state == TASK_STATE_SUSPENDED || state == TASK_STATE_COMPENSATION_FAILED) {
      task.setFlag(Flag.HALTED, true);
      haltedTasks.put(task, state);
      haltedStates.add(state);
    }
  }

  private static void updateRunnableIndex(Task task) {
    task.getGroup().setRunnable(task, !task.getProgress().getBlocked() && task.isActive());
  }
}
