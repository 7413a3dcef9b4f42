package dev.baton.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.backup.BackupService;
import dev.baton.replica.catchup.CopyScheduler;
import dev.baton.replica.catchup.CopyVerification;
import dev.baton.replica.raft.BacklogScheduler;
import dev.baton.replica.raft.MarkerGenerations;
import dev.baton.replica.raft.RaftLoop;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcDispatcher;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.log.EntryRelocator;
import dev.baton.storage.log.FileSegmentStore;
import dev.baton.storage.log.Marker;
import dev.baton.storage.log.SegmentStore;
import dev.baton.storage.log.SharedLog;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreCheckpoint;
import dev.baton.storage.store.StoreResources;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.PeriodicTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** One server's shard replicas, with the log, memory budget and threads that they share. */
public final class Journal implements AutoCloseable {
  /** The format in which this release writes a data directory and its stores. */
  public static final int DIRECTORY_FORMAT = DataDirectory.FORMAT_VERSION;

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration BOUNDS_SYNC_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SEGMENT_VERIFICATION_INTERVAL = Duration.ofSeconds(30);
  private static final Duration STORE_MAINTENANCE_INTERVAL = Duration.ofMillis(100);
  private static final Duration COMPRESSION_INTERVAL = Duration.ofSeconds(5);
  private static final Duration LABEL_ERASURE_INTERVAL = Duration.ofMinutes(30);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final long MIN_SEGMENT_BYTES = 64L << 10;
  private static final long MAX_SEGMENT_BYTES = 32L << 20;
  // What a pass deletes beyond the log's growth. The end of a catch-up releases gigabytes on every
  // server, and a disk that discards them at once delays the log's syncs.
  private static final long EXCESS_DELETION_BYTES = 16L << 20;
  // For each peer and shard thread. One copy carries about 35 MB/s.
  @VisibleForTesting static final int MAX_LOG_COPY_COUNT = 2;
  // Puts the threshold of a relocation above the log that is retained for a lagging replica.
  private static final int CATCH_UP_RELOCATION_FACTOR = 3;

  @FunctionalInterface
  private interface FileTask {
    void run() throws IOException;
  }

  private final JournalOptions options;
  private final Closer resources;
  private final DataDirectory dataDirectory;
  private final SharedLog sharedLog;
  private final StoreResources storeResources;
  private final RpcDispatcher dispatcher;
  private final RaftLoop raftLoop;
  private final PayloadEraser eraser;
  private final BackupService backupService;

  private final ExecutorService blockingExecutor;
  private final CopyScheduler copyScheduler =
      new CopyScheduler(Runtime.getRuntime().availableProcessors());

  private final Map<String, BacklogScheduler> copySchedulersByPeer = new ConcurrentHashMap<>();

  // Each shard thread applies one backlog, and those threads have at most half of the cores.
  @VisibleForTesting
  final BacklogScheduler applyScheduler = new BacklogScheduler(1, System::nanoTime);

  @VisibleForTesting final PeriodicTasks storeMaintenance = new PeriodicTasks("store-maintenance");

  private final Map<Integer, SupervisedReplica> replicas = new ConcurrentHashMap<>();

  private long deletablePosition;
  private long lastReclaimPosition;

  private Journal(
      JournalOptions options,
      PeerTransport transport,
      UnaryOperator<SegmentStore> segmentStoreDecorator,
      Closer resources)
      throws IOException {
    this.options = options;
    this.resources = resources;
    dataDirectory = resources.register(DataDirectory.open(options));
    Marker marker = resources.register(openMarker(options));
    marker.acquireLock();
    if (Files.exists(BOOT_ID_FILE)) {
      marker.recordBootId(Files.readAllLines(BOOT_ID_FILE).getFirst(), options.shardCount());
    }
    var generations =
        new MarkerGenerations(
            options.nodeName(),
            marker,
            options.shardCount(),
            dataDirectory.getGenerationFile(),
            System::currentTimeMillis);
    SegmentStore segmentStore =
        resources.register(
            segmentStoreDecorator.apply(new FileSegmentStore(dataDirectory.getLogDirectory())));
    long segmentBytes =
        Math.clamp(options.snapshotIntervalBytes() / 4, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    sharedLog =
        resources.register(
            new SharedLog(
                segmentStore,
                marker,
                options.shardCount(),
                segmentBytes,
                dataDirectory.verifyConfirmation(options.diskConfirmedCurrent())));
    // Follows the recovery of the log, so that an interrupted start can be repeated.
    dataDirectory.recordConfirmation(options.diskConfirmedCurrent());
    storeResources = resources.register(new StoreResources());

    blockingExecutor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("journal-io-", 0).daemon().factory());
    resources.register(blockingExecutor::close);
    eraser = new PayloadEraser(sharedLog, replicas.values());
    dispatcher = new RpcDispatcher(transport);
    raftLoop =
        resources.register(
            new RaftLoop(
                options.nodeName(),
                sharedLog,
                generations,
                transport,
                copyScheduler::reduceRateToMinimum));
    resources
        .register(new PeriodicTasks("journal-maintenance"))
        .scheduleTask(MAINTENANCE_INTERVAL, this::runMaintenance);
    // On a thread of their own, because they wait for the disk.
    PeriodicTasks fileTasks = resources.register(new PeriodicTasks("log-maintenance"));
    scheduleFileTask(fileTasks, MAINTENANCE_INTERVAL, this::reclaimSegments);
    scheduleFileTask(fileTasks, MAINTENANCE_INTERVAL, generations::syncTable);
    scheduleFileTask(fileTasks, BOUNDS_SYNC_INTERVAL, sharedLog::syncBounds);
    scheduleFileTask(
        fileTasks, SEGMENT_VERIFICATION_INTERVAL, sharedLog.getRepairer()::verifyNextSegment);
    scheduleStoreTasks();
    backupService =
        resources.register(
            new BackupService(
                options.nodeName(),
                dataDirectory.getCheckpointDirectory(),
                this::createCheckpoint,
                transport,
                blockingExecutor,
                System::nanoTime));
    scheduleFileTask(
        resources.register(new PeriodicTasks("backup-maintenance")),
        BackupService.IDLE_TIMEOUT.dividedBy(10),
        backupService::closeIdleCheckpoints);
  }

  /** Each has a thread of its own, because each can take longer than the others' intervals. */
  private void scheduleStoreTasks() {
    resources
        .register(storeMaintenance)
        .scheduleTask(
            STORE_MAINTENANCE_INTERVAL, () -> runOnStores(RocksStateStore::runMaintenance));
    resources
        .register(new PeriodicTasks("history-compressor"))
        .scheduleTask(COMPRESSION_INTERVAL, () -> runOnStores(RocksStateStore::compressNextFile));
    resources
        .register(new PeriodicTasks("payload-eraser"))
        .scheduleDelayedTask(PayloadEraser.INTERVAL, PayloadEraser.INTERVAL, eraser::runPass);
    resources
        .register(new PeriodicTasks("label-eraser"))
        .scheduleDelayedTask(
            PayloadEraser.INTERVAL,
            LABEL_ERASURE_INTERVAL,
            () -> runOnStores(RocksStateStore::eraseDeletedLabels));
  }

  /**
   * Locks the data directory, recovers the log and registers the journal's handlers.
   *
   * @throws IOException with a message for the operator, for example if the directory belongs to
   *     another node or is in use
   */
  public static Journal open(JournalOptions options, PeerTransport transport) throws IOException {
    return open(options, transport, store -> store);
  }

  /** Opens a journal whose log files are accessed through {@code segmentStoreDecorator}. */
  static Journal open(
      JournalOptions options,
      PeerTransport transport,
      UnaryOperator<SegmentStore> segmentStoreDecorator)
      throws IOException {
    Closer resources = Closer.create();
    try {
      return new Journal(options, transport, segmentStoreDecorator, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Returns the random ID of a data directory that was created empty and has never held a replica,
   * or 0.
   */
  public long getFounderId() {
    return dataDirectory.getFounderId();
  }

  /**
   * Removes the {@link #getFounderId}. It must precede the first {@link #startReplica}.
   *
   * @param newShards the shards whose logs are empty because this directory took part in creating
   *     the cluster. Empty logs on a majority of a shard's voters are otherwise a data loss.
   */
  public void finishFirstStart(List<Integer> newShards) throws IOException {
    if (getFounderId() != 0) {
      sharedLog.saveNewShards(newShards);
      dataDirectory.deleteFounderId();
    }
  }

  /**
   * Starts this node's replica of {@code shard} in the background. After a failure the replica
   * repairs its storage and starts again, with another {@link ReplicaListener#onStateLoaded}.
   *
   * @param assignment names the shard's voters; earlier ones are preferred as leaders. They start
   *     the shard after {@link #finishFirstStart}, and are otherwise asked for the actual voters. A
   *     node that is about to be added passes the current ones, without itself.
   * @param shardExecutor runs tasks one at a time and in order until {@link #close} has returned
   */
  public Replica startReplica(
      int shard, VoterAssignment assignment, Executor shardExecutor, ReplicaListener listener) {
    var context =
        new ReplicaContext(
            options.nodeName(),
            List.copyOf(assignment.voterNames()),
            sharedLog.getShardLog(shard),
            new AtomicReference<>(LineagePosition.EMPTY),
            dispatcher.openChannel(shard),
            raftLoop,
            listener,
            shardExecutor,
            blockingExecutor,
            this::getCopyScheduler,
            applyScheduler);
    var replica =
        new SupervisedReplica(
            context,
            assignment,
            dataDirectory.getShardDirectory(shard),
            storeResources,
            copyScheduler);
    replicas.put(shard, replica);
    replica.start();
    return replica;
  }

  /**
   * Tells a running replica of {@code shard} where to find its group, in case all the voters with
   * which it was started have been replaced.
   */
  public void updateAssignment(int shard, VoterAssignment assignment) {
    requireNonNull(replicas.get(shard)).setAssignment(assignment);
  }

  /**
   * Stops this node's replica of {@code shard}, if it runs, and deletes its data, if there is any.
   * The leader's {@link Replica#getVoterNames} must exclude this node. Must not run on a shard's
   * executor.
   */
  public void removeReplica(int shard) throws IOException {
    SupervisedReplica replica = replicas.remove(shard);
    if (replica != null) {
      replica.requestClose();
      replica.awaitClose();
      dispatcher.closeChannel(shard);
    }
    sharedLog.getShardLog(shard).discardLog();
    FileOperations.deleteDirectory(dataDirectory.getShardDirectory(shard));
  }

  /**
   * Returns whether {@link #removeReplica} would lower no redundancy: this node has no store of
   * {@code shard}, or each voter in {@code assignment} confirms a complete copy. Blocks.
   */
  public boolean canRemoveReplica(int shard, VoterAssignment assignment) {
    return Files.notExists(dataDirectory.getShardDirectory(shard))
        || CopyVerification.verifyCopies(dispatcher.createClientChannel(shard), assignment);
  }

  /** Returns whether a replica of {@code shard} runs, with its state and every finished history. */
  public boolean hasCompleteCopy(int shard) {
    SupervisedReplica replica = replicas.get(shard);
    return replica != null && replica.hasCompleteCopy();
  }

  /**
   * Ends this node's leadership of {@code shard}, and prefers every other replica as the leader for
   * {@code duration}. It needs neither the disk nor the shard's executor.
   */
  public void suspendLeadership(int shard, Duration duration) {
    SupervisedReplica replica = replicas.get(shard);
    if (replica != null) {
      replica.suspendLeadership(duration);
    }
  }

  /**
   * Returns the shards that wait for an operator, because two of their voters have lost records.
   */
  public List<Integer> listLostShards() {
    return listShards(SupervisedReplica::isAwaitingLossAcceptance);
  }

  /** Evaluates {@code filter} once for each replica, because its result can change at any time. */
  @VisibleForTesting
  List<Integer> listShards(Predicate<SupervisedReplica> filter) {
    return replicas.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Lets the {@link #listLostShards} join with the longest remaining log, and returns them. */
  public List<Integer> acceptDataLoss() {
    List<Integer> shards = listLostShards();
    shards.stream()
        .map(replicas::get)
        .filter(Objects::nonNull)
        .forEach(SupervisedReplica::acceptDataLoss);
    return shards;
  }

  public BackupService getBackupService() {
    return backupService;
  }

  private StoreCheckpoint createCheckpoint(int shard, Path directory) throws IOException {
    SupervisedReplica replica = replicas.get(shard);
    if (replica != null && replica.hasCompleteCopy()) {
      RocksStateStore store = replica.getStoreDirectory().getStore();
      replica.saveCurrentState().join();
      if (replica.getStoreDirectory().hasCompleteHistory()) {
        return store.createCheckpoint(directory);
      }
    }
    throw new IOException("It has no complete replica");
  }

  /** Acts as if another {@link PayloadEraser#INTERVAL} had passed. */
  @VisibleForTesting
  public void runErasurePass() {
    eraser.runPass();
  }

  /** See {@link SharedLog#getWriteDelay}. */
  public Duration getWriteDelay() {
    return sharedLog.getWriteDelay();
  }

  /** Returns the thread that runs Raft for all shards, so that its delay can be measured. */
  public Executor getRaftExecutor() {
    return raftLoop;
  }

  /** Copies of checkpoints, archives and histories slow down while {@code condition} is true. */
  public void setBusyCondition(BooleanSupplier condition) {
    copyScheduler.setBusyCondition(condition);
  }

  /** Stops every replica and releases the data directory. Must not run on a shard's executor. */
  @Override
  public void close() {
    replicas.values().forEach(SupervisedReplica::requestClose);
    replicas.values().forEach(SupervisedReplica::awaitClose);
    try {
      resources.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @VisibleForTesting
  BacklogScheduler getCopyScheduler(String peerName) {
    return copySchedulersByPeer.computeIfAbsent(
        peerName, _ -> new BacklogScheduler(MAX_LOG_COPY_COUNT, System::nanoTime));
  }

  private void runMaintenance() {
    copyScheduler.adjustRate();
    var policy =
        new SnapshotPolicy(
            options.snapshotIntervalBytes(),
            options.shardCount(),
            sharedLog.getUncompressedPosition());
    for (SupervisedReplica replica : replicas.values()) {
      replica.runMaintenance(policy, eraser.getExpiredPosition());
    }
  }

  private void reclaimSegments() throws IOException {
    // Deletion lags by one interval, so that a read of a just released entry still succeeds.
    long growthBytes = sharedLog.getSyncedPosition() - lastReclaimPosition;
    lastReclaimPosition += growthBytes;
    sharedLog.deleteSegmentsBefore(
        Math.min(
            deletablePosition,
            sharedLog.findSegmentStartAfter(growthBytes + EXCESS_DELETION_BYTES)));
    deletablePosition = sharedLog.getRetainedPosition();
    // The entries that await their turn in a catch-up are released within seconds.
    boolean isCatchingUp =
        applyScheduler.isActive()
            || copySchedulersByPeer.values().stream().anyMatch(BacklogScheduler::isActive);
    new EntryRelocator(
            sharedLog,
            options.snapshotIntervalBytes() * (isCatchingUp ? CATCH_UP_RELOCATION_FACTOR : 1))
        .relocateEntries();
  }

  @VisibleForTesting
  void expireLog() throws IOException {
    eraser.expireLog();
  }

  private void runOnStores(Consumer<RocksStateStore> action) {
    replicas.values().forEach(replica -> replica.getStoreDirectory().runIfOpen(action));
  }

  private static void scheduleFileTask(PeriodicTasks tasks, Duration interval, FileTask task) {
    tasks.scheduleTask(
        interval,
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  // The name does not depend on the data directory, so that the node's use of another directory
  // invalidates the marker for this one.
  private static Marker openMarker(JournalOptions options) throws IOException {
    String fileName =
        "%s@%s.marker"
            .formatted(
                URLEncoder.encode(options.nodeName(), UTF_8),
                URLEncoder.encode(options.clusterName(), UTF_8));
    return new Marker(Files.createDirectories(options.markerDirectory()).resolve(fileName));
  }
}
