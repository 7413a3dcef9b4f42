package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ShardRecord;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the other keyspaces what {@link Keyspace#HISTORY} must hold, so that a replica can
 * copy the histories of live tasks first, and those of finished tasks after it has joined. Each
 * method needs a reader whose contents do not change.
 */
public final class HistoryCatalog {
  /** The history of a finished task, and whether the reader holds all its events. */
  public record FinishedHistory(long instance, int eventCount, boolean complete) {}

  private HistoryCatalog() {}

  /** Returns the instances of the live tasks, in ascending order. */
  public static long[] listLiveInstances(StateReader reader) {
    LongStream.Builder instances = LongStream.builder();
    scanTag(
        reader,
        Keyspace.LIVE,
        StateKeys.TASK,
        (key, value) -> {
          if (key[StateKeys.TASK_PART_OFFSET] == StateKeys.HEADER_PART) {
            instances.add(ByteBuffer.wrap(key).getLong(1));
          }
        });
    return instances.build().toArray();
  }

  /**
   * Returns the task instance if a record of {@link Keyspace#INDEX} shows that it has had a
   * conflict. A conflict extends a finished history without moving its cursor.
   */
  public static OptionalLong findConflictedInstance(byte[] key, byte[] value) {
    return StateKeys.isSavedOutcomeKey(key)
            && !StoredValues.parseValue(EffectSummary.parser(), value).getReason().isEmpty()
        ? OptionalLong.of(ByteBuffer.wrap(key).getLong(1))
        : OptionalLong.empty();
  }

  /** Passes to {@code visitor} the keys of the events whose expiry this replica has missed. */
  public static void scanExpiredEvents(StateReader reader, Consumer<byte[]> visitor) {
    LongStream.Builder retainedInstances = LongStream.builder();
    scanTag(
        reader,
        Keyspace.INDEX,
        StateKeys.HISTORY_EXPIRY,
        (key, value) ->
            retainedInstances.add(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES)));
    LongStream.of(listLiveInstances(reader)).forEach(retainedInstances);
    retainedInstances.add(readShardRecord(reader).getLastInstance() + 1);
    long gapStart = 0;
    for (long gapEnd : retainedInstances.build().sorted().toArray()) {
      if (gapStart < gapEnd) {
        scanEvents(reader, gapStart, gapEnd, visitor);
      }
      gapStart = gapEnd + 1;
    }
  }

  /** Passes to {@code visitor} the keys of the events of every task that has not finished. */
  public static void scanUnfinishedEvents(StateReader reader, Consumer<byte[]> visitor) {
    for (long instance : listLiveInstances(reader)) {
      scanEvents(reader, instance, instance + 1, visitor);
    }
    // Events are written ahead of the state that counts them.
    scanEvents(reader, readShardRecord(reader).getLastInstance() + 1, Long.MAX_VALUE, visitor);
  }

  /**
   * Returns the key in {@link Keyspace#INDEX} of the retained history that finished last, or null.
   * It holds the time and the instance, and is also that history's cursor.
   */
  public static byte @Nullable [] findLastFinishKey(StateReader reader) {
    var lastKey = new AtomicReference<byte[]>();
    scanTag(
        reader, Keyspace.INDEX, StateKeys.HISTORY_EXPIRY, (key, value) -> lastKey.setPlain(key));
    return lastKey.getPlain();
  }

  /** Returns the term of the last applied entry, or 0. */
  public static long readLastTerm(StateReader reader) {
    return readShardRecord(reader).getLastTerm();
  }

  /** Returns a cursor that precedes every task that finishes after the reader's state. */
  public static byte[] getEndCursor(StateReader reader) {
    return getCursorAt(readShardRecord(reader).getTimeMillis());
  }

  /** Returns a cursor that precedes every task that finishes at or after {@code timeMillis}. */
  public static byte[] getCursorAt(long timeMillis) {
    return StateKeys.encodeExpiryKey(StateKeys.HISTORY_EXPIRY, timeMillis, 0);
  }

  /** Returns the start of the cursor's millisecond, in which more tasks may yet finish. */
  public static byte[] roundCursorDown(byte[] cursor) {
    return getCursorAt(getCursorMillis(cursor));
  }

  public static long getCursorMillis(byte[] cursor) {
    return ByteBuffer.wrap(cursor).getLong(1);
  }

  /**
   * Passes the retained histories after {@code cursor}, oldest first and each with its own cursor,
   * to {@code visitor} until it returns false.
   */
  public static void scanFinishedHistories(
      StateReader reader, byte[] cursor, BiPredicate<byte[], FinishedHistory> visitor) {
    reader.scan(
        Keyspace.INDEX,
        StateKeys.computeSuccessor(cursor),
        new byte[] {StateKeys.HISTORY_EXPIRY + 1},
        (key, taskId) -> {
          byte[] archiveKey = StateKeys.encodeArchiveKey(new String(taskId, UTF_8));
          Task task =
              Task.parseArchivedTask(requireNonNull(reader.get(Keyspace.INDEX, archiveKey)));
          return visitor.test(
              key,
              new FinishedHistory(
                  task.getInstance(),
                  task.getProgress().getEventCount(),
                  hasAllEvents(reader, task)));
        });
  }

  // Invariant: a replica holds a prefix of the events up to the task's finish, and only conflicts
  // are appended later. So the last event of another kind implies all earlier ones.
  private static boolean hasAllEvents(StateReader reader, Task task) {
    for (int sequence = task.getProgress().getEventCount() - 1; ; sequence--) {
      byte[] event =
          reader.get(Keyspace.HISTORY, StateKeys.encodeEventKey(task.getInstance(), sequence));
      if (event == null
          || !StoredValues.parseValue(HistoryEvent.parser(), event).hasEffectConflicted()) {
        return event != null;
      }
    }
  }

  private static ShardRecord readShardRecord(StateReader reader) {
    ShardRecord.Builder record = ShardRecord.newBuilder();
    scanTag(
        reader,
        Keyspace.LIVE,
        StateKeys.SHARD,
        (key, value) -> record.mergeFrom(StoredValues.parseValue(ShardRecord.parser(), value)));
    return record.build();
  }

  private static void scanEvents(
      StateReader reader, long firstInstance, long endInstance, Consumer<byte[]> visitor) {
    reader.scan(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(firstInstance, 0),
        StateKeys.encodeEventKey(endInstance, 0),
        (key, value) -> {
          visitor.accept(key);
          return true;
        });
  }

  private static void scanTag(
      StateReader reader, Keyspace keyspace, byte tag, BiConsumer<byte[], byte[]> visitor) {
    reader.scan(
        keyspace,
        new byte[] {tag},
        new byte[] {(byte) (tag + 1)},
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }
}
