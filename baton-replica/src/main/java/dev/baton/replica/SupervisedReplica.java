package dev.baton.replica;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.VoterAssignment;
import dev.baton.protocol.LogEntry;
import dev.baton.replica.catchup.CatchUpService;
import dev.baton.replica.catchup.CheckpointDownloader;
import dev.baton.replica.catchup.CheckpointExporter;
import dev.baton.replica.catchup.HistoryBackfill;
import dev.baton.replica.catchup.LogRetention;
import dev.baton.replica.catchup.OutdatedCopyException;
import dev.baton.replica.catchup.ReplicaRecovery;
import dev.baton.replica.catchup.ReplicaStatus;
import dev.baton.replica.raft.DivergedLogException;
import dev.baton.replica.raft.RaftNode;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.raft.SnapshotRequiredException;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.log.TermStartRecorder;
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
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica with a thread that recovers its log, runs a {@link RaftNode} on it, restores its state
 * meanwhile, and repeats that whenever the node fails or needs a snapshot.
 */
final class SupervisedReplica implements Replica, ReplicaStatus {
  private static final Logger logger = LoggerFactory.getLogger(SupervisedReplica.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(4);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final StoreDirectory storeDirectory;
  private final CheckpointExporter exporter;
  private final ReplicaRecovery recovery;
  private final LogRetention retention;
  private final TermStartRecorder termStartRecorder;
  private final Semaphore downloadPermits;
  private final Thread supervisorThread;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile CompletableFuture<Throwable> stopReason = new CompletableFuture<>();
  private volatile @Nullable RaftNode runningNode;
  private volatile boolean hasRecentHistories;
  private volatile boolean hasCompleteCopy;

  SupervisedReplica(
      ReplicaContext context,
      VoterAssignment assignment,
      Path shardDirectory,
      StoreResources storeResources,
      Semaphore downloadPermits) {
    this.context = context;
    this.downloadPermits = downloadPermits;
    storeDirectory =
        new StoreDirectory(shardDirectory, storeResources, failure -> stopReason.complete(failure));
    exporter =
        new CheckpointExporter(context.log(), storeDirectory, this::hasState, this::saveState);
    recovery = new ReplicaRecovery(context, storeDirectory, assignment, this::isClosed);
    retention = new LogRetention(context);
    termStartRecorder = new TermStartRecorder(context.log(), context.blockingExecutor());
    supervisorThread =
        Thread.ofPlatform()
            .name("replica-" + context.getShard())
            .daemon()
            .unstarted(this::superviseNode);
  }

  void start(Semaphore uploadPermits) {
    new CatchUpService(context, storeDirectory, this, failure -> stopReason.complete(failure))
        .registerHandlers(exporter, uploadPermits);
    supervisorThread.start();
  }

  void setAssignment(VoterAssignment assignment) {
    recovery.setAssignment(assignment);
  }

  boolean hasCompleteCopy() {
    return hasCompleteCopy;
  }

  boolean isAwaitingLossAcceptance() {
    return recovery.isAwaitingLossAcceptance();
  }

  void acceptDataLoss() {
    recovery.acceptDataLoss();
  }

  StoreDirectory getStoreDirectory() {
    return storeDirectory;
  }

  LogRetention getRetention() {
    return retention;
  }

  void requestClose() {
    closeSignal.countDown();
    stopReason.complete(new CancellationException("The replica is closed"));
  }

  void awaitClose() {
    Uninterruptibles.joinUninterruptibly(supervisorThread);
  }

  void handleTick(long elapsedMillis) {
    RaftNode node = runningNode;
    if (node != null) {
      node.handleTick(elapsedMillis);
    }
  }

  /**
   * Closes abandoned checkpoints, releases entries, and starts a log repair or a snapshot if one is
   * due.
   */
  void runMaintenance(SnapshotPolicy policy, long expiredPosition) {
    exporter.closeIdleCheckpoints();
    if (runningNode != null && context.log().hasCorruptEntry()) {
      stopReason.complete(new IOException("The log has an unreadable entry"));
    }
    RaftNode node = runningNode;
    if (node == null) {
      return;
    }
    termStartRecorder.recordNextTerm(node.getLastAppliedIndex());
    retention.releaseEntries(node, findStateIndex().orElse(0), policy);
    if (policy.isSnapshotDue(context.log(), node.getLastAppliedIndex())
        || context.log().isSnapshotBefore(expiredPosition)) {
      node.saveSnapshot();
    }
  }

  @Override
  public void propose(long term, LogEntry entry) {
    RaftNode node = runningNode;
    if (node != null) {
      node.propose(term, entry);
    }
  }

  @Override
  public boolean hasJoined() {
    RaftNode node = runningNode;
    return node != null && node.hasJoined();
  }

  @Override
  public boolean hasState() {
    RaftNode node = runningNode;
    return node != null && node.hasJoined() && node.hasState();
  }

  @Override
  public boolean hasBacklog() {
    RaftNode node = runningNode;
    return node != null && node.hasBacklog();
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
    RaftNode node = runningNode;
    return node != null && node.isFollowerCurrent(nodeName);
  }

  @Override
  public void transferLeadership(String nodeName) {
    RaftNode node = runningNode;
    if (node != null) {
      node.transferLeadership(nodeName);
    }
  }

  @Override
  public List<String> getVoterNames() {
    return context.getCurrentVoterNames();
  }

  @Override
  public CompletableFuture<LogPosition> replaceVoter(String oldName, String newName) {
    RaftNode node = runningNode;
    return node == null ? failAsUnavailable() : node.replaceVoter(oldName, newName);
  }

  private <T> CompletableFuture<T> failAsUnavailable() {
    return CompletableFuture.failedFuture(
        new IOException("The replica of shard=%d has not caught up".formatted(context.getShard())));
  }

  private void superviseNode() {
    Throwable reason = null;
    Duration restartDelay = MIN_RESTART_DELAY;
    while (true) {
      stopReason = new CompletableFuture<>();
      // Checked after the assignment, so that a concurrent close completes the new future.
      if (isClosed()) {
        break;
      }
      long startNanos = System.nanoTime();
      try {
        recoverStorage(reason);
        reason = runNode(stopReason);
      } catch (IOException | RuntimeException e) {
        reason = stopReason.getNow(e);
      }
      // A new Raft node would not know which entries were applied, and would replace them.
      if (reason instanceof DivergedLogException) {
        logger.error("The replica of shard={} has stopped for good", context.getShard(), reason);
        Uninterruptibles.awaitUninterruptibly(closeSignal);
      }
      if (System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        restartDelay = MIN_RESTART_DELAY;
      }
      if (!isClosed()
          && !(reason instanceof SnapshotRequiredException
              || reason instanceof OutdatedCopyException)) {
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

  private void recoverStorage(@Nullable Throwable lastStopReason) throws IOException {
    context.log().discardCorruptEntries();
    storeDirectory.openStore();
    if (lastStopReason instanceof OutdatedCopyException outdatedCopy) {
      recovery.discardCopyBefore(outdatedCopy.getAcceptedTerm());
    }
    recovery.joinGroup();
    if (lastStopReason instanceof SnapshotRequiredException request) {
      recovery.copySnapshot(request.getLeaderName(), request.getSnapshotPosition());
    }
  }

  /** Runs a Raft node until {@code nodeStopReason} completes, and returns that reason. */
  private Throwable runNode(CompletableFuture<Throwable> nodeStopReason) throws IOException {
    var node = new RaftNode(context, nodeStopReason::complete);
    try {
      if (storeDirectory.getStore().getAppliedIndex()
          >= context.log().getSnapshot().getStoreAppliedIndex()) {
        node.loadState(storeDirectory.getStore());
      }
      node.start();
      // Invariant: position queries see the node for as long as it can append entries.
      runningNode = node;
      node.acceptRequests();
      logger.debug(
          "shard={} has joined at {}", context.getShard(), context.log().getLastPosition());
      if (!node.hasState()) {
        restoreState(node, nodeStopReason::isDone);
      }
      retention.setSuspended(false);
      var backfill =
          new HistoryBackfill(
              context, storeDirectory.getStore(), downloadPermits, nodeStopReason::isDone);
      backfill.copyRecentHistories();
      hasRecentHistories = true;
      backfill.copyMissingHistories();
      hasCompleteCopy = true;
      return backfill.getRepair().repairUntilStopped(nodeStopReason);
    } finally {
      hasRecentHistories = false;
      hasCompleteCopy = false;
      try {
        node.stop();
      } finally {
        runningNode = null;
      }
    }
  }

  private void restoreState(RaftNode node, BooleanSupplier stopped) throws IOException {
    logger.info("shard={} has joined as a witness", context.getShard());
    new CheckpointDownloader(context, storeDirectory, retention, downloadPermits, stopped)
        .downloadMissingState();
    node.loadState(storeDirectory.getStore());
    logger.info("The state of shard={} is restored", context.getShard());
  }

  @Override
  public LogPosition getLastMovePosition() {
    return recovery.getLastMovePosition();
  }

  @Override
  public @Nullable LogPosition findStorePosition() {
    return recovery.findStorePosition();
  }

  @Override
  public boolean isDiskRefused() {
    return recovery.isDiskRefused();
  }

  @Override
  public OptionalLong findStateIndex() {
    // Read first, because the snapshot can advance past the store once the node has stopped.
    long snapshotIndex = context.log().getSnapshot().getIndex();
    return hasRecentHistories ? OptionalLong.of(snapshotIndex) : OptionalLong.empty();
  }

  @Override
  public void saveState() {
    RaftNode node = runningNode;
    if (node != null && node.hasState()) {
      // After a failure or a timeout, the peer copies the earlier state.
      node.saveState()
          .orTimeout(SAVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null)
          .join();
    }
  }

  @Override
  public long getLastAppendedIndex() {
    RaftNode node = runningNode;
    return node == null ? 0 : node.getLastLogIndex();
  }

  private boolean isClosed() {
    return closeSignal.getCount() == 0;
  }
}
