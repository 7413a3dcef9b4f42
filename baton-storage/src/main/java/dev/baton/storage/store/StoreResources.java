package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import dev.baton.core.port.Keyspace;
import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options of all shards, with the cache and write buffer budget that they share. */
public final class StoreResources implements Closeable {
  private static final long BLOCK_CACHE_BYTES = 256L << 20;
  private static final long TOTAL_WRITE_BUFFER_BYTES = 1L << 30;
  private static final long WRITE_BUFFER_BYTES = 32L << 20;
  private static final int MIN_BLOB_BYTES = 256;
  // Less lets garbage grow to half of the store, and more rewrites payloads that expire soon. See
  // journal/disk-use.md.
  private static final double COLLECTED_BLOB_FILE_RATIO_PER_FLUSH = 1.0 / 32;

  static {
    loadNativeLibrary();
    // All stores share this pool, and three shards that apply a backlog saturate one thread.
    Env.getDefault().incBackgroundThreadsIfNeeded(2, Priority.HIGH);
  }

  private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();
  private final Cache blockCache = register(new LRUCache(BLOCK_CACHE_BYTES));
  final WriteOptions writeOptions = register(new WriteOptions()).setDisableWAL(true);
  final DBOptions databaseOptions = createDatabaseOptions();

  /**
   * Equally loaded shards with one compaction trigger would all compact, and free the space of
   * expired histories, at the same time.
   */
  private final Iterator<List<ColumnFamilyDescriptor>> columnFamilyVariants =
      Iterators.cycle(Stream.of(3, 4, 5).map(this::createColumnFamilies).toList());

  /** Returns the default column family, which holds the applied index, then each keyspace's. */
  synchronized List<ColumnFamilyDescriptor> selectColumnFamilies() {
    return columnFamilyVariants.next();
  }

  @Override
  public void close() {
    nativeObjects.reversed().forEach(AbstractNativeReference::close);
  }

  // RocksDB deletes its extracted library only at a normal exit, so each crash would leak a copy.
  private static void loadNativeLibrary() {
    try {
      Path directory = Files.createTempDirectory("baton-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        RocksDB.loadLibrary();
      } finally {
        FileOperations.deleteDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot extract the RocksDB library to java.io.tmpdir", e);
    }
  }

  private DBOptions createDatabaseOptions() {
    // A cache of its own, because write buffers charged to the block cache would evict every block.
    Cache writeBufferCache = register(new LRUCache(TOTAL_WRITE_BUFFER_BYTES));
    return register(new DBOptions())
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without a WAL, only an atomic flush keeps the keyspaces and the applied index consistent.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setWriteBufferManager(
            register(new WriteBufferManager(TOTAL_WRITE_BUFFER_BYTES, writeBufferCache)))
        .setAllowConcurrentMemtableWrite(false)
        // Equally loaded shards flush and compact at the same time, and must not take every core.
        .setMaxBackgroundJobs(
            Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3), 2, 8))
        // With any limit, lookups in a larger store reopen files and read their filters again.
        .setMaxOpenFiles(-1)
        .setMaxFileOpeningThreads(1)
        .setTableCacheNumshardbits(2)
        // Incremental writeback, so that a flush does not delay the log's fsync.
        .setBytesPerSync(1 << 20)
        .setStrictBytesPerSync(true)
        .setAllowFAllocate(false)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0);
  }

  private List<ColumnFamilyDescriptor> createColumnFamilies(int compactionTriggerFileCount) {
    List<ColumnFamilyDescriptor> families = new ArrayList<>();
    families.add(
        new ColumnFamilyDescriptor(
            RocksDB.DEFAULT_COLUMN_FAMILY, createFamilyOptions(createTableConfig())));
    for (Keyspace keyspace : Keyspace.values()) {
      families.add(
          new ColumnFamilyDescriptor(
              keyspace.name().getBytes(UTF_8),
              createKeyspaceOptions(keyspace, compactionTriggerFileCount)));
    }
    families.forEach(
        family ->
            family.getOptions().setLevel0FileNumCompactionTrigger(compactionTriggerFileCount));
    return families;
  }

  private ColumnFamilyOptions createKeyspaceOptions(
      Keyspace keyspace, int compactionTriggerFileCount) {
    return switch (keyspace) {
      // Never read while it is written, so its write buffer is sorted only once, at the flush.
      case LIVE ->
          createFamilyOptions(createTableConfig()).setMemTableConfig(new VectorMemTableConfig());
      // The filters outgrow the cache. Unless they are partitioned, each miss reads a whole file's
      // filter.
      case INDEX ->
          createFamilyOptions(
                  createTableConfig()
                      .setFilterPolicy(register(new BloomFilter()))
                      .setIndexType(IndexType.kTwoLevelIndexSearch)
                      .setPartitionFilters(true))
              .setMemtableWholeKeyFiltering(true)
              .setMemtablePrefixBloomSizeRatio(0.002);
      // Payloads go to blob files, so that compaction rewrites only their keys.
      case HISTORY ->
          createFamilyOptions(createTableConfig())
              .setEnableBlobFiles(true)
              .setMinBlobSize(MIN_BLOB_BYTES)
              .setBlobGarbageCollectionAgeCutoff(
                  COLLECTED_BLOB_FILE_RATIO_PER_FLUSH * compactionTriggerFileCount);
    };
  }

  private ColumnFamilyOptions createFamilyOptions(BlockBasedTableConfig tableConfig) {
    return register(new ColumnFamilyOptions())
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(3)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(tableConfig);
  }

  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setCacheIndexAndFilterBlocks(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private <T extends AbstractNativeReference> T register(T nativeObject) {
    nativeObjects.add(nativeObject);
    return nativeObject;
  }
}
