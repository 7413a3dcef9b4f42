package dev.baton.core.port;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;

/**
 * A put, or a delete if {@code value} is null. The arrays are never modified.
 *
 * @param deletedEventCount is 0 except in {@link #createHistoryDeletion}
 */
@SuppressWarnings("ArrayRecordComponent") // Not compared, and a copy would be on the hot path.
public record Mutation(
    Keyspace keyspace, byte[] key, byte @Nullable [] value, int deletedEventCount) {
  public Mutation(Keyspace keyspace, byte[] key, byte @Nullable [] value) {
    this(keyspace, key, value, /* deletedEventCount= */ 0);
  }

  /** Deletes the whole history of a task, which has {@code eventCount} events and gets no more. */
  public static Mutation createHistoryDeletion(long instance, int eventCount) {
    return new Mutation(Keyspace.HISTORY, Longs.toByteArray(instance), null, eventCount);
  }

  public boolean isHistoryDeletion() {
    return deletedEventCount > 0;
  }
}
