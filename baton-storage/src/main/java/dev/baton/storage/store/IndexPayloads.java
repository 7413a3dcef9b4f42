package dev.baton.storage.store;

import dev.baton.core.state.StateKeys;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/**
 * Keeps the payloads of {@link Keyspace#INDEX}, such as queued signals, in a column family that is
 * small enough to compact after each deletion. The index has an empty value in their place.
 */
final class IndexPayloads {
  private static final byte[] PLACEHOLDER = {};

  private final Database database;
  private final AtomicBoolean mayHaveGarbage = new AtomicBoolean(true);

  IndexPayloads(Database database) {
    this.database = database;
  }

  /** {@code value} is null for a deletion. */
  void writeValue(WriteBatch batch, byte[] key, byte @Nullable [] value) throws RocksDBException {
    mayHaveGarbage.set(true);
    if (value == null) {
      batch.delete(database.getHandle(Family.INDEX), key);
      batch.delete(database.getHandle(Family.INDEX_PAYLOADS), key);
    } else {
      batch.put(database.getHandle(Family.INDEX), key, PLACEHOLDER);
      batch.put(database.getHandle(Family.INDEX_PAYLOADS), key, value);
    }
  }

  void deleteValues(WriteBatch batch) throws RocksDBException {
    mayHaveGarbage.set(true);
    database.deleteValues(batch, Family.INDEX_PAYLOADS);
  }

  /** Returns the value of a record that {@link Family#INDEX} holds as {@code indexValue}. */
  byte[] resolveValue(@Nullable Snapshot snapshot, byte[] key, byte[] indexValue)
      throws RocksDBException {
    byte[] payload =
        indexValue.length == 0 && StateKeys.isPayloadKey(key)
            ? database.getValue(snapshot, Family.INDEX_PAYLOADS, key)
            : null;
    return payload == null ? indexValue : payload;
  }

  /** Returns whether a compaction is needed for the writes since the previous call. */
  boolean takeGarbageFlag() {
    return mayHaveGarbage.getAndSet(false);
  }

  void restoreGarbageFlag() {
    mayHaveGarbage.set(true);
  }
}
