package dev.baton.replica;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.ReplicaStatus;
import dev.baton.replica.catchup.ArchiveCopier;
import dev.baton.replica.catchup.CatchUpService;
import dev.baton.replica.catchup.CheckpointDownloader;
import dev.baton.replica.catchup.CheckpointExporter;
import dev.baton.replica.catchup.CopyScheduler;
import dev.baton.replica.catchup.HistoryBackfill;
import dev.baton.replica.catchup.LogRetention;
import dev.baton.replica.catchup.StateProgress;
import dev.baton.replica.raft.PeerReplacedException;
import dev.baton.replica.raft.RaftNode;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.raft.ReplicaDivergedException;
import dev.baton.replica.raft.SnapshotInstalledException;
import dev.baton.replica.raft.StoreDescriptors;
import dev.baton.replica.raft.VoterReplacement;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A replica with a thread that repairs its storage, runs a {@link RaftNode} on it, restores its
 * state meanwhile, and repeats that whenever the node fails, diverges or installs a snapshot.
 */
final class SupervisedReplica implements Replica, StateProgress {
  private static final Logger logger = LoggerFactory.getLogger(SupervisedReplica.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(4);
  private static final Duration MIN_REPORTED_DURATION = Duration.ofMillis(100);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(1);

  /** A leader whose archive is incomplete cannot apply a start while no peer supplies it. */
  private static final Duration MAX_LEADER_ARCHIVE_OUTAGE = Duration.ofSeconds(2);

  private final ReplicaContext context;
  private final StoreDirectory storeDirectory;
  private final CheckpointExporter exporter;

  private final LogRetention retention;

  private final CopyScheduler copyScheduler;
  private final Thread supervisorThread;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile VoterAssignment assignment;
  private volatile CompletableFuture<Throwable> stopReason = new CompletableFuture<>();
  private volatile @Nullable RaftNode runningNode;
  private volatile @Nullable ArchiveCopier archiveCopier;
  private volatile boolean hasRecentHistories;
  private volatile boolean hasCompleteCopy;

  // Confined to the supervisor thread.
  private boolean hasDiverged;

  SupervisedReplica(
      ReplicaContext context,
      VoterAssignment assignment,
      Path shardDirectory,
      StoreResources storeResources,
      CopyScheduler copyScheduler) {
    this.context = context;
    this.copyScheduler = copyScheduler;
    storeDirectory =
        new StoreDirectory(shardDirectory, storeResources, failure -> stopReason.complete(failure));
    exporter =
        new CheckpointExporter(context.log(), storeDirectory, this::hasState, this::saveState);
    this.assignment = assignment;
    retention = new LogRetention(context);

    supervisorThread =
        Thread.ofPlatform()
            .name("replica-" + context.getShard())
            .daemon()
            .unstarted(this::superviseNode);
  }

  void start() {
    new CatchUpService(context, storeDirectory, this).registerHandlers(exporter, copyScheduler);
    supervisorThread.start();
  }

  void setAssignment(VoterAssignment newAssignment) {
    if (!newAssignment.equals(assignment)) {
      assignment = newAssignment;
      runOnNode(node -> node.updateAssignment(() -> assignment));
    }
  }

  void suspendLeadership(Duration duration) {
    runOnNode(node -> node.suspendLeadership(duration));
  }

  boolean hasCompleteCopy() {
    return hasCompleteCopy;
  }

  boolean isAwaitingLossAcceptance() {
    return testNode(node -> node.getStatus().isAwaitingLossAcceptance());
  }

  void acceptDataLoss() {
    runOnNode(RaftNode::acceptLoss);
  }

  StoreDirectory getStoreDirectory() {
    return storeDirectory;
  }

  LogRetention getRetention() {
    return retention;
  }

  /** Completes once the store holds every entry that was committed before this call. */
  CompletableFuture<Void> saveCurrentState() {
    RaftNode node = runningNode;
    return node == null || !node.hasState()
        ? failAsUnavailable()
        : node.awaitReadIndex().thenCompose(_ -> node.saveState());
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
  void runMaintenance(SnapshotPolicy policy, long expiredPosition) {
    exporter.closeIdleCheckpoints();
    checkArchiveSources();
    if (runningNode != null && context.log().hasCorruptEntry()) {
      stopReason.complete(new IOException("The log has an unreadable entry"));
    }
    runOnNode(
        node ->
            node.runMaintenance(
                policy,
                expiredPosition,
                () -> retention.releaseEntries(findStateIndex().orElse(0), policy)));
  }

  private void checkArchiveSources() {
    CompletableFuture<Throwable> nodeStopReason = stopReason;
    ArchiveCopier copier = archiveCopier;
    if (copier == null) {
      return;
    }
    copier.probePeers();
    Duration outage = copier.getOutageDuration();
    if (outage.compareTo(CheckpointExporter.IDLE_TIMEOUT) > 0) {
      nodeStopReason.complete(
          new IOException("No peer supplies the archive, so the state is copied again"));
    } else if (outage.compareTo(MAX_LEADER_ARCHIVE_OUTAGE) > 0) {
      suspendLeadership(MAX_LEADER_ARCHIVE_OUTAGE);
    }
  }

  @Override
  public void propose(long term, LogEntry entry) {
    runOnNode(node -> node.proposeEntry(term, entry));
  }

  @Override
  public boolean hasJoined() {
    return testNode(RaftNode::hasJoined);
  }

  @Override
  public boolean hasState() {
    return testNode(node -> node.hasState() && !mayHaveDiverged(node.getStatus()));
  }

  /** Only a leader shows which side of a conflict holds the writes that were given up. */
  private static boolean mayHaveDiverged(ReplicaStatus status) {
    return !status.conflictingNames().isEmpty() && status.leaderName() == null;
  }

  @Override
  public List<String> listConflictingNames() {
    RaftNode node = runningNode;
    ReplicaStatus status = node == null ? null : node.getStatus();
    return status != null && mayHaveDiverged(status) ? status.conflictingNames() : List.of();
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
  public void setCongestedPeers(Set<String> nodeNames) {
    runOnNode(node -> node.setCongestedPeers(nodeNames));
  }

  @Override
  public void transferLeadership(String nodeName) {
    runOnNode(node -> node.transferLeadership(nodeName));
  }

  @Override
  public List<String> getVoterNames() {
    RaftNode node = runningNode;
    return node == null ? context.getCurrentVoterNames() : node.listVoterNames();
  }

  @Override
  public CompletableFuture<LineagePosition> replaceVoter(String oldName, String newName) {
    RaftNode node = runningNode;
    return node == null
        ? failAsUnavailable()
        : new VoterReplacement(context, node, oldName, newName).startChange();
  }

  @Override
  public LineagePosition getCommittedPosition() {
    return context.getCommittedPosition();
  }

  @Override
  public boolean differsFromAssignment(VoterAssignment assigned) {
    return testNode(node -> node.differsFromAssignment(assigned));
  }

  @Override
  public CompletableFuture<LineagePosition> restoreVoters(List<String> voterNames) {
    RaftNode node = runningNode;
    return node == null ? failAsUnavailable() : node.changeVoters(voterNames);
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
        recoverStorage();
        runNode(stopReason);
      } catch (IOException | RuntimeException e) {
        stopReason.complete(e);
      }
      Throwable reason = stopReason.join();
      if (System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        restartDelay = MIN_RESTART_DELAY;
      }
      if (reason instanceof ReplicaDivergedException) {
        hasDiverged = true;
      } else if (!isClosed()
          && !(reason instanceof SnapshotInstalledException
              || reason instanceof PeerReplacedException)) {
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

  /** Removes unreadable entries, and whatever holds writes that the shard has given up. */
  private void recoverStorage() throws IOException {
    ShardLog log = context.log();
    log.discardCorruptEntries();
    storeDirectory.openStore();
    if (storeDirectory.getStore().getAppliedIndex() > log.getLastIndex()) {
      // Such a store becomes the snapshot, so it must be durable. Without its unflushed writes it
      // is
      // usually within the log, whose lost entries are then copied again.
      storeDirectory.closeStore();
      storeDirectory.openStore();
    }
    StoreDescriptors.addMissingDescriptor(storeDirectory.getStore(), log);
    if (hasDiverged
        || log.describeLog()
            .conflictsWith(StoreDescriptors.describeStore(storeDirectory.getStore()))) {
      setStoreAside();
    }
    if (hasDiverged) {
      log.discardLog();
      retention.resetState();
      hasDiverged = false;
    }
  }

  /** An empty store stays, because it would replace one that was set aside before a failure. */
  private void setStoreAside() throws IOException {
    if (storeDirectory.getStore().getAppliedIndex() != 0) {
      Path directory = storeDirectory.setStoreAside();
      logger.error(
          "shard={} is copied again, because its store holds writes that were given up in a restore or an accepted data loss. That store is now in {}, which can be deleted.",
          context.getShard(),
          directory);
    }
  }

  /** Runs a Raft node until {@code nodeStopReason} completes. */
  private void runNode(CompletableFuture<Throwable> nodeStopReason) throws IOException {
    RocksStateStore store = storeDirectory.getStore();
    boolean isWitness = store.getAppliedIndex() < context.log().getSnapshot().storeIndex();
    Stopwatch sinceStart = Stopwatch.createStarted();
    var node = new RaftNode(context, isWitness, nodeStopReason::complete);
    var _ = nodeStopReason.thenRun(node::stopDelivery);
    try {
      CompletableFuture<Void> join =
          node.start(
              context.log().describeLog(), StoreDescriptors.describeStore(store), assignment);
      runningNode = node;
      node.updateAssignment(() -> assignment);
      CompletableFuture.anyOf(join, nodeStopReason).join();
      if (!nodeStopReason.isDone()) {
        logger
            .atLevel(selectLevel(sinceStart))
            .log("shard={} has joined in {}", context.getShard(), sinceStart.toString());
        maintainState(node, nodeStopReason);
      }
    } catch (IOException | RuntimeException e) {
      nodeStopReason.complete(e);
    } finally {
      hasRecentHistories = false;
      hasCompleteCopy = false;
      runningNode = null;
      ArchiveCopier copier = archiveCopier;
      archiveCopier = null;
      if (copier != null) {
        copier.close();
      }
      node.stop();
    }
  }

  /** Restores, completes and repairs the state until {@code nodeStopReason} completes. */
  private void maintainState(RaftNode node, CompletableFuture<Throwable> nodeStopReason)
      throws IOException {
    BooleanSupplier stopped = nodeStopReason::isDone;
    boolean isWitness = node.isWitness();
    if (isWitness) {
      logger.info("shard={} has joined as a witness", context.getShard());
      archiveCopier =
          new CheckpointDownloader(context, node, storeDirectory, retention, copyScheduler, stopped)
              .downloadMissingState();
    }
    ArchiveCopier copier = archiveCopier;
    RocksStateStore store = storeDirectory.getStore();
    Stopwatch sinceLoad = Stopwatch.createStarted();
    node.loadState(store, copier);
    logger
        .atLevel(selectLevel(sinceLoad))
        .log("shard={} has loaded its state in {}", context.getShard(), sinceLoad.toString());
    if (isWitness) {
      logger.info("The state of shard={} is restored", context.getShard());
    }
    retention.setSuspended(false);
    long appliedIndex =
        copier == null ? store.getAppliedIndex() : copier.getArchive().getAppliedIndex();
    var backfill = new HistoryBackfill(context, store, appliedIndex, copyScheduler, stopped);
    if (copier != null) {
      copier.copyRemainingRecords(backfill.getRepair()::repairDamagedChunks);
    }
    backfill.copyRecentHistories();
    hasRecentHistories = true;
    backfill.copyMissingHistories();
    hasCompleteCopy = true;
    nodeStopReason.complete(backfill.getRepair().repairUntilStopped(nodeStopReason));
  }

  /** Brings the store up to the applied entries, so that a peer copies a recent state. */
  private void saveState() {
    // After a failure or a timeout, the peer copies the earlier state.
    runOnNode(
        node ->
            node.saveState()
                .orTimeout(SAVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join());
  }

  /** A start reports only the stages that delay it. */
  private static Level selectLevel(Stopwatch sinceStageStart) {
    return sinceStageStart.elapsed().compareTo(MIN_REPORTED_DURATION) < 0
        ? Level.DEBUG
        : Level.INFO;
  }

  private boolean isClosed() {
    return closeSignal.getCount() == 0;
  }
}
