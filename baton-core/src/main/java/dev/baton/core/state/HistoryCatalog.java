package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ShardRecord;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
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
  public record FinishedHistory(String taskId, long instance, int eventCount, boolean complete) {}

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
   * Returns the retained histories of the finished tasks that have had a conflict. A conflict
   * extends a finished history without moving its cursor.
   */
  public static Set<FinishedHistory> listConflictedHistories(StateReader reader) {
    Set<FinishedHistory> histories = new LinkedHashSet<>();
    scanTag(
        reader,
        Keyspace.INDEX,
        StateKeys.encodeAttachmentTag()[0],
        (key, value) -> {
          if (StateKeys.isSavedOutcomeKey(key)) {
            EffectSummary outcome = StoredValues.parseValue(EffectSummary.parser(), value);
            if (!outcome.getReason().isEmpty()) {
              findHistory(reader, outcome.getStep().getTaskId()).ifPresent(histories::add);
            }
          }
        });
    return histories;
  }

  /** Passes to {@code visitor} the keys of the events whose expiry this replica has missed. */
  public static void scanExpiredEvents(StateReader reader, Consumer<byte[]> visitor) {
    var retainedInstances = new SparseBitSet();
    var deletedInstances = new SparseBitSet();
    scanTag(
        reader,
        Keyspace.INDEX,
        StateKeys.DELETION,
        (key, value) -> deletedInstances.add(ByteBuffer.wrap(key).getLong(1)));
    scanTag(
        reader,
        Keyspace.INDEX,
        StateKeys.HISTORY_EXPIRY,
        (key, value) -> {
          long instance = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
          if (!deletedInstances.contains(instance)) {
            retainedInstances.add(instance);
          }
        });
    LongStream.of(listLiveInstances(reader)).forEach(retainedInstances::add);
    retainedInstances.add(readShardRecord(reader).getLastInstance() + 1);
    long gapStart = 0;
    for (PrimitiveIterator.OfLong gapEnds = retainedInstances.createIterator();
        gapEnds.hasNext(); ) {
      long gapEnd = gapEnds.nextLong();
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

  /** Returns the time of the first history after {@code cursor}, or {@link Long#MAX_VALUE}. */
  public static long findFirstFinishMillis(StateReader reader, byte[] cursor) {
    long[] timeMillis = {Long.MAX_VALUE};
    scanQueue(
        reader,
        cursor,
        (key, taskId) -> {
          timeMillis[0] = getCursorMillis(key);
          return false;
        });
    return timeMillis[0];
  }

  /** Returns whether {@code history} has neither expired nor been deleted. */
  public static boolean isRetained(StateReader reader, FinishedHistory history) {
    byte[] value = reader.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(history.taskId()));
    return value != null && Task.parseArchivedTask(value).getInstance() == history.instance();
  }

  /**
   * Passes the retained histories after {@code cursor}, oldest first and each with its own cursor,
   * to {@code visitor} until it returns false.
   */
  public static void scanFinishedHistories(
      StateReader reader, byte[] cursor, BiPredicate<byte[], FinishedHistory> visitor) {
    scanQueue(
        reader,
        cursor,
        (key, taskId) ->
            findHistory(reader, new String(taskId, UTF_8))
                .map(history -> visitor.test(key, history))
                .orElse(true));
  }

  /** Returns nothing unless the task is archived and its history is retained. */
  private static Optional<FinishedHistory> findHistory(StateReader reader, String taskId) {
    return Optional.ofNullable(reader.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId)))
        .map(Task::parseArchivedTask)
        .filter(task -> !task.isExpired())
        .map(
            task ->
                new FinishedHistory(
                    taskId,
                    task.getInstance(),
                    task.getProgress().getEventCount(),
                    hasAllEvents(reader, task)));
  }

  private static boolean hasAllEvents(StateReader reader, Task task) {
    int[] missingCount = {task.getProgress().getEventCount()};
    reader.scanEventKeys(
        StateKeys.encodeEventKey(task.getInstance(), 0),
        StateKeys.encodeEventKey(task.getInstance(), missingCount[0]),
        key -> --missingCount[0] > 0);
    return missingCount[0] == 0;
  }

  private static void scanQueue(
      StateReader reader, byte[] cursor, BiPredicate<byte[], byte[]> visitor) {
    reader.scan(
        Keyspace.INDEX,
        StateKeys.computeSuccessor(cursor),
        new byte[] {StateKeys.HISTORY_EXPIRY + 1},
        visitor);
  }

  public static ShardRecord readShardRecord(StateReader reader) {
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
    reader.scanEventKeys(
        StateKeys.encodeEventKey(firstInstance, 0),
        StateKeys.encodeEventKey(endInstance, 0),
        key -> {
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
