package dev.baton.storage.store;

import com.google.common.collect.Iterators;
import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options of all shards, with the cache and write buffer budget that they share. */
public final class StoreResources implements Closeable {
  private static final long BLOCK_CACHE_BYTES = 256L << 20;
  private static final long TOTAL_WRITE_BUFFER_BYTES = 1L << 30;
  private static final long WRITE_BUFFER_BYTES = 32L << 20;

  /** A flush has under 1 MiB of random keys, and each compaction of a few rewrites this level. */
  private static final long INDEX_BASE_LEVEL_BYTES = 8L << 20;

  /**
   * The size of a file in the index's first two levels. A larger one would span all keys, so that
   * each flush of an archive's import would rewrite everything that has been imported.
   */
  private static final long INDEX_BASE_FILE_BYTES = 2L << 20;

  /** Almost the ratio of the levels' sizes, so that none has more than about 60 files. */
  private static final int INDEX_FILE_SIZE_MULTIPLIER = 8;

  /**
   * Holds the tasks that change. Sleeping ones then lie in a level that few compactions rewrite.
   */
  private static final long LIVE_BASE_LEVEL_BYTES = 16L << 20;

  /** Each waits for the disk most of the time. */
  private static final int PREFETCH_THREAD_COUNT = 4;

  private static final int MAX_QUEUED_PREFETCH_COUNT = 256;

  static {
    loadNativeLibrary();
    // All stores share this pool, and three shards that apply a backlog saturate one thread.
    Env.getDefault().incBackgroundThreadsIfNeeded(2, Priority.HIGH);
  }

  private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();
  private final Cache blockCache = register(new LRUCache(BLOCK_CACHE_BYTES));
  final WriteOptions writeOptions = register(new WriteOptions()).setDisableWAL(true);
  final DBOptions databaseOptions = createDatabaseOptions();
  final ExecutorService prefetchExecutor =
      new ThreadPoolExecutor(
          PREFETCH_THREAD_COUNT,
          PREFETCH_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_PREFETCH_COUNT),
          Thread.ofPlatform().name("store-prefetch-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /**
   * Equally loaded shards with one compaction trigger would all compact, and free the space of
   * expired histories, at the same time.
   */
  private final Iterator<List<ColumnFamilyDescriptor>> columnFamilyVariants =
      Iterators.cycle(Stream.of(3, 4, 5).map(this::createColumnFamilies).toList());

  /** Returns a descriptor for each {@link Family}, in order. */
  synchronized List<ColumnFamilyDescriptor> selectColumnFamilies() {
    return columnFamilyVariants.next();
  }

  @Override
  public void close() {
    prefetchExecutor.close();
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
        // One descriptor for each file. With any limit, lookups in a larger store reopen files.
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
    return Stream.of(Family.values())
        .map(
            family ->
                new ColumnFamilyDescriptor(
                    family.encodeName(),
                    selectFamilyOptions(family)
                        .setLevel0FileNumCompactionTrigger(compactionTriggerFileCount)))
        .toList();
  }

  private ColumnFamilyOptions selectFamilyOptions(Family family) {
    return switch (family) {
      case DEFAULT, HISTORY, INDEX_PAYLOADS -> createFamilyOptions(createTableConfig());
      // Never read while it is written, so its write buffer is sorted only once, at the flush.
      case LIVE ->
          createFamilyOptions(createTableConfig())
              .setMemTableConfig(new VectorMemTableConfig())
              .setMaxBytesForLevelBase(LIVE_BASE_LEVEL_BYTES);
      case INDEX ->
          createFamilyOptions(createFilteredTableConfig())
              .setCompressionType(CompressionType.LZ4_COMPRESSION)
              .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
              .setBottommostCompressionOptions(
                  register(new CompressionOptions()).setLevel(1).setEnabled(true))
              .setMaxBytesForLevelBase(INDEX_BASE_LEVEL_BYTES)
              .setTargetFileSizeBase(INDEX_BASE_FILE_BYTES)
              .setTargetFileSizeMultiplier(INDEX_FILE_SIZE_MULTIPLIER)
              .setMemtableWholeKeyFiltering(true)
              .setMemtablePrefixBloomSizeRatio(0.002);
      // Each flush spans the oldest and the newest tasks, so it overlaps the whole base level.
      case CHUNKS ->
          createFamilyOptions(createFilteredTableConfig())
              .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
              .setMergeOperator(register(new StringAppendOperator("")))
              .setMaxBytesForLevelBase(WRITE_BUFFER_BYTES);
    };
  }

  private ColumnFamilyOptions createFamilyOptions(BlockBasedTableConfig tableConfig) {
    return register(new ColumnFamilyOptions())
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(3)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(tableConfig);
  }

  // The filters outgrow the cache. Unless they are partitioned, each miss reads a whole file's
  // filter.
  private BlockBasedTableConfig createFilteredTableConfig() {
    return createTableConfig()
        .setFilterPolicy(register(new BloomFilter()))
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true);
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
