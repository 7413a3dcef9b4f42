package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.storage.format.SnapshotDescriptor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * The contents of a store at one moment. Reads may be concurrent, and fail once the view or its
 * store is closed.
 */
public final class StoreView implements StateReader, AutoCloseable {
  private final RocksStateStore store;
  private final Snapshot snapshot;
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private boolean closed;

  StoreView(RocksStateStore store, Snapshot snapshot) {
    this.store = store;
    this.snapshot = snapshot;
  }

  public long getAppliedIndex() {
    return callRead(() -> store.readAppliedIndex(snapshot));
  }

  /** See {@link RocksStateStore#findDescriptor}. */
  public @Nullable SnapshotDescriptor findDescriptor() {
    return this.<@Nullable SnapshotDescriptor>callRead(() -> store.readDescriptor(snapshot));
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return this.<byte @Nullable []>callRead(() -> store.getValue(snapshot, keyspace, key));
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    runRead(() -> store.scanValues(snapshot, keyspace, fromKey, toKey, visitor));
  }

  @Override
  public void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    runRead(() -> store.scanEventKeys(snapshot, fromKey, toKey, visitor));
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      closed = true;
      store.releaseSnapshot(snapshot);
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void runRead(Runnable read) {
    var _ =
        callRead(
            () -> {
              read.run();
              return true;
            });
  }

  private <T extends @Nullable Object> T callRead(Supplier<T> read) {
    closeLock.readLock().lock();
    try {
      checkState(!closed, "The store view is closed");
      return read.get();
    } finally {
      closeLock.readLock().unlock();
    }
  }
}
