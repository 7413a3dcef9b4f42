package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.storage.format.SnapshotDescriptor;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/** The contents of a store at one moment. Reads fail once the view or its store is closed. */
public final class StoreView implements StateReader, AutoCloseable {
  private final RocksStateStore store;
  private final Snapshot snapshot;
  private boolean closed;

  StoreView(RocksStateStore store, Snapshot snapshot) {
    this.store = store;
    this.snapshot = snapshot;
  }

  public synchronized long getAppliedIndex() {
    return store.readAppliedIndex(getOpenSnapshot());
  }

  /** See {@link RocksStateStore#findDescriptor}. */
  public synchronized @Nullable SnapshotDescriptor findDescriptor() {
    return store.readDescriptor(getOpenSnapshot());
  }

  @Override
  public synchronized byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return store.getValue(getOpenSnapshot(), keyspace, key);
  }

  @Override
  public synchronized void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    store.scanValues(getOpenSnapshot(), keyspace, fromKey, toKey, visitor);
  }

  @Override
  public synchronized void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    store.scanEventKeys(getOpenSnapshot(), fromKey, toKey, visitor);
  }

  @Override
  public synchronized void close() {
    closed = true;
    store.releaseSnapshot(snapshot);
  }

  private Snapshot getOpenSnapshot() {
    checkState(!closed, "The store view is closed");
    return snapshot;
  }
}
