package dev.baton.core.state;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_UNSPECIFIED;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ArchivedTask;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.Limits;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskProgressOrBuilder;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of one task. Its payloads are in the history. It changes through {@link TaskTable}.
 */
public final class Task extends IntrusiveSet.Element {
  /** A collision answers a conflicting start as a repeated one. Neither runs a task. */
  private static final int REMEMBERED_DIGEST_BYTES = 6;

  // Copied from the header, which most commands then need not load from memory.
  private final String id;
  private final long instance;
  private final long startedAtMillis;

  TaskHeader header;
  final TaskProgress.Builder progress;
  OwnershipGroup group;
  TimerQueue.@Nullable Timer timeoutTimer;

  /** The step that was opened last, while it is open. It is stored with the progress. */
  @Nullable OpenStep latestStep;

  /** The other open steps, of which most tasks have none. */
  Map<Integer, OpenStep> earlierSteps = Map.of();

  /** Identifies the task's latest events in the {@link EventBuffer}. */
  long eventRunNumber = -1;

  /** This task's part of {@link TaskTable#getLiveHistoryBytes}. */
  int countedHistoryBytes;

  private long updateStamp;

  boolean isArchived;

  boolean isChangedByCommand;
  boolean isUnsaved;
  boolean isHeaderUnsaved;

  /** Whether {@code Keyspace.LIVE} has records of this task. */
  boolean isStored;

  Task(TaskHeader header, TaskProgress progress, OwnershipGroup group) {
    id = header.getTaskId();
    instance = header.getInstance();
    startedAtMillis = header.getStartedAtMillis();
    this.header = header;
    this.progress = progress.toBuilder();
    this.group = group;
  }

  public static boolean isFinalState(TaskState state) {
    return state == TASK_STATE_COMPLETED
        || state == TASK_STATE_FAILED
        || state == TASK_STATE_CANCELLED;
  }

  /** Decodes an archived task. Its group is a detached copy that keeps the last epoch and owner. */
  public static Task parseArchivedTask(byte[] value) {
    ArchivedTask archived = StoredValues.parseValue(ArchivedTask.parser(), value);
    return createArchivedTask(
        archived.getHeader(), archived.getProgress(), archived.getLastOwnership());
  }

  static Task createExpiredTask(ByteString digest) {
    return createArchivedTask(
        TaskHeader.newBuilder().setDigest(digest).build(),
        TaskProgress.getDefaultInstance(),
        GroupRecord.getDefaultInstance());
  }

  private static Task createArchivedTask(
      TaskHeader header, TaskProgress progress, GroupRecord lastOwnership) {
    Task task = new Task(header, progress, new OwnershipGroup(lastOwnership));
    task.isArchived = true;
    return task;
  }

  static ByteString truncateDigest(ByteString digest) {
    return digest.substring(0, Math.min(digest.size(), REMEMBERED_DIGEST_BYTES));
  }

  /** Returns whether a start with {@code digest} repeats this task's. */
  public boolean hasDigest(ByteString digest) {
    return header.getDigest().equals(digest)
        || (isExpired() && header.getDigest().equals(truncateDigest(digest)));
  }

  public String getId() {
    return id;
  }

  public long getInstance() {
    return instance;
  }

  public long getStartedAtMillis() {
    return startedAtMillis;
  }

  /** Returns the {@code update_stamp} of a checkpoint. It is not stored, and so 0 after a load. */
  public long getUpdateStamp() {
    return updateStamp;
  }

  public void setUpdateStamp(long updateStamp) {
    this.updateStamp = updateStamp;
  }

  public TaskHeader getHeader() {
    return header;
  }

  public TaskProgressOrBuilder getProgress() {
    return progress;
  }

  public OwnershipGroup getGroup() {
    return group;
  }

  public @Nullable OpenStep findOpenStep(int stepIndex) {
    return latestStep != null && latestStep.getIndex() == stepIndex
        ? latestStep
        : earlierSteps.get(stepIndex);
  }

  /** Returns a copy, in step order. */
  public List<OpenStep> getOpenSteps() {
    List<OpenStep> steps = new ArrayList<>(earlierSteps.values());
    if (latestStep != null) {
      steps.add(latestStep);
    }
    return steps;
  }

  public int getCompletedStepCount() {
    return progress.getStepCount() - getOpenStepCount();
  }

  void addEarlierStep(OpenStep step) {
    if (earlierSteps.isEmpty()) {
      earlierSteps = new TreeMap<>();
    }
    earlierSteps.put(step.getIndex(), step);
  }

  void removeEarlierStep(OpenStep step) {
    earlierSteps.remove(step.getIndex());
    if (earlierSteps.isEmpty()) {
      earlierSteps = Map.of();
    }
  }

  byte[] encodeProgress() {
    // A copy, because a reference written to an old object costs the garbage collector more.
    return (latestStep == null ? progress : progress.clone().setLatestStep(latestStep.record))
        .build()
        .toByteArray();
  }

  int getOpenStepCount() {
    return earlierSteps.size() + (latestStep == null ? 0 : 1);
  }

  public boolean isFinished() {
    return isFinalState(progress.getState());
  }

  /**
   * Returns whether the task has ended by compensating, and would do so again for a late success.
   */
  public boolean awaitsLateSuccess() {
    return progress.getDeclaredNotAppliedAtMillis() != 0
        && isFinished()
        && progress.getState() != TASK_STATE_COMPLETED
        && !progress.getTerminated();
  }

  /** Returns whether only the task's ID and digest are still retained. */
  public boolean isExpired() {
    return progress.getState() == TASK_STATE_UNSPECIFIED;
  }

  /** Returns whether the task's state allows its code to run. */
  public boolean isActive() {
    return progress.getState() == TASK_STATE_RUNNING
        || progress.getState() == TASK_STATE_COMPENSATING;
  }

  /** Returns whether only compensations, local and uninterruptible steps may still be scheduled. */
  public boolean isStopping() {
    return progress.getCancelRequested() || progress.getCompensating();
  }

  /** Returns whether no client has cancelled the task. It may have timed out. */
  public boolean isNeverCancelled() {
    return !progress.getCancelRequested()
        || (progress.getTimedOut() && !progress.getCancelledAfterTimeout());
  }

  /** Returns the log time at which the task times out, or {@link Long#MAX_VALUE} for never. */
  public long getPendingTimeoutMillis() {
    return header.getTimeoutAtMillis() == 0 || isStopping() || isFinished()
        ? Long.MAX_VALUE
        : header.getTimeoutAtMillis();
  }

  public boolean hasHistoryCapacity(long additionalBytes) {
    return progress.getHistoryBytes() + additionalBytes <= Limits.MAX_HISTORY_BYTES;
  }

  public StepId buildStepId(int stepIndex) {
    return StepId.newBuilder()
        .setTaskId(getId())
        .setInstance(getInstance())
        .setStepIndex(stepIndex)
        .build();
  }

  /** Returns whether {@code execution} may still update the task. */
  public boolean isCurrentExecution(ExecutionId execution) {
    return isActive() && isCurrentExecution(execution, group.getEpoch());
  }

  /** Returns whether {@code execution} is current once the task's group has {@code epoch}. */
  public boolean isCurrentExecution(ExecutionId execution, long epoch) {
    return isActive()
        && execution.getInstance() == getInstance()
        && execution.getEpoch() == epoch
        && execution.getGeneration() == progress.getGeneration();
  }

  public TaskSummary buildSummary(boolean isHeld) {
    TaskSummary.Builder summary =
        TaskSummary.newBuilder()
            .setTaskId(getId())
            .setInstance(getInstance())
            .setType(header.getType())
            .setTypeVersion(progress.getTypeVersion())
            .setState(progress.getState())
            .putAllLabels(header.getLabelsMap())
            .setStartedAtMillis(header.getStartedAtMillis())
            .setFinishedAtMillis(progress.getFinishedAtMillis())
            .setOwnerEpoch(group.getEpoch())
            .setHeld(isHeld)
            .setCursor(ByteString.copyFrom(StateKeys.encodeArchiveKey(getId())));
    if (group.record.hasOwner()) {
      summary.setOwner(group.record.getOwner());
    }
    return summary.build();
  }
}
