package dev.baton.storage.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.Messages;
import dev.baton.storage.format.SnapshotDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's RocksDB database and history files. Writes become durable at the next flush. */
public final class RocksStateStore implements StateStore, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RocksStateStore.class);
  private static final byte[] APPLIED_INDEX_KEY = "applied_index".getBytes(UTF_8);
  private static final byte[] DESCRIPTOR_KEY = "descriptor".getBytes(UTF_8);
  private static final byte[] BACKFILL_CURSOR_KEY = "backfill_cursor".getBytes(UTF_8);
  private static final byte[] RECENT_CURSOR_KEY = "recent_backfill_cursor".getBytes(UTF_8);
  private static final long INCOMPLETE_INDEX = -1;
  private static final long PARTIAL_ARCHIVE_INDEX = -2;

  /** Compactions start at up to 5 files in level 0, and writes are delayed from 20 on. */
  private static final int MAX_UNMERGED_FILE_COUNT = 5;

  // A larger sync would delay those of the log.
  private static final long MAX_UNSYNCED_HISTORY_BYTES = 2 << 20;

  /** About half an hour at the peak. Reads of live tasks then rarely decompress a block. */
  private static final long UNCOMPRESSED_HISTORY_BYTES = 4L << 30;

  @FunctionalInterface
  private interface Operation {
    void run() throws RocksDBException, IOException;
  }

  private final Path directory;
  private final Consumer<StoreException> failureHandler;
  private final Closer resources = Closer.create();
  private final Database database;
  private final HistoryStore history;
  private final IndexPayloads indexPayloads;
  private final LabelEraser labelEraser;
  private final StoreMigration migration;
  private final Prefetcher prefetcher;
  private final Scrubber scrubber;
  private final DamageSearch damageSearch;
  private final Lock collectionLock = new ReentrantLock();

  // Use of a closed native handle crashes the process, so closing excludes every operation.
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Those of {@link #openSnapshots} that read no history. */
  private final Set<Snapshot> indexSnapshots = ConcurrentHashMap.newKeySet();

  private boolean closed;

  /**
   * Opens or creates the store.
   *
   * @param failureHandler receives each failure before it is thrown, on the calling thread
   */
  public RocksStateStore(
      Path directory, StoreResources sharedResources, Consumer<StoreException> failureHandler) {
    this(directory, sharedResources, failureHandler, new Disk());
  }

  RocksStateStore(
      Path directory,
      StoreResources sharedResources,
      Consumer<StoreException> failureHandler,
      Disk disk) {
    this.directory = directory;
    this.failureHandler = failureHandler;
    prefetcher = new Prefetcher(this, sharedResources.prefetchExecutor);
    var barrier =
        new FlushBarrier(cause -> failureHandler.accept(new StoreException(directory, cause)));
    resources.register(barrier::close);
    var listeners = new ArrayList<>(disk.listDatabaseListeners());
    listeners.add(barrier);
    DBOptions options = new DBOptions(sharedResources.databaseOptions).setListeners(listeners);
    resources.register(options::close);
    try {
      database = new Database(directory, options, sharedResources);
      resources.register(database::close);
      history = new HistoryStore(database, directory, disk);
      barrier.setAppender(history.getAppender());
      // The database closes first, because a flush in progress uses the files.
      resources.register(history);
      resources.register(database::close);
      indexPayloads = new IndexPayloads(database);
      labelEraser = new LabelEraser(database);
      scrubber = new Scrubber(database, history);
      damageSearch = new DamageSearch(database, history);
      prefetcher.setIndexBytes(database.readSizeBytes(Family.INDEX));
      migration =
          new StoreMigration(
              database,
              history,
              indexPayloads,
              /* hasState= */ database.getValue(null, Family.DEFAULT, APPLIED_INDEX_KEY) != null);
    } catch (RocksDBException | IOException e) {
      closeResources();
      throw reportFailure(e);
    }
  }

  /**
   * Returns the index of the last entry that was written, or 0. It is negative during an import.
   */
  public long getAppliedIndex() {
    return readAppliedIndex(null);
  }

  /** Returns false while the chunks of a checkpoint are imported. */
  public boolean hasLiveState() {
    return getAppliedIndex() != INCOMPLETE_INDEX;
  }

  long readAppliedIndex(@Nullable Snapshot snapshot) {
    byte[] value = getMetadata(snapshot, APPLIED_INDEX_KEY);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  /**
   * Describes the last entry that was written or, during an import, the checkpoint. Returns null
   * for a store that is empty, or has not been written since data directory format 6.
   */
  public @Nullable SnapshotDescriptor findDescriptor() {
    return readDescriptor(null);
  }

  @Nullable SnapshotDescriptor readDescriptor(@Nullable Snapshot snapshot) {
    byte[] value = getMetadata(snapshot, DESCRIPTOR_KEY);
    return value == null
        ? null
        : Messages.parseWithoutCopy(
            SnapshotDescriptor.parser(), UnsafeByteOperations.unsafeWrap(value));
  }

  /** Returns the position after which finished histories may be missing, or null if none is. */
  public byte @Nullable [] getBackfillCursor() {
    return getMetadata(null, BACKFILL_CURSOR_KEY);
  }

  /** Returns the position after which histories are copied first, or null once they have been. */
  public byte @Nullable [] getRecentBackfillCursor() {
    return getMetadata(null, RECENT_CURSOR_KEY);
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return getValue(null, keyspace, key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanValues(null, keyspace, fromKey, toKey, visitor);
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    runOperation(
        () -> migration.scanEvents(null, fromKey, toKey, EventPart.OUTLINE, visitor::test));
  }

  @Override
  public void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    scanEventKeys(null, fromKey, toKey, visitor);
  }

  void scanEventKeys(
      @Nullable Snapshot snapshot, byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    runOperation(
        () ->
            migration.scanEvents(
                snapshot, fromKey, toKey, EventPart.NONE, (key, _) -> visitor.test(key)));
  }

  void scanValues(
      @Nullable Snapshot snapshot,
      Keyspace keyspace,
      byte[] fromKey,
      byte[] toKey,
      BiPredicate<byte[], byte[]> visitor) {
    runOperation(
        () -> {
          switch (keyspace) {
            case LIVE -> database.scanValues(snapshot, Family.LIVE, fromKey, toKey, visitor::test);
            case INDEX ->
                database.scanValues(
                    snapshot,
                    Family.INDEX,
                    fromKey,
                    toKey,
                    (key, value) ->
                        visitor.test(key, indexPayloads.resolveValue(snapshot, key, value)));
            case HISTORY ->
                migration.scanEvents(snapshot, fromKey, toKey, EventPart.ALL, visitor::test);
          }
        });
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    writeBatch(
        mutations,
        /* isImport= */ false,
        batch -> batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(appliedIndex)));
  }

  /** Like {@link #write(long, List)}, and saves the term and lineage of the applied entry too. */
  public void write(SnapshotDescriptor descriptor, List<Mutation> mutations) {
    writeEntries(descriptor.getIndex(), descriptor, mutations);
  }

  /** Like {@link #write(SnapshotDescriptor, List)}, but the import stays unfinished. */
  void writeWithoutArchive(SnapshotDescriptor descriptor, List<Mutation> mutations) {
    writeEntries(PARTIAL_ARCHIVE_INDEX, descriptor, mutations);
  }

  void deleteIndexRange(KeyRange range) {
    writeMetadata(
        batch ->
            batch.deleteRange(
                getHandle(Keyspace.INDEX),
                range.fromKey().toByteArray(),
                range.toKey().toByteArray()));
  }

  private void writeEntries(
      long appliedIndex, SnapshotDescriptor descriptor, List<Mutation> mutations) {
    writeBatch(
        mutations,
        /* isImport= */ false,
        batch -> {
          batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(appliedIndex));
          batch.put(DESCRIPTOR_KEY, descriptor.toByteArray());
        });
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    runOperation(
        () ->
            database.writeBatch(
                batch -> {
                  history.appendRuns(runs);
                  migration.deleteReplacedEvents(batch, runs);
                }));
    if (System.getenv("TRACE_BOUND") != null && history.getAppender().getUnsyncedBytes() >= 7 << 20) runOperation(() -> history.getAppender().syncFiles());
  }

  @Override
  public void prefetchExpiries(byte[] expiredKey) {
    prefetcher.prefetchExpiries(expiredKey);
  }

  /**
   * Atomically deletes everything but the histories, and applies {@code mutations}. The store is
   * incomplete until the next {@link #write}.
   *
   * @param deletesHistories deletes all histories too
   */
  public void startImport(
      SnapshotDescriptor checkpoint,
      boolean deletesHistories,
      List<Mutation> mutations,
      byte[] backfillCursor,
      byte[] recentBackfillCursor) {
    writeBatch(
        mutations,
        /* isImport= */ true,
        batch -> {
          database.deleteValues(batch, Family.LIVE);
          database.deleteValues(batch, Family.INDEX);
          indexPayloads.deleteValues(batch);
          history.evictLists();
          if (deletesHistories) {
            database.deleteValues(batch, Family.HISTORY);
            history.deleteHistories(batch);
          }
          labelEraser.recordDeletion(batch);
          batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(INCOMPLETE_INDEX));
          batch.put(DESCRIPTOR_KEY, checkpoint.toByteArray());
          batch.put(BACKFILL_CURSOR_KEY, backfillCursor);
          batch.put(RECENT_CURSOR_KEY, recentBackfillCursor);
        });
  }

  /** Returns whether imports into the index must pause, before RocksDB would delay every write. */
  public boolean hasCompactionBacklog() {
    var fileCount = new AtomicInteger();
    runOperation(() -> fileCount.setPlain(database.countUnmergedFiles(Family.INDEX)));
    return fileCount.getPlain() > MAX_UNMERGED_FILE_COUNT;
  }

  /** Atomically applies mutations that belong to no log entry. Any thread may call this. */
  public void importValues(List<Mutation> mutations) {
    writeBatch(mutations, /* isImport= */ true, _ -> {});
  }

  /**
   * Imports consecutive events of a task if {@code isRetained} is true. No write comes between that
   * test and the import, so a history cannot outlast a deletion that overtook its copy.
   */
  public void importEvents(
      long instance, int firstSequence, List<byte[]> events, BooleanSupplier isRetained) {
    List<Mutation> mutations =
        IntStream.range(0, events.size())
            .mapToObj(
                index -> HistoryStore.buildPut(instance, firstSequence + index, events.get(index)))
            .toList();
    writeMetadata(
        batch -> {
          if (isRetained.getAsBoolean()) {
            history.writeMutations(batch, mutations, /* freesReplacedEvents= */ true);
            migration.deleteOldEvents(batch, mutations);
          }
        });
  }

  /** Returns the chunks that reads have found damaged since the store was opened. */
  public List<DamagedChunk> listDamagedChunks() {
    var chunks = new ArrayList<DamagedChunk>();
    runOperation(() -> chunks.addAll(history.listDamagedChunks()));
    return chunks;
  }

  /** Returns whether a chunk awaits its repair, or a damaged file its search. */
  boolean hasKnownDamage() {
    return !history.getSuspectFileNumbers().isEmpty() || !listDamagedChunks().isEmpty();
  }

  /** See {@link DamageSearch#searchBatch}. One thread at a time calls this. */
  public void searchDamagedFiles() {
    runOperation(damageSearch::searchBatch);
  }

  /** Imports consecutive events of {@code chunk}, unless it has been deleted or replaced. */
  public void repairChunk(DamagedChunk chunk, int firstSequence, List<byte[]> events) {
    importEvents(chunk.getInstance(), firstSequence, events, () -> isListed(chunk));
  }

  private boolean isListed(DamagedChunk damaged) {
    var isListed = new AtomicBoolean();
    runOperation(() -> isListed.setPlain(history.isListed(damaged.getInstance(), damaged.chunk)));
    return isListed.getPlain();
  }

  /** See {@link Scrubber#scrubBatch}. One thread at a time calls this. */
  public boolean scrubBatch(long batchBytes) {
    var hasMore = new AtomicBoolean();
    runOperation(() -> hasMore.setPlain(scrubber.scrubBatch(batchBytes)));
    return hasMore.getPlain();
  }

  /** Compresses one old history file, and returns false if none was due. */
  public boolean compressNextFile() {
    return compressNextFile(UNCOMPRESSED_HISTORY_BYTES);
  }

  /** Leaves the newest {@code uncompressedBytes} of the history files as they are. */
  public boolean compressNextFile(long uncompressedBytes) {
    var hasCompressed = new AtomicBoolean();
    runOperation(
        () -> {
          collectionLock.lock();
          try {
            hasCompressed.setPlain(history.getCollector().compressNextFile(uncompressedBytes));
          } finally {
            collectionLock.unlock();
          }
        });
    return hasCompressed.getPlain();
  }

  public void setBackfillCursor(byte[] cursor) {
    writeMetadata(batch -> batch.put(BACKFILL_CURSOR_KEY, cursor));
  }

  public void finishRecentBackfill() {
    flush();
    writeMetadata(batch -> batch.delete(RECENT_CURSOR_KEY));
  }

  /** Records that no history is missing, after the copied histories have become durable. */
  public void finishBackfill() {
    flush();
    writeMetadata(batch -> batch.delete(BACKFILL_CURSOR_KEY));
  }

  /** Blocks until every earlier write is durable, and frees the space of deleted events. */
  public void flush() {
    checkState(!Thread.currentThread().isVirtual(), "A flush would block the carrier thread");
    runOperation(
        () -> {
          // A snapshot must not wait for an erasure.
          if (!collectionLock.tryLock()) {
            database.flush();
            return;
          }
          try {
            collectGarbage(/* includesErasure= */ false);
          } finally {
            collectionLock.unlock();
          }
        });
  }

  /**
   * Removes from every file the payloads that had been deleted at the previous call, unless a view
   * is open. The first call covers those that were deleted before the store was opened.
   */
  public void eraseDeletedPayloads() {
    runOperation(
        () -> {
          collectionLock.lock();
          try {
            // In a batch, so that each write precedes the flush or sets the flag again.
            var hasIndexGarbage = new AtomicBoolean();
            database.writeBatch(_ -> hasIndexGarbage.set(indexPayloads.takeGarbageFlag()));
            boolean hasOpenView = !listOpenSnapshots().isEmpty();
            boolean isCollected = collectGarbage(/* includesErasure= */ true);
            if (hasOpenView || !isCollected) {
              indexPayloads.restoreGarbageFlag();
            }
            if (isCollected && hasIndexGarbage.get()) {
              database.compactRange(Family.INDEX_PAYLOADS, null, null);
            }
          } finally {
            collectionLock.unlock();
          }
        });
  }

  /**
   * Syncs recent events, and continues a migration. One thread calls this several times a second.
   */
  public void runMaintenance() {
    runOperation(
        () -> {
          if (migration.isPending() && !migration.moveBatch() && listOpenSnapshots().isEmpty()) {
            database.flush();
            migration.finishMigration();
            logger.info("Migrated the store in {}", directory);
          }
          if (history.getAppender().getUnsyncedBytes() >= MAX_UNSYNCED_HISTORY_BYTES) {
            history.getAppender().syncFiles();
          }
        });
  }

  /** See {@link LabelEraser#eraseLabels}. */
  public void eraseDeletedLabels() {
    runOperation(() -> labelEraser.eraseLabels(() -> !listOpenSnapshots().isEmpty()));
  }

  /** Flushes, and returns false if a view may still read the garbage, which then stays. */
  private boolean collectGarbage(boolean includesErasure) throws RocksDBException, IOException {
    GarbageCollector collector = history.getCollector();
    var jobs = new ArrayList<GarbageCollector.Job>();
    var endFileNumber = new AtomicInteger();
    database.writeBatch(
        batch -> {
          endFileNumber.setPlain(history.sealFile(batch));
          jobs.addAll(collector.listJobs(includesErasure));
        });
    Set<Snapshot> earlierSnapshots =
        Set.copyOf(Sets.difference(listOpenSnapshots(), indexSnapshots));
    // Invariant: a chunk leaves its file only after its deletion has become durable.
    database.flush();
    collector.addSealedFiles(endFileNumber.getPlain());
    prefetcher.setIndexBytes(database.readSizeBytes(Family.INDEX));
    if (!Collections.disjoint(earlierSnapshots, openSnapshots)) {
      return false;
    }
    collector.runJobs(jobs);
    return true;
  }

  /** Returns a view of the current contents that later writes do not change. */
  public StoreView openView() {
    return openView(/* readsHistories= */ true);
  }

  /** Like {@link #openView()}, but deleted histories may leave their files while it is open. */
  public StoreView openIndexView() {
    return openView(/* readsHistories= */ false);
  }

  private StoreView openView(boolean readsHistories) {
    var snapshot = new AtomicReference<Snapshot>();
    runOperation(
        () -> {
          synchronized (openSnapshots) {
            snapshot.setPlain(database.createSnapshot());
            openSnapshots.add(snapshot.getPlain());
            if (!readsHistories) {
              indexSnapshots.add(snapshot.getPlain());
            }
          }
        });
    return new StoreView(this, requireNonNull(snapshot.getPlain()));
  }

  /**
   * Links the files that hold every earlier write into {@code target}, which must not exist. A
   * failure there, such as a missing permission, does not count as one of this store.
   */
  public StoreCheckpoint createCheckpoint(Path target) throws IOException {
    // A file that grew afterward would be copied again.
    writeMetadata(history::sealFile);
    var checkpoint = new StoreCheckpoint(target, openView());
    closeLock.readLock().lock();
    try {
      checkpoint.checkOpen();
      database.createCheckpoint(target);
      checkpoint.linkRemainingFiles(directory);
      return checkpoint;
    } catch (RocksDBException | IOException | IllegalStateException e) {
      checkpoint.close();
      throw new IOException("Cannot create a checkpoint in %s: %s".formatted(target, e), e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Includes each snapshot that precedes the latest write, also one that is being opened. */
  private Set<Snapshot> listOpenSnapshots() {
    synchronized (openSnapshots) {
      return Set.copyOf(openSnapshots);
    }
  }

  void releaseSnapshot(Snapshot snapshot) {
    closeLock.readLock().lock();
    try {
      if (!closed && openSnapshots.remove(snapshot)) {
        indexSnapshots.remove(snapshot);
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
        closeResources();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void closeResources() {
    try {
      resources.close();
    } catch (IOException e) {
      throw reportFailure(e);
    }
  }

  private void writeMetadata(Database.BatchEditor editor) {
    writeBatch(List.of(), /* isImport= */ false, editor);
  }

  private void writeBatch(List<Mutation> mutations, boolean isImport, Database.BatchEditor editor) {
    runOperation(
        () ->
            database.writeBatch(
                batch -> {
                  var events = new ArrayList<Mutation>();
                  for (Mutation mutation : mutations) {
                    byte[] value = mutation.value();
                    if (mutation.keyspace() == Keyspace.HISTORY) {
                      events.add(mutation);
                    } else if (mutation.keyspace() == Keyspace.INDEX
                        && StateKeys.isPayloadKey(mutation.key())) {
                      indexPayloads.writeValue(batch, mutation.key(), value);
                    } else if (value == null) {
                      batch.delete(getHandle(mutation.keyspace()), mutation.key());
                    } else {
                      batch.put(getHandle(mutation.keyspace()), mutation.key(), value);
                    }
                  }
                  history.writeMutations(batch, events, /* freesReplacedEvents= */ isImport);
                  migration.deleteOldEvents(batch, events);
                  labelEraser.observeWrite(batch, mutations);
                  editor.editBatch(batch);
                }));
  }

  byte @Nullable [] getValue(@Nullable Snapshot snapshot, Keyspace keyspace, byte[] key) {
    var value = new AtomicReference<byte[]>();
    if (keyspace == Keyspace.INDEX) {
      runOperation(
          () -> {
            byte[] indexValue = database.getValue(snapshot, Family.INDEX, key);
            value.setPlain(
                indexValue == null ? null : indexPayloads.resolveValue(snapshot, key, indexValue));
          });
    } else {
      scanValues(
          snapshot,
          keyspace,
          key,
          StateKeys.computeSuccessor(key),
          (_, match) -> {
            value.setPlain(match);
            return false;
          });
    }
    return value.getPlain();
  }

  private byte @Nullable [] getMetadata(@Nullable Snapshot snapshot, byte[] key) {
    var value = new AtomicReference<byte[]>();
    runOperation(() -> value.setPlain(database.getValue(snapshot, Family.DEFAULT, key)));
    return value.getPlain();
  }

  private ColumnFamilyHandle getHandle(Keyspace keyspace) {
    return database.getHandle(keyspace == Keyspace.LIVE ? Family.LIVE : Family.INDEX);
  }

  private void runOperation(Operation operation) {
    closeLock.readLock().lock();
    try {
      checkState(!closed, "The state store in %s is closed", directory);
      operation.run();
    } catch (RocksDBException | IOException e) {
      throw reportFailure(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private StoreException reportFailure(Exception cause) {
    var failure =
        cause instanceof RocksDBException databaseFailure
            ? new StoreException(directory, databaseFailure)
            : new StoreException(directory, (IOException) cause);
    failureHandler.accept(failure);
    return failure;
  }
}
