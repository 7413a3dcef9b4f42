package dev.baton.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import dev.baton.core.port.DiskProof;
import dev.baton.replica.raft.BacklogScheduler;
import dev.baton.replica.raft.RaftLoop;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcDispatcher;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.log.FileSegmentStore;
import dev.baton.storage.log.SegmentStore;
import dev.baton.storage.log.SharedLog;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.log.SyncPointFile;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.PeriodicTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's shard replicas, with the log, memory budget and threads that they share. */
public final class ReplicaHost implements AutoCloseable {

  private static final Logger logger = LoggerFactory.getLogger(ReplicaHost.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration STORE_MAINTENANCE_INTERVAL = Duration.ofMillis(100);
  private static final Duration LABEL_ERASURE_INTERVAL = Duration.ofMinutes(30);
  private static final Duration COMPRESSION_INTERVAL = Duration.ofSeconds(5);
  private static final long MIN_SEGMENT_BYTES = 64L << 10;
  private static final long MAX_SEGMENT_BYTES = 32L << 20;
  // Few at a time, because the log retains every entry since the start of the oldest download.
  private static final int MAX_DOWNLOAD_COUNT = 4;
  private static final int PROCESSORS_PER_UPLOAD = 8;
  // For each peer. About 200 MB/s, which bounds the processor time that the sender needs.
  private static final int MAX_LOG_COPY_COUNT = 3;
  private static final int MAX_APPLIED_BACKLOG_COUNT = 3;

  private final ReplicaHostOptions options;
  private final Closer resources;
  private final DataDirectory dataDirectory;
  private final SharedLog sharedLog;
  private final StoreResources storeResources;
  private final RpcDispatcher dispatcher;
  private final RaftLoop raftLoop;

  private final ExecutorService blockingExecutor;
  private final Semaphore downloadPermits = new Semaphore(MAX_DOWNLOAD_COUNT, true);
  // A server that supplies a returning one already carries that server's load.
  private final Semaphore uploadPermits =
      new Semaphore(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), PROCESSORS_PER_UPLOAD), true);

  private final Map<String, BacklogScheduler> copySchedulersByPeer = new ConcurrentHashMap<>();

  @VisibleForTesting
  final BacklogScheduler applyScheduler =
      new BacklogScheduler(MAX_APPLIED_BACKLOG_COUNT, System::nanoTime);

  private final PayloadEraser eraser;

  private final Map<Integer, SupervisedReplica> replicas = new ConcurrentHashMap<>();

  private long deletablePosition;

  private ReplicaHost(
      ReplicaHostOptions options,
      PeerTransport transport,
      UnaryOperator<SegmentStore> segmentStoreDecorator,
      Closer resources)
      throws IOException {
    this.options = options;
    this.resources = resources;
    dataDirectory = resources.register(DataDirectory.open(options));
    SyncPointFile syncPointFile = resources.register(openSyncPointFile(options));
    SegmentStore segmentStore =
        resources.register(
            segmentStoreDecorator.apply(new FileSegmentStore(dataDirectory.getLogDirectory())));
    long segmentBytes =
        Math.clamp(options.snapshotIntervalBytes() / 4, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    // An option that stays in a service file says nothing about a later boot.
    boolean isConfirmationRepeated =
        options.diskConfirmedCurrent() && dataDirectory.wasDiskConfirmed();
    if (isConfirmationRepeated) {
      logger.warn(
          "Ignoring --confirm-disk-current, because the previous start had it too. To confirm the disk again, first start the server without the option.");
    }
    sharedLog =
        resources.register(
            new SharedLog(
                segmentStore,
                syncPointFile,
                options.shardCount(),
                segmentBytes,
                options.diskConfirmedCurrent() && !isConfirmationRepeated));
    dataDirectory.saveDiskConfirmed(options.diskConfirmedCurrent());
    storeResources = resources.register(new StoreResources());

    blockingExecutor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("replica-io-", 0).daemon().factory());
    resources.register(blockingExecutor::close);
    eraser = new PayloadEraser(sharedLog, () -> runOnStores(RocksStateStore::eraseDeletedPayloads));
    dispatcher = new RpcDispatcher(transport);
    raftLoop = resources.register(new RaftLoop(options.nodeName(), sharedLog, transport));
    resources
        .register(new PeriodicTasks("replica-maintenance"))
        .scheduleTask(MAINTENANCE_INTERVAL, this::runMaintenance);
    resources
        .register(new PeriodicTasks("store-maintenance"))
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
   * Locks the data directory, recovers the log and registers the replicas' handlers.
   *
   * @throws IOException with a message for the operator, for example if the directory belongs to
   *     another node or is in use
   */
  public static ReplicaHost open(ReplicaHostOptions options, PeerTransport transport)
      throws IOException {
    return open(options, transport, store -> store);
  }

  /** Opens a host whose log files are accessed through {@code segmentStoreDecorator}. */
  static ReplicaHost open(
      ReplicaHostOptions options,
      PeerTransport transport,
      UnaryOperator<SegmentStore> segmentStoreDecorator)
      throws IOException {
    Closer resources = Closer.create();
    try {
      return new ReplicaHost(options, transport, segmentStoreDecorator, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Starts this node's replica of {@code shard} in the background. After a failure the replica
   * repairs its storage and starts again, with another {@link ReplicaListener#onStateLoaded}.
   *
   * @param assignment names the shard's voters; earlier ones are preferred as leaders. They
   *     bootstrap the shard if all their logs are empty, and are otherwise asked for the actual
   *     voters. A node that is about to be added passes the current ones, without itself.
   * @param shardExecutor runs tasks one at a time and in order until {@link #close} has returned
   */
  public Replica startReplica(
      int shard, VoterAssignment assignment, Executor shardExecutor, ReplicaListener listener) {
    var context =
        new ReplicaContext(
            options.nodeName(),
            List.copyOf(assignment.voterNames()),
            sharedLog.getShardLog(shard),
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
            downloadPermits);
    replicas.put(shard, replica);
    replica.start(uploadPermits);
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
    sharedLog.getShardLog(shard).writeTombstone();
    FileOperations.deleteDirectory(dataDirectory.getShardDirectory(shard));
  }

  /**
   * Returns the shards whose replica does not join, because it and another voter have both lost
   * records, and acknowledged writes may be gone.
   */
  public List<Integer> listShardsAwaitingLossAcceptance() {
    return filterShards(SupervisedReplica::isAwaitingLossAcceptance);
  }

  /**
   * Lets the replicas of {@link #listShardsAwaitingLossAcceptance} join, and returns their shards.
   */
  public List<Integer> acceptLoss() {
    return filterShards(SupervisedReplica::acceptLoss);
  }

  private List<Integer> filterShards(Predicate<SupervisedReplica> filter) {
    return replicas.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Acts as if another {@link PayloadEraser#INTERVAL} had passed. */
  @VisibleForTesting
  public void runErasurePass() {
    eraser.runPass();
  }

  public DiskProof getDiskProof() {
    return sharedLog.getDiskProof();
  }

  /** Returns how long a write and sync of the log takes at present. */
  public Duration getDiskDelay() {
    return sharedLog.getWriteDelay();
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
    try {
      // Deletion lags by one interval, so that a read of a just released entry still succeeds.
      sharedLog.deleteSegmentsBefore(deletablePosition);
      deletablePosition = sharedLog.getRetainedPosition();
      var policy =
          new SnapshotPolicy(
              options.snapshotIntervalBytes(),
              options.shardCount(),
              sharedLog.getUncompressedPosition(),
              eraser.getAgeLimits());
      for (SupervisedReplica replica : replicas.values()) {
        replica.runMaintenance(policy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runOnStores(Consumer<RocksStateStore> action) {
    replicas.values().forEach(replica -> replica.getStoreDirectory().runIfOpen(action));
  }

  // The name does not depend on the data directory, so that the node's use of another directory
  // invalidates the marker for this one.
  private static SyncPointFile openSyncPointFile(ReplicaHostOptions options) throws IOException {
    String fileName =
        "%s@%s.marker"
            .formatted(
                URLEncoder.encode(options.nodeName(), UTF_8),
                URLEncoder.encode(options.clusterName(), UTF_8));
    return new SyncPointFile(Files.createDirectories(options.markerDirectory()).resolve(fileName));
  }
}
