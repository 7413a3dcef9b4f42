package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.state.TaskRecord.Flag;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import dev.baton.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A view of a task's {@link TaskProgress}. The fields that frequent commands read have a getter,
 * and {@link #buildMessage} has all of them.
 */
public sealed class Progress permits ProgressEditor {
  final Task task;

  Progress(Task task) {
    this.task = task;
  }

  public final TaskState getState() {
    return requireNonNull(TaskState.forNumber(task.getInt(TaskRecord.STATE)));
  }

  public final int getTypeVersion() {
    return task.getInt(TaskRecord.TYPE_VERSION);
  }

  public final int getGeneration() {
    return task.getInt(TaskRecord.GENERATION);
  }

  public final int getEventCount() {
    return task.getInt(TaskRecord.EVENT_COUNT);
  }

  public final int getStepCount() {
    return task.getInt(TaskRecord.STEP_COUNT);
  }

  public final long getHistoryBytes() {
    return task.getInt(TaskRecord.HISTORY_BYTES);
  }

  public final long getLastResultAtMillis() {
    return task.getLong(TaskRecord.LAST_RESULT_AT_MILLIS);
  }

  public final long getCalendarOffsetMillis() {
    return task.getLong(TaskRecord.CALENDAR_OFFSET_MILLIS);
  }

  public final boolean getBlocked() {
    return task.hasFlag(Flag.BLOCKED);
  }

  public final boolean getCancelRequested() {
    return task.hasFlag(Flag.CANCEL_REQUESTED);
  }

  public final boolean getCompensating() {
    return task.hasFlag(Flag.COMPENSATING);
  }

  public final boolean getTerminated() {
    return task.hasFlag(Flag.TERMINATED);
  }

  public final boolean getHasSkippedCompensation() {
    return task.hasFlag(Flag.HAS_SKIPPED_COMPENSATION);
  }

  public final boolean hasQueuedSignals() {
    return task.hasFlag(Flag.HAS_QUEUED_SIGNALS);
  }

  /** Finds a field that has no getter here. That is cheaper than {@link #buildMessage}. */
  public final WireReader findField(int fieldNumber) {
    return WireReader.findField(task.getBlob(TaskRecord.OTHER_PROGRESS_ADDRESS), fieldNumber);
  }

  /** Returns a copy with every field but {@code latest_step}. It costs a parse. */
  public final TaskProgress buildMessage() {
    return writeFields(task.memory.scratch.clear(), /* latestStep= */ null)
        .getSlice()
        .parseMessage(TaskProgress.parser());
  }

  /** Writes the same bytes as the generated class. {@code latestStep} is serialized. */
  final WireWriter writeFields(WireWriter writer, @Nullable Slice latestStep) {
    writer
        .writeInt(TaskProgress.STATE_FIELD_NUMBER, task.getInt(TaskRecord.STATE))
        .writeInt(TaskProgress.TYPE_VERSION_FIELD_NUMBER, getTypeVersion())
        .writeInt(TaskProgress.GENERATION_FIELD_NUMBER, getGeneration())
        .writeInt(TaskProgress.EVENT_COUNT_FIELD_NUMBER, getEventCount())
        .writeInt(TaskProgress.STEP_COUNT_FIELD_NUMBER, getStepCount())
        .writeLong(TaskProgress.HISTORY_BYTES_FIELD_NUMBER, getHistoryBytes())
        .writeBoolean(TaskProgress.BLOCKED_FIELD_NUMBER, getBlocked());
    var others = new WireReader(task.getBlob(TaskRecord.OTHER_PROGRESS_ADDRESS));
    writer.writeFields(others.readFieldsBefore(TaskProgress.LATEST_STEP_FIELD_NUMBER));
    if (latestStep != null) {
      writer.writeMessage(TaskProgress.LATEST_STEP_FIELD_NUMBER, latestStep);
    }
    return writer
        .writeLong(TaskProgress.LAST_RESULT_AT_MILLIS_FIELD_NUMBER, getLastResultAtMillis())
        .writeFields(others.readFieldsBefore(TaskProgress.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER))
        .writeSignedLong(
            TaskProgress.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER, getCalendarOffsetMillis())
        .writeFields(others.readFieldsBefore(Integer.MAX_VALUE));
  }
}
