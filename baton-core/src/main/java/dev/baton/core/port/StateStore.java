package dev.baton.core.port;

import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's sorted key-value state. The shard's thread writes, and any thread may read. After a
 * crash the store holds the result of a prefix of the writes. Every method throws an unchecked
 * exception once the store is closed or has detected corruption.
 */
public interface StateStore {
  byte @Nullable [] get(Keyspace keyspace, byte[] key);

  /**
   * Passes the keys in [{@code fromKey}, {@code toKey}) and their values to {@code visitor}, in
   * unsigned byte order and from one consistent view, until it returns false.
   */
  void scan(Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);

  /** Atomically applies, in order, the mutations of the log entry at {@code appliedIndex}. */
  void write(long appliedIndex, List<Mutation> mutations);
}
