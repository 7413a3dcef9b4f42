package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;

/** One shard's RocksDB database. Writes become durable at the next flush. */
public final class RocksStateStore implements StateStore, AutoCloseable {
  private static final byte[] APPLIED_INDEX_KEY = "applied_index".getBytes(UTF_8);
  private static final byte[] BACKFILL_CURSOR_KEY = "backfill_cursor".getBytes(UTF_8);
  private static final byte[] RECENT_CURSOR_KEY = "recent_backfill_cursor".getBytes(UTF_8);
  private static final long INCOMPLETE_INDEX = -1;

  @FunctionalInterface
  private interface Operation {
    void run() throws RocksDBException;
  }

  @FunctionalInterface
  private interface BatchEditor {
    void editBatch(WriteBatch batch) throws RocksDBException;
  }

  private final Path directory;
  private final StoreResources resources;
  private final Consumer<StoreException> failureHandler;
  private final RocksDB database;
  private final BlobCollectionPolicy blobCollection = new BlobCollectionPolicy();
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Map<Keyspace, ColumnFamilyHandle> handlesByKeyspace = new EnumMap<>(Keyspace.class);
  // Use of a closed native handle crashes the process, so closing excludes every operation.
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private boolean closed;

  /**
   * Opens or creates the store.
   *
   * @param failureHandler receives each failure before it is thrown, on the calling thread
   */
  public RocksStateStore(
      Path directory, StoreResources resources, Consumer<StoreException> failureHandler) {
    this.directory = directory;
    this.resources = resources;
    this.failureHandler = failureHandler;
    try {
      database = openDatabase(directory, resources, handles);
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
    int handleIndex = 1;
    for (Keyspace keyspace : Keyspace.values()) {
      handlesByKeyspace.put(keyspace, handles.get(handleIndex++));
    }
  }

  private static RocksDB openDatabase(
      Path directory, StoreResources resources, List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    List<ColumnFamilyDescriptor> families = resources.selectColumnFamilies();
    try {
      return RocksDB.open(resources.databaseOptions, directory.toString(), families, handles);
    } catch (RocksDBException e) {
      if (!new StoreException(directory, e).isCorruption()
          || !ManifestRepair.truncateZeroSectors(directory)) {
        throw e;
      }
      return RocksDB.open(resources.databaseOptions, directory.toString(), families, handles);
    }
  }

  /**
   * Returns the index of the last entry that was written, or 0. It is negative during an import.
   */
  public long getAppliedIndex() {
    return readAppliedIndex(null);
  }

  long readAppliedIndex(@Nullable Snapshot snapshot) {
    byte[] value = getValue(snapshot, handles.getFirst(), APPLIED_INDEX_KEY);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  /** Returns the position after which finished histories may be missing, or null if none is. */
  public byte @Nullable [] getBackfillCursor() {
    return getValue(null, handles.getFirst(), BACKFILL_CURSOR_KEY);
  }

  /** Returns the position after which histories are copied first, or null once they have been. */
  public byte @Nullable [] getRecentBackfillCursor() {
    return getValue(null, handles.getFirst(), RECENT_CURSOR_KEY);
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return getValue(null, getHandle(keyspace), key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanValues(null, keyspace, fromKey, toKey, visitor);
  }

  void scanValues(
      @Nullable Snapshot snapshot,
      Keyspace keyspace,
      byte[] fromKey,
      byte[] toKey,
      BiPredicate<byte[], byte[]> visitor) {
    runOperation(
        () -> {
          try (var upperBound = new Slice(toKey);
              var options =
                  new ReadOptions()
                      .setSnapshot(snapshot)
                      .setIterateUpperBound(upperBound)
                      // A view is scanned in bulk, which would evict the blocks that apply needs.
                      .setFillCache(snapshot == null);
              RocksIterator iterator = database.newIterator(getHandle(keyspace), options)) {
            iterator.seek(fromKey);
            while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
              iterator.next();
            }
            iterator.status();
          }
        });
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeBatch(mutations, batch -> batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(appliedIndex)));
  }

  /**
   * Atomically deletes {@code deletedRanges} and applies {@code mutations}. The store is incomplete
   * until the next {@link #write}.
   */
  public void startImport(
      List<KeyRange> deletedRanges,
      List<Mutation> mutations,
      byte[] backfillCursor,
      byte[] recentBackfillCursor) {
    writeBatch(
        mutations,
        batch -> {
          for (KeyRange range : deletedRanges) {
            batch.deleteRange(
                getHandle(range.keyspace()),
                range.fromKey().toByteArray(),
                range.toKey().toByteArray());
          }
          batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(INCOMPLETE_INDEX));
          batch.put(BACKFILL_CURSOR_KEY, backfillCursor);
          batch.put(RECENT_CURSOR_KEY, recentBackfillCursor);
        });
  }

  /** Atomically applies mutations that belong to no log entry. Any thread may call this. */
  public void importValues(List<Mutation> mutations) {
    writeBatch(mutations, _ -> {});
  }

  public void setBackfillCursor(byte[] cursor) {
    writeBatch(List.of(), batch -> batch.put(BACKFILL_CURSOR_KEY, cursor));
  }

  public void finishRecentBackfill() {
    flush();
    writeBatch(List.of(), batch -> batch.delete(RECENT_CURSOR_KEY));
  }

  /** Records that no history is missing, after the copied histories have become durable. */
  public void finishBackfill() {
    flush();
    writeBatch(List.of(), batch -> batch.delete(BACKFILL_CURSOR_KEY));
  }

  /** Blocks until every earlier write is durable. */
  public void flush() {
    checkState(!Thread.currentThread().isVirtual(), "A flush would block the carrier thread");
    runOperation(
        () -> {
          try (var options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options, handles);
          }
          blobCollection.updateOptions(database, getHandle(Keyspace.HISTORY));
        });
  }

  /** Returns a view of the current contents that later writes do not change. */
  public StoreView openView() {
    var snapshot = new AtomicReference<Snapshot>();
    runOperation(() -> snapshot.setPlain(database.getSnapshot()));
    openSnapshots.add(snapshot.getPlain());
    return new StoreView(this, requireNonNull(snapshot.getPlain()));
  }

  void releaseSnapshot(Snapshot snapshot) {
    closeLock.readLock().lock();
    try {
      if (!closed && openSnapshots.remove(snapshot)) {
        database.releaseSnapshot(snapshot);
      }
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Discards the writes since the last flush, which the log still holds. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        openSnapshots.forEach(database::releaseSnapshot);
        database.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void writeBatch(List<Mutation> mutations, BatchEditor editor) {
    runOperation(
        () -> {
          try (var batch = new WriteBatch()) {
            for (Mutation mutation : mutations) {
              byte[] value = mutation.value();
              if (value == null) {
                batch.delete(getHandle(mutation.keyspace()), mutation.key());
              } else {
                batch.put(getHandle(mutation.keyspace()), mutation.key(), value);
              }
            }
            editor.editBatch(batch);
            database.write(resources.writeOptions, batch);
          }
        });
  }

  byte @Nullable [] getValue(@Nullable Snapshot snapshot, ColumnFamilyHandle handle, byte[] key) {
    var value = new AtomicReference<byte[]>();
    runOperation(
        () -> {
          if (snapshot == null) {
            value.setPlain(database.get(handle, key));
          } else {
            try (var options = new ReadOptions().setSnapshot(snapshot)) {
              value.setPlain(database.get(handle, options, key));
            }
          }
        });
    return value.getPlain();
  }

  ColumnFamilyHandle getHandle(Keyspace keyspace) {
    return requireNonNull(handlesByKeyspace.get(keyspace));
  }

  private void runOperation(Operation operation) {
    closeLock.readLock().lock();
    try {
      checkState(!closed, "The state store in %s is closed", directory);
      operation.run();
    } catch (RocksDBException e) {
      throw reportFailure(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private StoreException reportFailure(RocksDBException cause) {
    var failure = new StoreException(directory, cause);
    failureHandler.accept(failure);
    return failure;
  }
}
