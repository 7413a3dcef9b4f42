package dev.baton.benchmarks.datapath;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSpecification;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import dev.baton.storage.store.StoreView;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/**
 * Fills an index through apply, with six remembered IDs for each retained task as under the default
 * retentions. Each task is cancelled at once, so its history is minimal.
 */
final class AgedIndex implements AutoCloseable {
  private static final long TERM = 0;
  private static final int ENTRY_TASK_COUNT = 63;
  private static final int MEASURED_ENTRY_COUNT = 16;
  private static final long FLUSH_INTERVAL_ENTRY_COUNT = 1000;
  private static final int IMPORT_BATCH_KEY_COUNT = 16_000;
  private static final long ENTRY_INTERVAL_MILLIS = ENTRY_TASK_COUNT * Shards.SHARD_COUNT / 2;
  private static final Duration PREFETCH_DELAY = Duration.ofMillis(500);
  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Path THREAD_IO_FILE = Path.of("/proc/thread-self/io");

  private final StoreResources resources = new StoreResources();
  private final RocksStateStore store;
  private final ShardState state;
  private final StateMachine stateMachine;
  private final SplittableRandom random;
  private final int shard;
  private final int shardCount;

  /** Opens the store with an empty block cache. */
  private AgedIndex(Path directory) {
    this(directory, /* shard= */ 0, /* shardCount= */ 1);
  }

  private AgedIndex(Path directory, int shard, int shardCount) {
    this.shard = shard;
    this.shardCount = shardCount;
    store = new RocksStateStore(directory, resources, _ -> {});
    state = new ShardState(store);
    stateMachine = new StateMachine("benchmark", state, ApplyObserver.NONE);
    random = new SplittableRandom(store.getAppliedIndex() * shardCount + shard);
  }

  static void printReport(Path directory, long idCount) throws IOException, InterruptedException {
    Path stateDirectory = directory.resolve("state");
    try (var index = new AgedIndex(stateDirectory)) {
      index.finishTasks(idCount, /* historyRetentionMillis= */ 0);
    }
    System.out.println("ids=" + idCount + " bytes=" + StoreSizes.measureSizes(stateDirectory));
    try (var index = new AgedIndex(stateDirectory)) {
      index.finishTasks(idCount / 6, Long.MAX_VALUE);
    }
    System.out.println("with_retained_tasks_bytes=" + StoreSizes.measureSizes(stateDirectory));
    try (var index = new AgedIndex(stateDirectory)) {
      index.printStartReads();
    }
    try (var index = new AgedIndex(stateDirectory)) {
      index.printExpiryReads();
      index.printCopyCost(directory.resolve("copy"));
      long startNanos = readProcessCpuNanos();
      index.store.eraseDeletedLabels();
      System.out.println(
          "label_erasure_cpu_ms=" + (readProcessCpuNanos() - startNanos) / 1_000_000);
    }
  }

  /**
   * Writes the stores of a cluster whose shards have each run at the peak for {@code idRetention}.
   * A new cluster can start with a copy of {@code dataDirectory} on every server.
   */
  static void generateStores(
      Path dataDirectory,
      int shardCount,
      Duration retention,
      Duration idRetention,
      int sleepingTaskCount)
      throws IOException {
    Env.getDefault().setBackgroundThreads(shardCount, Priority.LOW);
    Env.getDefault().setBackgroundThreads(shardCount, Priority.HIGH);
    IntFunction<Path> stateDirectory = shard -> dataDirectory.resolve("shards/" + shard + "/state");
    Files.createDirectory(dataDirectory);
    for (int shard = 0; shard < shardCount; shard++) {
      Files.createDirectories(stateDirectory.apply(shard));
    }
    // The first leader's clock starts at the wall clock's time, when the oldest records are due.
    long startMillis = System.currentTimeMillis() - idRetention.toMillis();
    IntStream.range(0, shardCount)
        .parallel()
        .forEach(
            shard -> {
              try (var index = new AgedIndex(stateDirectory.apply(shard), shard, shardCount)) {
                index.rememberIds(startMillis, idRetention.minus(retention));
                index.finishTasks(computeTaskCount(retention), Long.MAX_VALUE);
                index.startSleepingTasks(sleepingTaskCount / shardCount);
                index.detachFromLog();
                awaitCompactions(stateDirectory.apply(shard));
              }
            });
    System.out.printf(
        Locale.ROOT,
        "tasks_per_shard=%d first_shard_bytes=%s%n",
        computeTaskCount(idRetention),
        StoreSizes.measureSizes(stateDirectory.apply(0)));
  }

  private static long computeTaskCount(Duration period) {
    return period.toMillis() / ENTRY_INTERVAL_MILLIS * ENTRY_TASK_COUNT;
  }

  private void rememberIds(long startMillis, Duration period) {
    new RememberedIds(store, computeTaskCount(period)).importIds(startMillis, period);
    applyEntry(startEntry().setTimeMillis(startMillis + period.toMillis()).build());
  }

  private void startSleepingTasks(int taskCount) {
    for (int count = 0; count < taskCount; count += ENTRY_TASK_COUNT) {
      LogEntry.Builder entry = startEntry().setTimeMillis(state.getTimeMillis());
      for (int number = 1; number <= ENTRY_TASK_COUNT; number++) {
        SleepingTasks.addTask(
            entry, generateTaskId(), state.getRecord().getLastInstance() + number, random);
      }
      applyEntry(entry.build());
    }
  }

  /** Lets a log that starts at index 1 continue the state. */
  private void detachFromLog() {
    state.saveChanges();
    store.write(/* appliedIndex= */ 0, List.of());
    store.flush();
  }

  /** Returns once the size of the files has stopped changing. */
  private static void awaitCompactions(Path directory) {
    long previousBytes;
    long sizeBytes = -1;
    do {
      Uninterruptibles.sleepUninterruptibly(COMPACTION_POLL_INTERVAL);
      previousBytes = sizeBytes;
      sizeBytes = Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
    } while (sizeBytes != previousBytes);
  }

  @Override
  public void close() {
    state.saveChanges();
    store.flush();
    store.close();
    resources.close();
  }

  private void finishTasks(long taskCount, long historyRetentionMillis) {
    for (long entryCount = 1; entryCount <= taskCount / ENTRY_TASK_COUNT; entryCount++) {
      applyEntry(buildStarts().addCommands(buildExpiry(historyRetentionMillis)).build());
      if (entryCount % FLUSH_INTERVAL_ENTRY_COUNT == 0) {
        store.flush();
      }
    }
  }

  /** On a server, a read thread of the leader makes these reads. */
  private void printStartReads() throws IOException {
    long readCount = 0;
    for (int count = 0; count < MEASURED_ENTRY_COUNT; count++) {
      readCount += countReads(buildStarts().build());
    }
    printReads("start", (double) readCount / MEASURED_ENTRY_COUNT);
  }

  /** The first expiry after the store has opened is the only one that is not prefetched. */
  private void printExpiryReads() throws IOException, InterruptedException {
    printReads(
        "expiry prefetch=false", countReads(startEntry().addCommands(buildExpiry(0)).build()));
    long readCount = 0;
    for (int count = 0; count < MEASURED_ENTRY_COUNT; count++) {
      Thread.sleep(PREFETCH_DELAY);
      readCount += countReads(startEntry().addCommands(buildExpiry(0)).build());
    }
    printReads("expiry prefetch=true", (double) readCount / MEASURED_ENTRY_COUNT);
  }

  /** Does a checkpoint's work for the index, without the network. */
  private void printCopyCost(Path targetDirectory) {
    long startNanos = readProcessCpuNanos();
    long[] totals = {0, 0};
    try (var target = new RocksStateStore(targetDirectory, resources, _ -> {});
        StoreView view = store.openView()) {
      var batch = new ArrayList<Mutation>();
      view.scan(
          Keyspace.INDEX,
          new byte[0],
          new byte[] {(byte) 0xff},
          (key, value) -> {
            batch.add(new Mutation(Keyspace.INDEX, key, value));
            totals[1] += key.length + value.length;
            if (++totals[0] % IMPORT_BATCH_KEY_COUNT == 0) {
              target.importValues(batch);
              batch.clear();
            }
            return true;
          });
      target.importValues(batch);
      target.flush();
    }
    System.out.printf(
        Locale.ROOT,
        "copied_keys=%d copied_bytes=%d copy_cpu_ms=%d%n",
        totals[0],
        totals[1],
        (readProcessCpuNanos() - startNanos) / 1_000_000);
  }

  /** Returns the system calls with which this thread has read while it applied {@code entry}. */
  private long countReads(LogEntry entry) throws IOException {
    long firstCount = CostMeter.readNumber(THREAD_IO_FILE, "syscr: ");
    long startCount = CostMeter.readNumber(THREAD_IO_FILE, "syscr: ");
    applyEntry(entry);
    state.saveChanges();
    return CostMeter.readNumber(THREAD_IO_FILE, "syscr: ") - startCount - (startCount - firstCount);
  }

  private static void printReads(String operation, double readsPerEntry) {
    System.out.printf(
        Locale.ROOT, "%s reads_per_task=%.2f%n", operation, readsPerEntry / ENTRY_TASK_COUNT);
  }

  private LogEntry.Builder startEntry() {
    return LogEntry.newBuilder()
        .setFormatVersion(FormatVersions.LOG_ENTRY)
        .setSequence(state.getRecord().getLastSequence() + 1)
        .setTimeMillis(state.getTimeMillis() + ENTRY_INTERVAL_MILLIS);
  }

  private LogEntry.Builder buildStarts() {
    LogEntry.Builder entry = startEntry();
    for (int count = 0; count < ENTRY_TASK_COUNT; count++) {
      String taskId = generateTaskId();
      byte[] digest = new byte[32];
      random.nextBytes(digest);
      entry
          .addCommands(
              Command.newBuilder()
                  .setStartTask(
                      StartTask.newBuilder()
                          .setTaskId(taskId)
                          .setDigest(ByteString.copyFrom(digest))
                          .setSpecification(TaskSpecification.newBuilder().setType("booking"))))
          .addCommands(
              Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(taskId)));
    }
    return entry;
  }

  private String generateTaskId() {
    String taskId;
    do {
      taskId = new UUID(random.nextLong(), random.nextLong()).toString();
    } while (TaskHash.getShard(TaskHash.computeSlot(taskId), shardCount) != shard);
    return taskId;
  }

  private static Command.Builder buildExpiry(long historyRetentionMillis) {
    return Command.newBuilder()
        .setExpireTasks(
            ExpireTasks.newBuilder()
                .setHistoryRetentionMillis(historyRetentionMillis)
                .setIdRetentionMillis(Long.MAX_VALUE));
  }

  private void applyEntry(LogEntry entry) {
    stateMachine.applyEntry(entry.getSequence(), TERM, entry);
  }

  private static long readProcessCpuNanos() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }
}
