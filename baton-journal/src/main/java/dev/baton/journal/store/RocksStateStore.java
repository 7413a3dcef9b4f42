package dev.baton.journal.store;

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
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** One shard's RocksDB database. Writes become durable at the next flush. */
public final class RocksStateStore implements StateStore, AutoCloseable {
  private static final byte[] APPLIED_INDEX_KEY = "applied_index".getBytes(UTF_8);

  @FunctionalInterface
  private interface Operation {
    void run() throws RocksDBException;
  }

  private final Path directory;
  private final StoreResources resources;
  private final Consumer<StoreException> failureHandler;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Map<Keyspace, ColumnFamilyHandle> handlesByKeyspace = new EnumMap<>(Keyspace.class);
  // Use of a closed native handle crashes the process, so closing excludes every operation.
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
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
      database =
          RocksDB.open(
              resources.databaseOptions, directory.toString(), resources.columnFamilies, handles);
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
    int handleIndex = 1;
    for (Keyspace keyspace : Keyspace.values()) {
      handlesByKeyspace.put(keyspace, handles.get(handleIndex++));
    }
  }

  /** Returns the index of the last entry that was written, or 0. */
  public long getAppliedIndex() {
    byte[] value = getValue(handles.getFirst(), APPLIED_INDEX_KEY);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    return getValue(getHandle(keyspace), key);
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    runOperation(
        () -> {
          try (var upperBound = new Slice(toKey);
              var options = new ReadOptions().setIterateUpperBound(upperBound);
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
            batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(appliedIndex));
            database.write(resources.writeOptions, batch);
          }
        });
  }

  /** Blocks until every earlier write is durable. */
  public void flush() {
    runOperation(
        () -> {
          try (var options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options, handles);
          }
        });
  }

  /**
   * Creates a consistent copy of the store, from hard links, in the new {@code targetDirectory}.
   */
  public void createCheckpoint(Path targetDirectory) {
    runOperation(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(targetDirectory.toString());
          }
        });
  }

  /** Reads every value, which unlike {@link RocksDB#verifyChecksum} also covers the blob files. */
  public void verifyChecksums() {
    for (ColumnFamilyHandle handle : handles) {
      runOperation(
          () -> {
            try (var options = new ReadOptions().setFillCache(false);
                RocksIterator iterator = database.newIterator(handle, options)) {
              iterator.seekToFirst();
              while (iterator.isValid()) {
                iterator.next();
              }
              iterator.status();
            }
          });
    }
  }

  /** Discards the writes since the last flush, which the log still holds. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        database.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private byte @Nullable [] getValue(ColumnFamilyHandle handle, byte[] key) {
    var value = new AtomicReference<byte[]>();
    runOperation(() -> value.setPlain(database.get(handle, key)));
    return value.getPlain();
  }

  private ColumnFamilyHandle getHandle(Keyspace keyspace) {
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
