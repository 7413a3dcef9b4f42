package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The operations on one RocksDB database. The caller excludes them from {@link #close}. */
final class Database implements AutoCloseable {
  @FunctionalInterface
  interface Visitor {
    /** Returns whether the scan continues. */
    boolean visitValue(byte[] key, byte[] value) throws RocksDBException, IOException;
  }

  @FunctionalInterface
  interface BatchEditor {
    void editBatch(WriteBatch batch) throws RocksDBException, IOException;
  }

  /** The exclusive end of the keys in every family. */
  static final byte[] END_KEY = {(byte) 0xff};

  /**
   * Every family has the number of the last batch under this key, which no scan includes. RocksDB
   * does not notice if a damaged MANIFEST lacks a part of an atomic flush.
   */
  private static final byte[] BATCH_NUMBER_KEY = END_KEY;

  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Map<Family, ColumnFamilyHandle> handlesByFamily = new EnumMap<>(Family.class);
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private long batchNumber;
  private boolean hasFailedWrite;

  Database(Path directory, DBOptions options, StoreResources resources) throws RocksDBException {
    writeOptions = resources.writeOptions;
    ManifestRepair.truncateTornAppend(directory);
    database =
        RocksDB.open(options, directory.toString(), resources.selectColumnFamilies(), handles);
    for (Family family : Family.values()) {
      handlesByFamily.put(family, handles.get(handlesByFamily.size()));
    }
    try {
      batchNumber = readCommonBatchNumber();
    } catch (RocksDBException e) {
      database.close();
      throw e;
    }
  }

  private long readCommonBatchNumber() throws RocksDBException {
    var numbersByFamily = new EnumMap<Family, Long>(Family.class);
    for (Family family : Family.values()) {
      byte[] value = getValue(null, family, BATCH_NUMBER_KEY);
      numbersByFamily.put(family, value == null ? 0 : Longs.fromByteArray(value));
    }
    Set<Long> numbers = Set.copyOf(numbersByFamily.values());
    if (numbers.size() > 1) {
      String message =
          "The column families are at different flushes, with batch numbers " + numbersByFamily;
      throw new RocksDBException(
          message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }
    return numbers.iterator().next();
  }

  ColumnFamilyHandle getHandle(Family family) {
    return requireNonNull(handlesByFamily.get(family));
  }

  byte @Nullable [] getValue(@Nullable Snapshot snapshot, Family family, byte[] key)
      throws RocksDBException {
    if (snapshot == null) {
      return database.get(getHandle(family), key);
    }
    try (var options = new ReadOptions().setSnapshot(snapshot)) {
      return database.get(getHandle(family), options, key);
    }
  }

  /** Returns false if {@code visitor} has ended the scan. */
  boolean scanValues(
      @Nullable Snapshot snapshot, Family family, byte[] fromKey, byte[] toKey, Visitor visitor)
      throws RocksDBException, IOException {
    try (var upperBound = new Slice(toKey);
        var options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateUpperBound(upperBound)
                // A view is scanned in bulk, which would evict the blocks that apply needs.
                .setFillCache(snapshot == null);
        RocksIterator iterator = database.newIterator(getHandle(family), options)) {
      for (iterator.seek(fromKey); iterator.isValid(); iterator.next()) {
        if (!visitor.visitValue(iterator.key(), iterator.value())) {
          return false;
        }
      }
      iterator.status();
      return true;
    }
  }

  /** Scans the keys below {@code toKey} without filling the cache. See {@link #scanValues}. */
  boolean scanValuesBackward(Family family, byte[] toKey, Visitor visitor)
      throws RocksDBException, IOException {
    try (var upperBound = new Slice(toKey);
        var options = new ReadOptions().setIterateUpperBound(upperBound).setFillCache(false);
        RocksIterator iterator = database.newIterator(getHandle(family), options)) {
      for (iterator.seekToLast(); iterator.isValid(); iterator.prev()) {
        if (!visitor.visitValue(iterator.key(), iterator.value())) {
          return false;
        }
      }
      iterator.status();
      return true;
    }
  }

  /**
   * Writes one batch atomically. Editors run one at a time, so each can read what it replaces, and
   * write a batch that precedes its own. A failed one may have appended chunks that no record
   * lists, and only reopening removes those.
   */
  synchronized void writeBatch(BatchEditor editor) throws RocksDBException, IOException {
    if (hasFailedWrite) {
      throw new IOException("An earlier write has failed");
    }
    boolean isWritten = false;
    try (var batch = new WriteBatch()) {
      editor.editBatch(batch);
      if (batch.count() > 0) {
        byte[] number = Longs.toByteArray(++batchNumber);
        for (ColumnFamilyHandle handle : handles) {
          batch.put(handle, BATCH_NUMBER_KEY, number);
        }
        database.write(writeOptions, batch);
      }
      isWritten = true;
    } finally {
      hasFailedWrite |= !isWritten;
    }
  }

  void deleteValues(WriteBatch batch, Family family) throws RocksDBException {
    batch.deleteRange(getHandle(family), new byte[0], END_KEY);
  }

  void flush() throws RocksDBException {
    try (var options = new FlushOptions().setWaitForFlush(true)) {
      database.flush(options, handles);
    }
  }

  /** Removes the deleted values of a range from the files, unless a snapshot shows them. */
  void compactRange(Family family, byte @Nullable [] fromKey, byte @Nullable [] lastKey)
      throws RocksDBException {
    try (var options =
        new CompactRangeOptions()
            .setBottommostLevelCompaction(
                CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
      database.compactRange(getHandle(family), fromKey, lastKey, options);
    }
  }

  long readSizeBytes(Family family) throws RocksDBException {
    return database.getLongProperty(getHandle(family), "rocksdb.live-sst-files-size");
  }

  /** Flushes, and creates {@code directory} with hard links to the database's current files. */
  void createCheckpoint(Path directory) throws RocksDBException {
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(directory.toString());
    }
  }

  int countUnmergedFiles(Family family) throws RocksDBException {
    return Integer.parseInt(database.getProperty(getHandle(family), "rocksdb.num-files-at-level0"));
  }

  /** Returns the CPU time of the flushes and compactions that have ended since the opening. */
  Duration readCompactionTime(Family family) throws RocksDBException {
    Map<String, String> statistics = database.getMapProperty(getHandle(family), "rocksdb.cfstats");
    String seconds = requireNonNull(statistics.get("compaction.Sum.CompMergeCPU"));
    return Duration.ofMillis(Math.round(Double.parseDouble(seconds) * 1000));
  }

  Snapshot createSnapshot() {
    return database.getSnapshot();
  }

  void releaseSnapshot(Snapshot snapshot) {
    database.releaseSnapshot(snapshot);
  }

  @Override
  public void close() {
    database.close();
  }
}
