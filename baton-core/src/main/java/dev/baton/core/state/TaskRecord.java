package dev.baton.core.state;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.memory.RecordPool;
import dev.baton.protocol.wire.Slice;
import java.util.Arrays;

/**
 * The layout of a task in its {@link TaskMemory}, and untyped access to it. The fixed record has
 * what frequent commands need. It refers to blobs for the rest, which is serialized as in the
 * store.
 *
 * <p>An instance is a view. Once its task has left the memory, all fields read as 0.
 */
abstract class TaskRecord {
  // The offsets of the long fields.
  static final int INSTANCE = 0;
  static final int STARTED_AT_MILLIS = 8;
  static final int TIMEOUT_AT_MILLIS = 16;
  static final int LAST_RESULT_AT_MILLIS = 24;
  static final int CALENDAR_OFFSET_MILLIS = 32;

  /** Identifies the task's latest events in the {@link EventBuffer}. */
  static final int EVENT_RUN_NUMBER = 40;

  static final int UPDATE_STAMP = 48;

  // The offsets of the int fields.
  static final int FLAGS = 56;
  static final int STATE = 60;
  static final int TYPE_VERSION = 64;
  static final int GENERATION = 68;
  static final int EVENT_COUNT = 72;
  static final int STEP_COUNT = 76;
  static final int HISTORY_BYTES = 80;
  static final int GROUP_NUMBER = 84;

  /** See {@link OwnershipGroup#setRunnable}. It counts from 1. */
  static final int RUNNABLE_POSITION = 88;

  static final int TIMEOUT_TIMER_NUMBER = 92;

  /** A serialized TaskHeader. */
  static final int HEADER_ADDRESS = 96;

  /** The serialized fields of TaskProgress that have no offset here. */
  static final int OTHER_PROGRESS_ADDRESS = 100;

  /** See {@link StepList}. */
  static final int LATEST_STEP_ADDRESS = 104;

  static final int EARLIER_STEPS_ADDRESS = 108;
  static final int SIZE_BYTES = 112;

  /** The bits of {@link #FLAGS}. */
  static final class Flag {
    static final int BLOCKED = 1 << 0;

    // These repeat what the two serialized messages say.

    static final int HAS_LABELS = 1 << 1;
    static final int HAS_TRACE_PARENT = 1 << 2;
    static final int CANCEL_REQUESTED = 1 << 3;
    static final int COMPENSATING = 1 << 4;
    static final int TERMINATED = 1 << 5;
    static final int HAS_SKIPPED_COMPENSATION = 1 << 6;
    static final int HAS_QUEUED_SIGNALS = 1 << 7;
    static final int HAS_DERIVED_IDENTITY = 1 << 15;

    // These are not replicated.
    static final int ARCHIVED = 1 << 8;
    static final int HALTED = 1 << 9;
    static final int AWAITS_LATE_SUCCESS = 1 << 10;
    static final int CHANGED_BY_COMMAND = 1 << 11;
    static final int UNSAVED = 1 << 12;
    static final int HEADER_UNSAVED = 1 << 13;

    /** {@code Keyspace.LIVE} has records of the task. */
    static final int STORED = 1 << 14;

    private Flag() {}
  }

  final TaskMemory memory;
  final int number;
  private final byte[] page;
  private final int offset;
  private final long instance;

  TaskRecord(TaskMemory memory, int number) {
    this.memory = memory;
    this.number = number;
    page = memory.tasks.getPage(number);
    offset = memory.tasks.getOffset(number);
    instance = RecordPool.getLong(page, offset + INSTANCE);
  }

  public final long getInstance() {
    return instance;
  }

  /** Instances are not reused while a shard's state is loaded, but record numbers are. */
  final boolean isInMemory() {
    return RecordPool.getLong(page, offset + INSTANCE) == instance;
  }

  final int getInt(int field) {
    return isInMemory() ? RecordPool.getInt(page, offset + field) : 0;
  }

  final long getLong(int field) {
    return isInMemory() ? RecordPool.getLong(page, offset + field) : 0;
  }

  final boolean hasFlag(int flag) {
    return (getInt(FLAGS) & flag) != 0;
  }

  /** Returns the blob whose address is in {@code field}. */
  final Slice getBlob(int field) {
    return memory.blobs.getSlice(getInt(field), 0);
  }

  final void putInt(int field, int value) {
    checkInMemory();
    RecordPool.putInt(page, offset + field, value);
  }

  final void putLong(int field, long value) {
    checkInMemory();
    RecordPool.putLong(page, offset + field, value);
  }

  final void setFlag(int flag, boolean value) {
    putInt(FLAGS, value ? getInt(FLAGS) | flag : getInt(FLAGS) & ~flag);
  }

  final void putBlob(int field, Slice value) {
    putInt(field, memory.blobs.putSuffix(getInt(field), 0, value));
  }

  /** Frees the memory of an archived task, which has no open step and no timer. */
  final void releaseRecord() {
    checkInMemory();
    memory.removeGroup(memory.getGroup(getInt(GROUP_NUMBER)));
    memory.blobs.releaseBlob(getInt(HEADER_ADDRESS));
    memory.blobs.releaseBlob(getInt(OTHER_PROGRESS_ADDRESS));
    Arrays.fill(page, offset, offset + SIZE_BYTES, (byte) 0);
    memory.tasks.releaseRecord(number);
  }

  final void checkInMemory() {
    checkState(isInMemory(), "The task with instance=%s has left the memory", instance);
  }
}
