package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.ShardRecordOrBuilder;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. Only the appliers of committed entries change it. */
public final class ShardState {
  /** One write for many entries stores each task once. See journal/write-behind.md. */
  private static final long MAX_RECENT_EVENT_BYTES = 8 << 20;

  /** A chunk is sealed at this size, so that a read of one event copies few others. */
  private static final int TARGET_CHUNK_BYTES = 16 << 10;

  private final StateStore store;
  private final StateTransaction transaction;
  private final TimerQueue timers = new TimerQueue();
  private final OwnershipTable ownership;
  private final TaskTable tasks;
  private final StepTable steps;
  private final ShardRecord.Builder record =
      ShardRecord.newBuilder().setFormatVersion(FormatVersions.STORED_STATE);
  private final List<Task> unsealedTasks = new ArrayList<>();
  private long unsavedIndex;

  /** Loads the metadata of the live tasks in {@code store}. */
  public ShardState(StateStore store) {
    this.store = store;

    transaction = new StateTransaction(store);
    ownership = new OwnershipTable(transaction);
    tasks = new TaskTable(transaction, ownership, timers);
    steps = new StepTable(transaction, timers, tasks);
    store.scan(
        Keyspace.LIVE,
        new byte[] {StateKeys.GROUP},
        new byte[] {StateKeys.TASK + 1},
        new Loader()::loadValue);
  }

  /** Returns the store, which lacks the changes since {@link #saveChanges}. */
  public StateReader getStore() {
    return store;
  }

  public StateTransaction getTransaction() {
    return transaction;
  }

  public TimerQueue getTimers() {
    return timers;
  }

  public OwnershipTable getOwnership() {
    return ownership;
  }

  public TaskTable getTasks() {
    return tasks;
  }

  public StepTable getSteps() {
    return steps;
  }

  public ShardRecordOrBuilder getRecord() {
    return record;
  }

  public ShardRecord.Builder editRecord() {
    return record;
  }

  /** Returns the time of the latest applied entry. */
  public long getTimeMillis() {
    return record.getTimeMillis();
  }

  public boolean isProviderPaused(String provider) {
    return record.containsPausedProviders(provider);
  }

  /** Appends {@code event} to the task's history, and returns its sequence number. */
  public int appendEvent(Task task, HistoryEvent.Builder event) {
    TaskProgress.Builder progress = tasks.editProgress(task);
    int sequence = progress.getEventCount();
    byte[] value =
        event
            .setSequence(sequence)
            .setTimeMillis(getTimeMillis())
            .setOwnerEpoch(task.group.getEpoch())
            .build()
            .toByteArray();
    // Reads restore a body that is stored as a range, so it counts toward the history's limit.
    int eventBytes =
        value.length
            + InputBodies.getRemovedBytes(event.getStepScheduled().getDefinition().getRequest());
    progress.setEventCount(sequence + 1).setHistoryBytes(progress.getHistoryBytes() + eventBytes);
    record.setRecentEventBytes(record.getRecentEventBytes() + value.length);
    HistoryTail tail = editTail(task);
    if (tail.hasUnsealedEvents()) {
      progress.setKeylessEventMask(
          progress.getKeylessEventMask() | EventChunks.getMaskBit(sequence - 1));
    }
    tail.addEvent(UnsafeByteOperations.unsafeWrap(value));
    // Many reads skip the first event, which holds the input.
    if (sequence == 0 || tail.getUnsealedBytes() >= TARGET_CHUNK_BYTES) {
      tail.sealChunk();
    }
    return sequence;
  }

  /** Ends the entry at {@code appliedIndex}, and saves the changes if enough have accumulated. */
  public void finishEntry(long appliedIndex) {
    unsavedIndex = appliedIndex;
    if (record.getRecentEventBytes() >= MAX_RECENT_EVENT_BYTES) {
      sealChunksAndSave();
    }
  }

  /** Must be called at the same points of the log on every replica. */
  public void sealChunksAndSave() {
    for (Task task : unsealedTasks) {
      if (!task.isArchived) {
        task.sealChunk();
        tasks.markUnsaved(task);
      }
    }
    unsealedTasks.clear();
    record.clearRecentEventBytes();
    saveChanges();
  }

  /**
   * Writes the changes of all applied entries to the store. Must be called between entries. After a
   * failure they remain unsaved.
   */
  public void saveChanges() {
    if (unsavedIndex != 0) {
      transaction.putValue(Keyspace.LIVE, StateKeys.encodeShardKey(), record.build().toByteArray());
      transaction.commitMutations(unsavedIndex, tasks.listUnsavedChanges());
      tasks.markChangesSaved();
      unsavedIndex = 0;
    }
  }

  private HistoryTail editTail(Task task) {
    if (task.tail == null) {
      task.tail = new HistoryTail();
    }
    if (!task.tail.hasUnsealedEvents()) {
      unsealedTasks.add(task);
    }
    return task.tail;
  }

  private final class Loader {
    private @Nullable TaskHeader header;
    private @Nullable Task task;

    boolean loadValue(byte[] key, byte[] value) {
      switch (key[0]) {
        case StateKeys.GROUP ->
            ownership.addGroup(StoredValues.parseValue(GroupRecord.parser(), value));
        case StateKeys.SHARD ->
            loadShardRecord(StoredValues.parseValue(ShardRecord.parser(), value));
        case StateKeys.TASK -> loadTaskPart(key[StateKeys.TASK_PART_OFFSET], value);
        default -> throw new IllegalStateException("Unknown key tag=" + key[0]);
      }
      return true;
    }

    private void loadShardRecord(ShardRecord stored) {
      checkState(
          stored.getFormatVersion() == FormatVersions.STORED_STATE,
          "The stored state has format_version=%s, expected %s. Run the release that wrote it.",
          stored.getFormatVersion(),
          FormatVersions.STORED_STATE);
      record.mergeFrom(stored);
    }

    private void loadProgress(TaskProgress progress) {
      task =
          tasks.addTask(
              requireNonNull(header),
              progress.toBuilder().clearLatestStep().clearUnsealedEvents().build());
      for (ByteString event : progress.getUnsealedEventsList()) {
        editTail(task).addEvent(event);
      }
      if (progress.hasLatestStep()) {
        steps.loadLatestStep(task, progress.getLatestStep());
      }
    }

    private void loadTaskPart(byte part, byte[] value) {
      switch (part) {
        case StateKeys.HEADER_PART -> header = StoredValues.parseValue(TaskHeader.parser(), value);
        case StateKeys.PROGRESS_PART ->
            loadProgress(StoredValues.parseValue(TaskProgress.parser(), value));
        case StateKeys.OPEN_STEP_PART ->
            steps.loadEarlierStep(
                requireNonNull(task), StoredValues.parseValue(OpenStepRecord.parser(), value));
        default -> throw new IllegalStateException("Unknown task key part=" + part);
      }
    }
  }
}
