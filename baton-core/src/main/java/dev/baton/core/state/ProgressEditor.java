package dev.baton.core.state;

import dev.baton.core.state.TaskRecord.Flag;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import dev.baton.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes a task's progress in place. The fields that frequent commands change have a setter, and
 * {@link #editMessage} changes any field, so a new one needs no code here.
 */
public final class ProgressEditor extends Progress {
  private static final int PROGRESS_FLAGS =
      Flag.BLOCKED
          | Flag.CANCEL_REQUESTED
          | Flag.COMPENSATING
          | Flag.TERMINATED
          | Flag.HAS_SKIPPED_COMPENSATION
          | Flag.HAS_QUEUED_SIGNALS;

  ProgressEditor(Task task) {
    super(task);
  }

  public ProgressEditor setState(TaskState state) {
    task.putInt(TaskRecord.STATE, state.getNumber());
    return this;
  }

  public ProgressEditor setGeneration(int generation) {
    task.putInt(TaskRecord.GENERATION, generation);
    return this;
  }

  public ProgressEditor setStepCount(int stepCount) {
    task.putInt(TaskRecord.STEP_COUNT, stepCount);
    return this;
  }

  public ProgressEditor setBlocked(boolean isBlocked) {
    task.setFlag(Flag.BLOCKED, isBlocked);
    return this;
  }

  public ProgressEditor setLastResultAtMillis(long timeMillis) {
    task.putLong(TaskRecord.LAST_RESULT_AT_MILLIS, timeMillis);
    return this;
  }

  public ProgressEditor addHistoryBytes(long count) {
    task.putInt(TaskRecord.HISTORY_BYTES, Math.toIntExact(getHistoryBytes() + count));
    if (!task.isArchived()) {
      task.memory.liveHistoryBytes += count;
    }
    return this;
  }

  /** Replaces a field of bytes or packed numbers that {@link #findField} would find. */
  public ProgressEditor putBytes(int fieldNumber, Slice value) {
    var others = new WireReader(task.getBlob(TaskRecord.OTHER_PROGRESS_ADDRESS));
    return replaceField(
        fieldNumber,
        others,
        copyFieldsBefore(fieldNumber, others).writeMessage(fieldNumber, value));
  }

  /** As {@link #putBytes}, for an int64 or a uint64. */
  public ProgressEditor putLong(int fieldNumber, long value) {
    var others = new WireReader(task.getBlob(TaskRecord.OTHER_PROGRESS_ADDRESS));
    return replaceField(
        fieldNumber, others, copyFieldsBefore(fieldNumber, others).writeLong(fieldNumber, value));
  }

  private WireWriter copyFieldsBefore(int fieldNumber, WireReader others) {
    return task.memory.scratch.clear().writeFields(others.readFieldsBefore(fieldNumber));
  }

  private ProgressEditor replaceField(int fieldNumber, WireReader others, WireWriter writer) {
    others.readFieldsBefore(fieldNumber + 1);
    writer.writeFields(others.readFieldsBefore(Integer.MAX_VALUE));
    task.putBlob(TaskRecord.OTHER_PROGRESS_ADDRESS, writer.getSlice());
    return this;
  }

  /** Costs a parse and a serialization. {@code editor} must change nothing but its argument. */
  public ProgressEditor editMessage(Consumer<TaskProgress.Builder> editor) {
    TaskProgress.Builder message = buildMessage().toBuilder();
    editor.accept(message);
    loadFields(Slice.encodeMessage(message.build()));
    return this;
  }

  void countEvent(long calendarOffsetMillis, int sizeBytes) {
    task.putInt(TaskRecord.EVENT_COUNT, getEventCount() + 1);
    task.putLong(TaskRecord.CALENDAR_OFFSET_MILLIS, calendarOffsetMillis);
    addHistoryBytes(sizeBytes);
  }

  /** Replaces all fields by those of a serialized message, and returns its {@code latest_step}. */
  @Nullable Slice loadFields(Slice message) {
    clearFields();
    WireWriter otherFields = task.memory.scratch.clear();
    Slice latestStep = null;
    for (var field = new WireReader(message); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case TaskProgress.STATE_FIELD_NUMBER -> task.putInt(TaskRecord.STATE, field.getInt());
        case TaskProgress.TYPE_VERSION_FIELD_NUMBER ->
            task.putInt(TaskRecord.TYPE_VERSION, field.getInt());
        case TaskProgress.GENERATION_FIELD_NUMBER -> setGeneration(field.getInt());
        case TaskProgress.EVENT_COUNT_FIELD_NUMBER ->
            task.putInt(TaskRecord.EVENT_COUNT, field.getInt());
        case TaskProgress.STEP_COUNT_FIELD_NUMBER -> setStepCount(field.getInt());
        case TaskProgress.HISTORY_BYTES_FIELD_NUMBER -> addHistoryBytes(field.getLong());
        case TaskProgress.BLOCKED_FIELD_NUMBER -> setBlocked(field.getBoolean());
        case TaskProgress.LAST_RESULT_AT_MILLIS_FIELD_NUMBER ->
            setLastResultAtMillis(field.getLong());
        case TaskProgress.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER ->
            task.putLong(TaskRecord.CALENDAR_OFFSET_MILLIS, field.getSignedLong());
        case TaskProgress.LATEST_STEP_FIELD_NUMBER -> latestStep = field.getSlice();
        default -> {
          otherFields.writeFields(field.getField());
          task.setFlag(findFlag(field.getFieldNumber()), true);
        }
      }
    }
    task.putBlob(TaskRecord.OTHER_PROGRESS_ADDRESS, otherFields.getSlice());
    return latestStep;
  }

  /** Returns the flag that says whether a serialized field is present, or 0. */
  private static int findFlag(int fieldNumber) {
    return switch (fieldNumber) {
      case TaskProgress.CANCEL_REQUESTED_FIELD_NUMBER -> Flag.CANCEL_REQUESTED;
      case TaskProgress.COMPENSATING_FIELD_NUMBER -> Flag.COMPENSATING;
      case TaskProgress.TERMINATED_FIELD_NUMBER -> Flag.TERMINATED;
      case TaskProgress.HAS_SKIPPED_COMPENSATION_FIELD_NUMBER -> Flag.HAS_SKIPPED_COMPENSATION;
      case TaskProgress.QUEUED_SIGNALS_FIELD_NUMBER -> Flag.HAS_QUEUED_SIGNALS;
      default -> 0;
    };
  }

  private void clearFields() {
    task.putInt(TaskRecord.STATE, 0);
    task.putInt(TaskRecord.TYPE_VERSION, 0);
    task.putInt(TaskRecord.EVENT_COUNT, 0);
    task.putLong(TaskRecord.CALENDAR_OFFSET_MILLIS, 0);
    setGeneration(0).setStepCount(0).setLastResultAtMillis(0).addHistoryBytes(-getHistoryBytes());
    task.setFlag(PROGRESS_FLAGS, false);
  }
}
