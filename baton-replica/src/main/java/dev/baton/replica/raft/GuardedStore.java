package dev.baton.replica.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.port.StateStore;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.PartialIndex;
import dev.baton.storage.store.RocksStateStore;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The store as one Raft node's listener sees it. The store outlives the node, so a listener must
 * not write its unsaved changes after the stop, when a checkpoint may be replacing the contents.
 */
final class GuardedStore implements StateStore {

  private final RocksStateStore store;
  private final ShardLog log;
  private final @Nullable PartialIndex partialIndex;
  private final StateReader reader;
  private final Runnable writeGuard;
  private volatile @Nullable Thread applyThread;

  /**
   * Creates the listener's view of {@code store}.
   *
   * @param log holds every entry that the listener has applied and not saved
   * @param indexSource null if the store has its whole index
   * @param writeGuard throws once the node has stopped
   */
  GuardedStore(
      RocksStateStore store, ShardLog log, @Nullable IndexSource indexSource, Runnable writeGuard) {
    this.store = store;
    this.log = log;
    this.writeGuard = writeGuard;
    partialIndex = indexSource == null ? null : indexSource.getIndex();
    reader =
        indexSource == null
            ? store
            : indexSource.getIndex().createReader(range -> fetchRange(indexSource, range));
  }

  /** Only this thread waits for a missing record. A query fails, and another replica answers it. */
  void setApplyThread(Thread thread) {
    applyThread = thread;
  }

  RocksStateStore getDelegate() {
    return store;
  }

  long getAppliedIndex() {
    return partialIndex == null ? store.getAppliedIndex() : partialIndex.getAppliedIndex();
  }

  private void fetchRange(IndexSource indexSource, KeyRange range) {
    checkState(
        Thread.currentThread().equals(applyThread),
        "The index of finished tasks is still being copied");
    indexSource.fetchRange(range);
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return reader.get(keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    reader.scan(keyspace, fromKey, toKey, visitor);
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    store.scanOutlines(fromKey, toKey, visitor);
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    writeGuard.run();
    store.appendEvents(runs);
  }

  @Override
  public void prefetchExpiries(byte[] expiredKey) {
    store.prefetchExpiries(expiredKey);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeGuard.run();
    long term = Math.max(0, log.getEntryTerm(appliedIndex));
    if (partialIndex == null) {
      store.write(appliedIndex, term, mutations);
    } else {
      partialIndex.write(appliedIndex, term, mutations);
    }
  }
}
