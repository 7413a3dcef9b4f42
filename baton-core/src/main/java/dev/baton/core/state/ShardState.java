package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.ShardRecordOrBuilder;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. Only the appliers of committed entries change it. */
public final class ShardState {
  /**
   * The log makes the state durable, and one write for many entries stores each task once. Under
   * load, a snapshot usually comes before these limits. See journal/write-behind.md.
   */
  private static final long MIN_SAVE_INTERVAL_MILLIS = 20_000;

  /** Each shard has its own interval, because simultaneous saves would block the shard threads. */
  private static final long SAVE_INTERVAL_SPREAD_MILLIS = 10_000;

  /** Bounds the time for which a save occupies the shard's thread. */
  private static final int MAX_UNSAVED_RECORD_COUNT = 25_000;

  /** Applies to events and to other values, separately. */
  private static final int MAX_UNSAVED_BYTES = 4 << 20;

  private final StateStore store;
  private final StateTransaction transaction;
  private final TaskMemory memory = TaskMemory.createForShard();
  private final TimerQueue timers = new TimerQueue(memory);
  private final EventBuffer events = new EventBuffer();
  private final OwnershipTable ownership;
  private final TaskTable tasks;
  private final StepTable steps;
  private final ConflictTable conflicts;
  private final AttachmentTable attachments;
  private final MessageOutbox outbox;
  private final ScheduleTable schedules;
  private final StopLog stops = new StopLog();
  private final ShardRecord.Builder record =
      ShardRecord.newBuilder().setFormatVersion(FormatVersions.OLDEST_LOG_ENTRY);
  private final long saveIntervalMillis;
  private long unsavedIndex;
  private long savedAtMillis;

  /** Each read of an empty map in {@link #record} allocates one. */
  private boolean hasPausedProviders;

  /** No live task has an instance up to this one. It is a cache, and not replicated. */
  private long lastFinishedSurvivorInstance;

  /** Loads the metadata of the live tasks in {@code store}. */
  public ShardState(StateStore store) {
    this(store, /* shard= */ 0, /* shardCount= */ 1);
  }

  /** As the other constructor. {@code shard} and {@code shardCount} select the save interval. */
  public ShardState(StateStore store, int shard, int shardCount) {
    this.store = store;
    saveIntervalMillis =
        MIN_SAVE_INTERVAL_MILLIS + SAVE_INTERVAL_SPREAD_MILLIS * shard / shardCount;
    transaction = new StateTransaction(store);
    ownership = new OwnershipTable(transaction, memory);
    tasks = new TaskTable(transaction, ownership, timers, events, memory);
    steps = new StepTable(transaction, timers, tasks, memory);
    conflicts = new ConflictTable(store, transaction);
    attachments = new AttachmentTable(transaction, tasks);
    schedules = new ScheduleTable(store, transaction);
    outbox = new MessageOutbox(store, transaction, record);
    store.scan(
        Keyspace.LIVE,
        new byte[] {StateKeys.GROUP},
        new byte[] {StateKeys.TASK + 1},
        new Loader()::loadValue);
    steps.indexOverdueSteps(getTimeMillis());
  }

  /** Returns the store, which lacks the changes since {@link #saveChanges}. */
  public StateReader getStore() {
    return store;
  }

  EventBuffer getEvents() {
    return events;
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

  public ConflictTable getConflicts() {
    return conflicts;
  }

  public AttachmentTable getAttachments() {
    return attachments;
  }

  public MessageOutbox getOutbox() {
    return outbox;
  }

  public ScheduleTable getSchedules() {
    return schedules;
  }

  public StopLog getStops() {
    return stops;
  }

  /** Lets the store read ahead what the next expiries need. */
  public void prefetchExpiries() {
    store.prefetchExpiries(record.getHistoryExpiryCursor().toByteArray());
  }

  public ShardRecordOrBuilder getRecord() {
    return record;
  }

  public ShardRecord.Builder editRecord() {
    return record;
  }

  /** Returns whether the current entry must be applied by the rules of format 3. */
  public boolean isFormat3() {
    return record.getFormatVersion() == 3;
  }

  /** Returns whether the current entry must be applied by the rules of format 3 or 4. */
  public boolean isBeforeFormat5() {
    return record.getFormatVersion() < 5;
  }

  /** Returns whether the current entry must be applied by the rules of formats 3 to 5. */
  public boolean isBeforeFormat6() {
    return record.getFormatVersion() < 6;
  }

  /** Returns whether the current entry must be applied by the rules of formats 3 to 6. */
  public boolean isBeforeFormat7() {
    return record.getFormatVersion() < 7;
  }

  /** Returns calendar time, which is shown to users and drives no timer, minus log time. */
  public long getCalendarOffsetMillis() {
    return record.getClockOffsets().getCalendarOffsetMillis();
  }

  public long getCalendarMillis() {
    return getTimeMillis() + getCalendarOffsetMillis();
  }

  /** Returns the calendar time of the task's next event, which is not before its last one. */
  public long getCalendarMillis(Task task) {
    return task.getProgress().getEventCount() == 0
        ? getCalendarMillis()
        : Math.max(
            getCalendarMillis(), getTimeMillis() + task.getProgress().getCalendarOffsetMillis());
  }

  /** Returns the log time of the latest applied entry. */
  public long getTimeMillis() {
    return record.getTimeMillis();
  }

  /** Returns whether an operator has to say if the disks are current. */
  public boolean isDataLossSuspected() {
    return record.getDataLossesCount() > 0
        && !record.getDataLossesList().stream().allMatch(DataLoss::getAccepted);
  }

  /**
   * What a timeout waits for may be in the lost writes, so it waits for the operator's decision.
   */
  public boolean areTimeoutsHeld(Task task) {
    return isDataLossSuspected()
        && DataLosses.isSurvivor(task, record.getDataLossesList().getLast());
  }

  /**
   * Returns the number of tasks that wait for a release. It scans them while a survivor is left.
   */
  public long countHeldTasks() {
    long lastInstance =
        record.getDataLossesCount() == 0
            ? 0
            : Math.max(
                record.getDataLossesList().getLast().getLastInstance(),
                record.getLastRestartedInstance());
    if (lastInstance <= lastFinishedSurvivorInstance) {
      return 0;
    }
    List<Task> survivors =
        tasks.streamLiveTasks().filter(task -> task.getFirstInstance() <= lastInstance).toList();
    if (survivors.isEmpty()) {
      lastFinishedSurvivorInstance = lastInstance;
    }
    return survivors.stream().filter(task -> DataLosses.isHeld(this, task)).count();
  }

  public boolean hasPausedProviders() {
    return hasPausedProviders;
  }

  /** {@code attribution} is null to resume the provider. */
  public void setProviderPaused(String provider, @Nullable Attribution attribution) {
    if (attribution == null) {
      record.removePausedProviders(provider);
    } else {
      record.putPausedProviders(provider, attribution);
    }
    hasPausedProviders = record.getPausedProvidersCount() > 0;
  }

  public boolean isProviderPaused(String provider) {
    return hasPausedProviders && record.containsPausedProviders(provider);
  }

  /** Appends {@code event} to the task's history, and returns its sequence number. */
  public int appendEvent(Task task, HistoryEvent.Builder event) {
    startEvent(task).writeFields(event.build());
    return finishEvent(task, /* removedBytes= */ 0);
  }

  /**
   * As {@link #appendEvent}, for a caller that serializes the event's kind itself. It must then
   * call {@link #finishEvent}.
   */
  public WireWriter startEvent(Task task) {
    return events
        .startEvent()
        .writeInt(HistoryEvent.SEQUENCE_FIELD_NUMBER, task.getProgress().getEventCount())
        .writeLong(HistoryEvent.TIME_MILLIS_FIELD_NUMBER, getCalendarMillis(task))
        .writeLong(HistoryEvent.OWNER_EPOCH_FIELD_NUMBER, task.getGroup().getEpoch());
  }

  /**
   * Returns the event's sequence number.
   *
   * @param removedBytes the size of a body that is stored as a range. Reads restore it, so it
   *     counts toward the history's limit.
   */
  public int finishEvent(Task task, int removedBytes) {
    int sequence = task.getProgress().getEventCount();
    int eventBytes = events.finishEvent(task, sequence) + removedBytes;
    tasks.editProgress(task).countEvent(getCalendarMillis(task) - getTimeMillis(), eventBytes);
    return sequence;
  }

  /** Ends the entry at {@code appliedIndex}, and saves the changes if enough have accumulated. */
  public void finishEntry(long appliedIndex) {
    timers.advanceWheel(getTimeMillis());
    steps.indexOverdueSteps(getTimeMillis());
    unsavedIndex = appliedIndex;
    if (getTimeMillis() - savedAtMillis >= saveIntervalMillis
        || tasks.getUnsavedTaskCount() + transaction.getMutationCount() >= MAX_UNSAVED_RECORD_COUNT
        || transaction.getValueBytes() >= MAX_UNSAVED_BYTES) {
      saveChanges();
    } else if (events.getSizeBytes() >= MAX_UNSAVED_BYTES) {
      events.moveEvents(store);
    }
  }

  /**
   * Writes the changes of all applied entries to the store. Must be called between entries. After a
   * failure they remain unsaved.
   */
  public void saveChanges() {
    if (unsavedIndex != 0) {
      events.moveEvents(store);
      transaction.putValue(Keyspace.LIVE, StateKeys.encodeShardKey(), record.build().toByteArray());
      transaction.commitMutations(unsavedIndex, tasks.listUnsavedChanges());
      tasks.markChangesSaved();
      unsavedIndex = 0;
      savedAtMillis = getTimeMillis();
    }
  }

  private final class Loader {

    private @Nullable Task lastTask;

    boolean loadValue(byte[] key, byte[] value) {
      switch (key[0]) {
        case StateKeys.GROUP ->
            ownership.addGroup(StoredValues.parseValue(GroupRecord.parser(), value));
        case StateKeys.SHARD ->
            loadShardRecord(StoredValues.parseValue(ShardRecord.parser(), value));
        case StateKeys.TASK ->
            loadTaskPart(key[StateKeys.TASK_PART_OFFSET], Slice.wrapArray(value));
        default -> throw new IllegalStateException("Unknown key tag=" + key[0]);
      }
      return true;
    }

    private void loadShardRecord(ShardRecord stored) {
      checkState(
          FormatVersions.isSupported(stored.getFormatVersion()),
          "The stored state has format_version=%s, expected %s to %s. Run the release that wrote it.",
          stored.getFormatVersion(),
          FormatVersions.OLDEST_LOG_ENTRY,
          FormatVersions.STORED_STATE);
      record.mergeFrom(stored);
      tasks.maxArchivedInstance = stored.getLastInstance();
      hasPausedProviders = stored.getPausedProvidersCount() > 0;
      timers.advanceWheel(getTimeMillis());
    }

    private void loadProgress(Task task, Slice progress) {
      Slice latestStep = new ProgressEditor(task).loadFields(progress);
      task.setFlag(TaskRecord.Flag.STORED, true);
      tasks.addTask(task, task.getHeader());
      if (latestStep != null) {
        steps.loadLatestStep(task, latestStep);
      }
    }

    private void loadTaskPart(byte part, Slice value) {
      switch (part) {
        case StateKeys.HEADER_PART -> lastTask = Task.allocateTask(memory, value);
        case StateKeys.PROGRESS_PART -> loadProgress(requireNonNull(lastTask), value);
        case StateKeys.OPEN_STEP_PART -> steps.loadEarlierStep(requireNonNull(lastTask), value);
        default -> throw new IllegalStateException("Unknown task key part=" + part);
      }
    }
  }
}
