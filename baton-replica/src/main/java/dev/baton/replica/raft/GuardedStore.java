package dev.baton.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.EventBatch;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.store.RocksStateStore;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store as one Raft node's listener sees it. The store outlives the node, so a listener must
 * not write its unsaved changes after the stop, when a checkpoint may be replacing the contents.
 * Each write also saves the term and the configuration of its entry, and runs in the background.
 */
final class GuardedStore implements StateStore {
  /** Bounds the time for which an unpredicted read stops the executor's other shards. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  private final RocksStateStore store;
  private final @Nullable ArchiveSource source;
  private final BackgroundWriter writer;
  private final Runnable writeGuard;

  /** Each change of the term or the configuration, by index. Confined to the shard's executor. */
  private final NavigableMap<Long, Snapshot> changesByIndex = new TreeMap<>();

  /**
   * Creates the listener's view of {@code store}.
   *
   * @param source is null if the store has its archive
   * @param start describes the entry after which the delivery starts
   * @param writeGuard throws once the node has stopped
   */
  GuardedStore(
      RocksStateStore store,
      @Nullable ArchiveSource source,
      Snapshot start,
      Runnable writeGuard,
      Executor executor) {
    writer = new BackgroundWriter(store, source == null ? store : source.getArchive(), executor);
    this.source = source;
    this.store = store;
    this.writeGuard = writeGuard;
    changesByIndex.put(start.position().index(), start);
  }

  /**
   * Completes once {@link #getDelegate} holds every write so far. Confined to the shard's executor.
   */
  CompletableFuture<Void> getWriteCompletion() {
    return writer.getCompletion();
  }

  RocksStateStore getDelegate() {
    return store;
  }

  /** Returns the index of the last write that has ended, also while the store counts as empty. */
  long getWrittenIndex() {
    return source == null ? store.getAppliedIndex() : source.getArchive().getLastWrite().getIndex();
  }

  /** Must precede the delivery of {@code entry}. */
  void recordEntry(Entry entry) {
    Snapshot last = changesByIndex.lastEntry().getValue();
    if (entry.payload() instanceof Configuration configuration) {
      changesByIndex.put(entry.index(), new Snapshot(entry.getPosition(), configuration, 0));
    } else if (entry.term() != last.position().term()) {
      changesByIndex.put(entry.index(), new Snapshot(entry.getPosition(), last.configuration(), 0));
    }
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return writer.get(keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    writer.scan(keyspace, fromKey, toKey, visitor);
  }

  @Override
  public void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    writer.scanEventKeys(fromKey, toKey, visitor);
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    writer.scanOutlines(fromKey, toKey, visitor);
  }

  @Override
  public void awaitRecords(MissingRecords records) {
    requireNonNull(source)
        .fetchRecords(List.of(records))
        .orTimeout(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public void prefetchExpiries(byte[] expiredKey) {
    store.prefetchExpiries(expiredKey);
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    writeGuard.run();
    writer.getCompletion().join();
    store.appendEvents(runs);
  }

  @Override
  public EventBatch exchangeEvents(EventBatch batch) {
    writeGuard.run();
    return writer.submitEvents(batch);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeGuard.run();
    Snapshot change = requireNonNull(changesByIndex.floorEntry(appliedIndex)).getValue();
    changesByIndex.headMap(change.position().index()).clear();
    var position = new LogPosition(change.position().term(), appliedIndex);
    SnapshotDescriptor descriptor =
        LogRecords.encodeSnapshot(new Snapshot(position, change.configuration(), appliedIndex));
    writer.submitMutations(
        mutations,
        source == null
            ? () -> store.write(descriptor, mutations)
            : () -> source.getArchive().write(descriptor, mutations));
  }
}
