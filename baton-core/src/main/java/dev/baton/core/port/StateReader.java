package dev.baton.core.port;

import dev.baton.protocol.EventPayload;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one shard's sorted key-value state. */
public interface StateReader {
  byte @Nullable [] get(Keyspace keyspace, byte[] key);

  /**
   * Passes the keys in [{@code fromKey}, {@code toKey}) and their values to {@code visitor}, in
   * unsigned byte order and from one consistent view, until it returns false.
   */
  void scan(Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);

  /** Scans the keys of {@link Keyspace#HISTORY}, which a store can do without reading an event. */
  default void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    scan(Keyspace.HISTORY, fromKey, toKey, (key, event) -> visitor.test(key));
  }

  /** Scans {@link Keyspace#HISTORY} for the outlines of its events. See {@link EventPayload}. */
  default void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scan(
        Keyspace.HISTORY,
        fromKey,
        toKey,
        (key, event) -> visitor.test(key, EventPayload.buildOutline(event)));
  }
}
