package dev.baton.core.port;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one shard's sorted key-value state. */
public interface StateReader {
  byte @Nullable [] get(Keyspace keyspace, byte[] key);

  /**
   * Passes the keys in [{@code fromKey}, {@code toKey}) and their values to {@code visitor}, in
   * unsigned byte order and from one consistent view, until it returns false.
   */
  void scan(Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);
}
