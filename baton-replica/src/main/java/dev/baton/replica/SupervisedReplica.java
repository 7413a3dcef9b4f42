package dev.baton.replica;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.LogPosition;
import dev.baton.replica.catchup.CatchUpService;
import dev.baton.replica.catchup.CheckpointDownloader;
import dev.baton.replica.catchup.CheckpointExporter;
import dev.baton.replica.catchup.HistoryBackfill;
import dev.baton.replica.catchup.IndexCopier;
import dev.baton.replica.catchup.LogRetention;
import dev.baton.replica.catchup.StateProgress;
import dev.baton.replica.raft.RaftNode;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.raft.SnapshotInstalledException;
import dev.baton.replica.raft.VoterReplacement;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica with a thread that repairs its storage, runs a {@link RaftNode} on it, restores its
 * state meanwhile, and repeats that whenever the node fails or installs a snapshot.
 */
final class SupervisedReplica implements Replica, StateProgress {
  private static final Logger logger = LoggerFactory.getLogger(SupervisedReplica.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(4);

  private final ReplicaContext context;
  private final StoreDirectory storeDirectory;
  private final CheckpointExporter exporter;
  private final LogRetention retention;
  private final Semaphore downloadPermits;
  private final Thread supervisorThread;
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  private volatile VoterAssignment assignment;
  private volatile CompletableFuture<Throwable> stopReason = new CompletableFuture<>();
  private volatile @Nullable RaftNode runningNode;
  private volatile boolean hasRecentHistories;

  SupervisedReplica(
      ReplicaContext context,
      VoterAssignment assignment,
      Path shardDirectory,
      StoreResources storeResources,
      Semaphore downloadPermits) {
    this.context = context;
    this.assignment = assignment;
    this.downloadPermits = downloadPermits;
    storeDirectory =
        new StoreDirectory(shardDirectory, storeResources, failure -> stopReason.complete(failure));
    exporter = new CheckpointExporter(context.log(), storeDirectory, this::trySaveState);
    retention = new LogRetention(context);
    supervisorThread =
        Thread.ofPlatform()
            .name("replica-" + context.getShard())
            .daemon()
            .unstarted(this::superviseNode);
  }

  void start(Semaphore uploadPermits) {
    new CatchUpService(context, storeDirectory, this).registerHandlers(exporter, uploadPermits);
    supervisorThread.start();
  }

  void setAssignment(VoterAssignment newAssignment) {
    if (!newAssignment.equals(assignment)) {
      assignment = newAssignment;
      runOnNode(node -> node.updateAssignment(newAssignment));
    }
  }

  void requestClose() {
    closeSignal.countDown();
    stopReason.complete(new CancellationException("The replica is closed"));
  }

  void awaitClose() {
    Uninterruptibles.joinUninterruptibly(supervisorThread);
  }

  /**
   * Closes abandoned checkpoints, releases entries, and starts a log repair or a snapshot if one is
   * due.
   */
  void runMaintenance(SnapshotPolicy policy) {
    exporter.closeIdleCheckpoints();
    if (runningNode != null && context.log().hasCorruptEntry()) {
      stopReason.complete(new IOException("The log has an unreadable entry"));
    }
    runOnNode(
        node ->
            node.runMaintenance(
                policy, () -> retention.releaseEntries(findStateIndex().orElse(0), policy)));
  }

  StoreDirectory getStoreDirectory() {
    return storeDirectory;
  }

  boolean isAwaitingLossAcceptance() {
    return testNode(node -> node.getStatus().isAwaitingLossAcceptance());
  }

  boolean acceptLoss() {
    boolean isAwaiting = isAwaitingLossAcceptance();
    if (isAwaiting) {
      runOnNode(RaftNode::acceptLoss);
    }
    return isAwaiting;
  }

  @Override
  public void propose(long term, LogEntry entry) {
    runOnNode(node -> node.proposeEntry(term, entry));
  }

  @Override
  public boolean hasJoined() {
    return testNode(node -> node.getStatus().hasJoined());
  }

  @Override
  public boolean hasState() {
    return testNode(RaftNode::hasState);
  }

  private boolean trySaveState() {
    RaftNode node = runningNode;
    if (node == null || !node.hasState()) {
      return false;
    }
    node.saveState();
    return true;
  }

  @Override
  public boolean hasBacklog() {
    return testNode(RaftNode::hasBacklog);
  }

  @Override
  public @Nullable String getLeaderName() {
    RaftNode node = runningNode;
    return node == null ? null : node.getLeaderName();
  }

  @Override
  public CompletableFuture<Void> awaitReadIndex() {
    RaftNode node = runningNode;
    return node == null || !node.hasState() ? failAsUnavailable() : node.awaitReadIndex();
  }

  @Override
  public boolean isFollowerCurrent(String nodeName) {
    return testNode(node -> node.isFollowerCurrent(nodeName));
  }

  @Override
  public void transferLeadership(String nodeName) {
    runOnNode(node -> node.transferLeadership(nodeName));
  }

  @Override
  public void rejectLeader(String nodeName, Duration duration) {
    runOnNode(node -> node.rejectLeader(nodeName, duration));
  }

  @Override
  public void suspendReplication(String nodeName, Duration duration) {
    runOnNode(node -> node.suspendReplication(nodeName, duration));
  }

  @Override
  public List<String> getVoterNames() {
    RaftNode node = runningNode;
    return node == null ? context.getCurrentVoterNames() : node.listVoterNames();
  }

  @Override
  public CompletableFuture<LogPosition> replaceVoter(String oldName, String newName) {
    RaftNode node = runningNode;
    return node == null
        ? failAsUnavailable()
        : new VoterReplacement(context, node, oldName, newName).startChange();
  }

  @Override
  public OptionalLong findStateIndex() {
    // Read first, because the snapshot can advance past the store once the node has stopped.
    long snapshotIndex = context.log().getSnapshotIndex();
    return hasRecentHistories && !stopReason.isDone()
        ? OptionalLong.of(snapshotIndex)
        : OptionalLong.empty();
  }

  private void runOnNode(Consumer<RaftNode> action) {
    RaftNode node = runningNode;
    if (node != null) {
      action.accept(node);
    }
  }

  private boolean testNode(Predicate<RaftNode> condition) {
    RaftNode node = runningNode;
    return node != null && condition.test(node);
  }

  private <T> CompletableFuture<T> failAsUnavailable() {
    return CompletableFuture.failedFuture(
        new IOException("The replica of shard=%d has not caught up".formatted(context.getShard())));
  }

  private void superviseNode() {
    Duration restartDelay = MIN_RESTART_DELAY;
    while (true) {
      stopReason = new CompletableFuture<>();
      // Checked after the assignment, so that a concurrent close completes the new future.
      if (isClosed()) {
        break;
      }
      long startNanos = System.nanoTime();
      try {
        context.log().discardCorruptEntries();
        storeDirectory.openStore();
        runNode(stopReason);
      } catch (IOException | RuntimeException e) {
        stopReason.complete(e);
      }
      Throwable reason = stopReason.join();
      if (System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        restartDelay = MIN_RESTART_DELAY;
      }
      if (!isClosed() && !(reason instanceof SnapshotInstalledException)) {
        logger.error(
            "The replica of shard={} has stopped, and restarts in {} ms",
            context.getShard(),
            restartDelay.toMillis(),
            reason);
        var _ = Uninterruptibles.awaitUninterruptibly(closeSignal, restartDelay);
        restartDelay = Comparators.min(restartDelay.multipliedBy(2), MAX_RESTART_DELAY);
      }
    }
    storeDirectory.closeStore();
  }

  /** Runs a Raft node until {@code nodeStopReason} completes. */
  private void runNode(CompletableFuture<Throwable> nodeStopReason) throws IOException {
    // A snapshot from the leader could remove the entry that the check needs.
    if (context.log().hasJoined()) {
      checkStoreFollowsLog();
    }
    boolean isWitness =
        storeDirectory.getStore().getAppliedIndex() < context.log().getSnapshot().storeIndex();
    var node = new RaftNode(context, isWitness, nodeStopReason::complete);
    var _ = nodeStopReason.thenRun(node::stopDelivery);
    try {
      CompletableFuture<Void> join = node.start(assignment);
      runningNode = node;
      node.updateAssignment(assignment);
      CompletableFuture.anyOf(join, nodeStopReason).join();
      if (!nodeStopReason.isDone()) {
        logger.debug(
            "shard={} has joined at {}", context.getShard(), context.log().getLastPosition());
        checkStoreFollowsLog();
        maintainState(node, nodeStopReason);
      }
    } catch (IOException | RuntimeException e) {
      nodeStopReason.complete(e);
    } finally {
      hasRecentHistories = false;
      runningNode = null;
      node.stop();
    }
  }

  /**
   * Invariant: a log that has joined holds the store's last entry, or has released it. A store that
   * has outlived its log violates that if an operator has accepted the loss of the entry.
   */
  private void checkStoreFollowsLog() throws IOException {
    RocksStateStore store = storeDirectory.getStore();
    long storeIndex = store.getAppliedIndex();
    if (context.log().lacksEntry(storeIndex, store.getAppliedTerm())) {
      storeDirectory.discardStore();
      throw new IOException(
          "The store holds lost entries up to index=%d, and is rebuilt".formatted(storeIndex));
    }
  }

  /** Restores, completes and repairs the state until {@code nodeStopReason} completes. */
  private void maintainState(RaftNode node, CompletableFuture<Throwable> nodeStopReason)
      throws IOException {
    BooleanSupplier stopped = nodeStopReason::isDone;
    boolean isWitness = node.isWitness();
    if (isWitness) {
      logger.info("shard={} has joined as a witness", context.getShard());
    }
    var downloader =
        new CheckpointDownloader(context, storeDirectory, retention, downloadPermits, stopped);
    HistoryBackfill backfill;
    try (IndexCopier indexCopier = isWitness ? downloader.downloadMissingState() : null) {
      RocksStateStore store = storeDirectory.getStore();
      node.loadState(store, indexCopier);
      if (isWitness) {
        logger.info("The state of shard={} is restored", context.getShard());
      }
      retention.setSuspended(false);
      backfill = new HistoryBackfill(context, store, downloadPermits, stopped);
      if (indexCopier != null) {
        indexCopier.copyRemainingRanges(store, downloadPermits, backfill::repairDamagedChunks);
      }
    }
    backfill.copyRecentHistories();
    hasRecentHistories = true;
    backfill.copyMissingHistories();
    nodeStopReason.complete(backfill.repairUntilStopped(nodeStopReason));
  }

  private boolean isClosed() {
    return closeSignal.getCount() == 0;
  }
}
