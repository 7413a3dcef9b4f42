package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_UNSPECIFIED;

import com.google.protobuf.ByteString;
import dev.baton.core.memory.RecordPool;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ParentLink;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.RunIdentity;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import dev.baton.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A view of one task's metadata. Its payloads are in the history. It changes through {@link
 * TaskTable}.
 *
 * <p>Each lookup creates another view, and the views of one task are equal. A view may outlast its
 * task, which then appears expired. It is confined to the shard's thread, unless it comes from
 * {@link #parseArchivedTask}.
 */
public final class Task extends TaskRecord {
  /** A collision answers a conflicting start as a repeated one. Neither runs a task. */
  private static final int REMEMBERED_DIGEST_BYTES = 6;

  private @Nullable String id;

  Task(TaskMemory memory, int number) {
    super(memory, number);
  }

  /** Returns a task without progress and without a group. */
  static Task allocateTask(TaskMemory memory, Slice header) {
    int number = memory.tasks.allocateRecord();
    int flags = 0;
    for (var field = new WireReader(header); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case TaskHeader.INSTANCE_FIELD_NUMBER ->
            memory.tasks.putLong(number, INSTANCE, field.getLong());
        case TaskHeader.STARTED_AT_MILLIS_FIELD_NUMBER ->
            memory.tasks.putLong(number, STARTED_AT_MILLIS, field.getLong());
        case TaskHeader.TIMEOUT_AT_MILLIS_FIELD_NUMBER ->
            memory.tasks.putLong(number, TIMEOUT_AT_MILLIS, field.getLong());
        case TaskHeader.TRACE_PARENT_FIELD_NUMBER -> flags |= Flag.HAS_TRACE_PARENT;
        case TaskHeader.LABELS_FIELD_NUMBER -> flags |= Flag.HAS_LABELS;
        case TaskHeader.PARENT_FIELD_NUMBER, TaskHeader.RUN_SEED_FIELD_NUMBER ->
            flags |= Flag.HAS_DERIVED_IDENTITY;
        default -> {}
      }
    }
    Task task = memory.getTask(number);
    task.putBlob(HEADER_ADDRESS, header);
    task.setFlag(flags, true);
    return task;
  }

  public static boolean isFinalState(TaskState state) {
    return state == TASK_STATE_COMPLETED
        || state == TASK_STATE_FAILED
        || state == TASK_STATE_CANCELLED;
  }

  /** Decodes an archived task. Its group is a detached copy that keeps the last epoch and owner. */
  public static Task parseArchivedTask(byte[] value) {
    Slice header = Slice.EMPTY;
    Slice progress = Slice.EMPTY;
    GroupRecord lastOwnership = GroupRecord.getDefaultInstance();
    for (var field = new WireReader(Slice.wrapArray(value)); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case ArchivedTask.HEADER_FIELD_NUMBER -> header = field.getSlice();
        case ArchivedTask.PROGRESS_FIELD_NUMBER -> progress = field.getSlice();
        case ArchivedTask.LAST_OWNERSHIP_FIELD_NUMBER ->
            lastOwnership = field.getSlice().parseMessage(GroupRecord.parser());
        default -> {}
      }
    }
    Task task = allocateTask(TaskMemory.createForOneTask(), header);
    task.markArchived(lastOwnership);
    new ProgressEditor(task).loadFields(progress);
    return task;
  }

  /** Returns the archive record of a task of which only the digest is left. */
  static byte[] encodeExpiredTask(ByteString digest) {
    return ArchivedTask.newBuilder()
        .setHeader(TaskHeader.newBuilder().setDigest(digest))
        .build()
        .toByteArray();
  }

  byte[] encodeArchivedTask() {
    WireWriter archived =
        memory
            .scratch
            .clear()
            .writeMessage(ArchivedTask.HEADER_FIELD_NUMBER, getBlob(HEADER_ADDRESS));
    int progressOffset = archived.startMessage(ArchivedTask.PROGRESS_FIELD_NUMBER);
    return getProgress()
        .writeFields(archived, /* latestStep= */ null)
        .finishMessage(progressOffset)
        .writeMessage(ArchivedTask.LAST_OWNERSHIP_FIELD_NUMBER, getGroup().record)
        .getSlice()
        .copyBytes();
  }

  /** A finished task keeps its last epoch and owner, in a group of its own. */
  void markArchived(GroupRecord lastOwnership) {
    memory.liveHistoryBytes -= getProgress().getHistoryBytes();
    setFlag(Flag.ARCHIVED, true);
    putInt(GROUP_NUMBER, memory.addGroup(lastOwnership).number);
  }

  boolean isArchived() {
    return hasFlag(Flag.ARCHIVED);
  }

  static ByteString truncateDigest(ByteString digest) {
    return digest.substring(0, Math.min(digest.size(), REMEMBERED_DIGEST_BYTES));
  }

  /** Returns whether a start with {@code digest} repeats this task's. */
  public boolean hasDigest(ByteString digest) {
    ByteString savedDigest = getDigest();
    return savedDigest.equals(digest)
        || (isExpired() && savedDigest.equals(truncateDigest(digest)));
  }

  /** Throws if the task has left the memory, unless this view has returned the ID before. */
  public String getId() {
    if (id == null) {
      checkInMemory();
      id = getIdBytes().decodeText();
    }
    return id;
  }

  void cacheId(String taskId) {
    id = taskId;
  }

  Slice getIdBytes() {
    return findHeaderField(TaskHeader.TASK_ID_FIELD_NUMBER).getSlice();
  }

  TaskKey buildKey() {
    return new TaskKey(getIdBytes());
  }

  /** Returns the instance of the task's first run. */
  public long getFirstInstance() {
    long firstInstance = findHeaderField(TaskHeader.FIRST_INSTANCE_FIELD_NUMBER).getLong();
    return firstInstance == 0 ? getInstance() : firstInstance;
  }

  /** Returns null for the task's first run. */
  public @Nullable String findPreviousRunId() {
    long instance = findHeaderField(TaskHeader.PREVIOUS_INSTANCE_FIELD_NUMBER).getLong();
    return instance == 0 ? null : RunIds.formatRunId(RunIds.parseTaskId(getId()), instance);
  }

  public long getStartedAtMillis() {
    return getLong(STARTED_AT_MILLIS);
  }

  /** Returns the {@code update_stamp} of a checkpoint. It is not stored, and so 0 after a load. */
  public long getUpdateStamp() {
    return getLong(UPDATE_STAMP);
  }

  public void setUpdateStamp(long updateStamp) {
    putLong(UPDATE_STAMP, updateStamp);
  }

  /** Returns a copy. It costs a parse. */
  public TaskHeader getHeader() {
    return getBlob(HEADER_ADDRESS).parseMessage(TaskHeader.parser());
  }

  public ByteString getDigest() {
    return findHeaderField(TaskHeader.DIGEST_FIELD_NUMBER).getSlice().copyByteString();
  }

  public String getType() {
    return findHeaderField(TaskHeader.TYPE_FIELD_NUMBER).getSlice().decodeText();
  }

  /** Returns a copy. */
  public Map<String, String> getLabels() {
    return hasFlag(Flag.HAS_LABELS) ? getHeader().getLabelsMap() : Map.of();
  }

  private WireReader findHeaderField(int fieldNumber) {
    return WireReader.findField(getBlob(HEADER_ADDRESS), fieldNumber);
  }

  public String getTraceParent() {
    return hasFlag(Flag.HAS_TRACE_PARENT)
        ? findHeaderField(TaskHeader.TRACE_PARENT_FIELD_NUMBER).getSlice().decodeText()
        : "";
  }

  /** Returns null unless this is a child task. */
  public @Nullable ParentLink findParent() {
    WireReader field = findHeaderField(TaskHeader.PARENT_FIELD_NUMBER);
    return field.isPresent() ? field.getSlice().parseMessage(ParentLink.parser()) : null;
  }

  public RunIdentity buildIdentity() {
    return RunIdentity.of(
        getId(),
        findHeaderField(TaskHeader.PARENT_FIELD_NUMBER).isPresent(),
        findHeaderField(TaskHeader.RUN_SEED_FIELD_NUMBER).getLong(),
        getInstance(),
        getStartedAtMillis());
  }

  /** Returns whether this is a child or a later run, without reading the header. */
  public boolean hasDerivedIdentity() {
    return hasFlag(Flag.HAS_DERIVED_IDENTITY);
  }

  public int getAncestorCount() {
    ParentLink parent = findParent();
    return parent == null ? 0 : parent.getDepth();
  }

  /** Returns whether the task has completed, and its parent can still compensate it. */
  public boolean isRetainedByParent() {
    return getProgress().getState() == TASK_STATE_COMPLETED
        && getProgress().findField(TaskProgress.RETAINED_BY_PARENT_FIELD_NUMBER).isPresent();
  }

  public Progress getProgress() {
    return new Progress(this);
  }

  /** Returns a copy, oldest first. */
  public List<QueuedSignal> listQueuedSignals() {
    return hasFlag(Flag.HAS_QUEUED_SIGNALS)
        ? getProgress().buildMessage().getQueuedSignalsList()
        : List.of();
  }

  public OwnershipGroup getGroup() {
    return memory.getGroup(getInt(GROUP_NUMBER));
  }

  public @Nullable OpenStep findOpenStep(int stepIndex) {
    var step = new OpenStep(this, stepIndex);
    return step.findAddress() == RecordPool.NONE ? null : step;
  }

  /** Returns a copy, in step order. */
  public List<OpenStep> getOpenSteps() {
    int count = getOpenStepCount();
    List<OpenStep> steps = new ArrayList<>(count);
    for (int position = 0; position < count; position++) {
      steps.add(new OpenStep(this, StepList.getStepIndex(this, position)));
    }
    return steps;
  }

  public int getOpenStepCount() {
    return StepList.countSteps(this);
  }

  public int getCompletedStepCount() {
    return getProgress().getStepCount() - getOpenStepCount();
  }

  public boolean isFinished() {
    return isFinalState(getProgress().getState());
  }

  /**
   * Returns whether the task has ended by compensating, and would do so again for a late success.
   */
  public boolean awaitsLateSuccess() {
    return isFinished()
        && getProgress().getState() != TASK_STATE_COMPLETED
        && !getProgress().getTerminated()
        && getProgress()
                .findField(TaskProgress.DECLARED_NOT_APPLIED_AT_MILLIS_FIELD_NUMBER)
                .getLong()
            != 0;
  }

  /** Returns whether only the task's ID and digest are still retained. */
  public boolean isExpired() {
    return getProgress().getState() == TASK_STATE_UNSPECIFIED;
  }

  /** Returns whether the task's state allows its code to run. */
  public boolean isActive() {
    TaskState state = getProgress().getState();
    return state == TASK_STATE_RUNNING || state == TASK_STATE_COMPENSATING;
  }

  /** Returns whether only compensations, local and uninterruptible steps may still be scheduled. */
  public boolean isStopping() {
    return getProgress().getCancelRequested() || getProgress().getCompensating();
  }

  /** Returns whether no client has cancelled the task. It may have timed out. */
  public boolean isNeverCancelled() {
    if (!getProgress().getCancelRequested()) {
      return true;
    }
    TaskProgress message = getProgress().buildMessage();
    return message.getTimedOut() && !message.getCancelledAfterTimeout();
  }

  /** Returns the log time at which the task times out, or {@link Long#MAX_VALUE} for never. */
  public long getPendingTimeoutMillis() {
    return getLong(TIMEOUT_AT_MILLIS) == 0 || isStopping() || isFinished()
        ? Long.MAX_VALUE
        : getLong(TIMEOUT_AT_MILLIS);
  }

  public boolean hasHistoryCapacity(long additionalBytes) {
    return getProgress().getHistoryBytes() + additionalBytes <= Limits.MAX_HISTORY_BYTES;
  }

  public StepId buildStepId(int stepIndex) {
    return StepId.newBuilder()
        .setTaskId(getId())
        .setInstance(getInstance())
        .setStepIndex(stepIndex)
        .build();
  }

  /** Returns whether {@code execution} is current once the task's group has {@code epoch}. */
  public boolean isCurrentExecution(ExecutionId execution, long epoch) {
    return execution.getEpoch() == epoch
        && hasGeneration(execution.getInstance(), execution.getGeneration());
  }

  /**
   * Returns whether an execution with these values may update the task, if it has the group's
   * epoch.
   */
  public boolean hasGeneration(long instance, int generation) {
    return isActive() && instance == getInstance() && generation == getProgress().getGeneration();
  }

  public TaskSummary buildSummary(boolean isHeld) {
    OwnershipGroup group = getGroup();
    TaskSummary.Builder summary =
        TaskSummary.newBuilder()
            .setTaskId(getId())
            .setInstance(getInstance())
            .setType(getType())
            .setTypeVersion(getProgress().getTypeVersion())
            .setState(getProgress().getState())
            .setStartedAtMillis(getStartedAtMillis())
            .setFinishedAtMillis(
                getProgress().findField(TaskProgress.FINISHED_AT_MILLIS_FIELD_NUMBER).getLong())
            .setOwnerEpoch(group.getEpoch())
            .setHeld(isHeld)
            .setCursor(ByteString.copyFrom(StateKeys.encodeArchiveKey(getId())));
    if (hasFlag(Flag.HAS_LABELS)) {
      summary.putAllLabels(getLabels());
    }
    if (group.record.hasOwner()) {
      summary.setOwner(group.record.getOwner());
    }
    ParentLink parent = findParent();
    if (parent != null) {
      summary.setParentTaskId(parent.getTaskId());
    }
    String previousRunId = findPreviousRunId();
    if (previousRunId != null) {
      summary.setPreviousRunId(previousRunId).setEarlierRunCount(getHeader().getEarlierRunCount());
    }
    return summary.build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Task task
        && getInstance() == task.getInstance()
        && memory.equals(task.memory);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getInstance());
  }
}
