package dev.baton.core.port;

import java.util.List;

/**
 * One shard's sorted key-value state. The shard's thread writes, and any thread may read. After a
 * crash the store holds the result of a prefix of the writes, and possibly events that were
 * appended after them. Every method throws an unchecked exception once the store is closed or has
 * detected corruption.
 */
public interface StateStore extends StateReader {
  /** Atomically applies, in order, the mutations of the log entries up to {@code appliedIndex}. */
  void write(long appliedIndex, List<Mutation> mutations);

  /**
   * Adds events to {@link Keyspace#HISTORY}, at the latest with the next {@link #write}. A scan
   * within one task finds them at once. The replay of a log may append an event again, which
   * replaces it. Each run must be of another task.
   */
  void appendEvents(List<EventRun> runs);

  /**
   * As {@link #appendEvents}, but the store keeps {@code batch} for as long as it needs. Returns an
   * empty batch for the caller's next events.
   */
  default EventBatch exchangeEvents(EventBatch batch) {
    appendEvents(batch.listRuns());
    return batch.clear();
  }

  /**
   * Blocks until a read that has thrown {@link MissingRecordsException} can advance, or throws.
   * Only the shard's thread waits. A query fails instead, and another replica answers it.
   */
  default void awaitRecords(MissingRecords records) {
    throw new MissingRecordsException(records);
  }

  /** Announces that the tasks after {@code expiredKey} in the queue of histories expire next. */
  default void prefetchExpiries(byte[] expiredKey) {}
}
