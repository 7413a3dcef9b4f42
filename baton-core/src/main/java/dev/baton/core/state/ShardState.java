package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.ShardRecordOrBuilder;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. Only the appliers of committed entries change it. */
public final class ShardState {
  private final StateStore store;
  private final HistoryReader histories;
  private final StateTransaction transaction;
  private final TimerQueue timers = new TimerQueue();
  private final OwnershipTable ownership;
  private final TaskTable tasks;
  private final StepTable steps;
  private final ShardRecord.Builder record =
      ShardRecord.newBuilder().setFormatVersion(FormatVersions.STORED_STATE);

  /** Loads the metadata of the live tasks in {@code store}. */
  public ShardState(StateStore store) {
    this.store = store;
    histories = new HistoryReader(store);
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

  public StateStore getStore() {
    return store;
  }

  public HistoryReader getHistories() {
    return histories;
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
    progress.setEventCount(sequence + 1).setHistoryBytes(progress.getHistoryBytes() + value.length);
    transaction.putValue(
        Keyspace.HISTORY, StateKeys.encodeEventKey(task.getInstance(), sequence), value);
    return sequence;
  }

  /** Writes the changes of the entry at {@code appliedIndex} to the store. */
  public void commitEntry(long appliedIndex) {
    tasks.saveProgress();
    transaction.putValue(Keyspace.LIVE, StateKeys.encodeShardKey(), record.build().toByteArray());
    transaction.commitMutations(appliedIndex);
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
      task = tasks.addTask(requireNonNull(header), progress.toBuilder().clearLatestStep().build());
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
