package dev.baton.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.LogEntry;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
import dev.baton.raft.Snapshot;
import dev.baton.raft.StoredLog;
import dev.baton.replica.VoterAssignment;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.log.SnapshotPolicy;
import dev.baton.storage.store.RocksStateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a shard's replica in the Raft core, from its start to its first failure or its stop.
 * Public methods are thread-safe unless they say otherwise. The others run on the Raft thread.
 */
public final class RaftNode {
  private static final Logger logger = LoggerFactory.getLogger(RaftNode.class);

  /** A read of a replica that lags by more would time out. */
  private static final Duration MAX_APPLY_LAG = Duration.ofSeconds(1);

  private static final Duration MAX_CURRENT_FOLLOWER_LAG = Duration.ofMillis(500);

  private final ReplicaContext context;
  private final RaftLoop loop;
  private final Consumer<Throwable> failureHandler;
  private final EntryApplier applier;
  private final ReadIndexBatcher reads;
  private final EntrySupplier supplier;
  private final LiveLeaders liveLeaders;
  private final CatchUpReporter reporter;
  private final CompletableFuture<Void> join = new CompletableFuture<>();
  private final DelayedIndex earlierCommitIndex = new DelayedIndex(MAX_CURRENT_FOLLOWER_LAG);
  private final DelayedIndex earlierLeaderCommitIndex = new DelayedIndex(MAX_APPLY_LAG);
  private final AppendAdmission appends = new AppendAdmission();
  private @Nullable Replica core;
  private @Nullable Leadership leadership;
  private @Nullable VoterChangeAttempt voterChange;
  private List<String> assignedNames = List.of();
  private long leaderCommitIndex;
  private boolean isSavingSnapshot;
  private boolean exceedsLogLimit;
  private boolean isJoinAwaited;
  private long suspendedUntilMillis = Long.MIN_VALUE;

  private volatile ReplicaStatus status;
  private volatile boolean isLeading;
  private volatile long overdueIndex;
  private volatile long currentFollowerIndex;
  private volatile Set<String> congestedNames = Set.of();

  /**
   * Creates a node that has not started.
   *
   * @param isWitness the store lacks entries that the log's snapshot covers
   * @param failureHandler receives, on any thread, the reasons for which the node must be stopped
   */
  public RaftNode(ReplicaContext context, boolean isWitness, Consumer<Throwable> failureHandler) {
    this.context = context;
    this.loop = context.loop();
    this.failureHandler = failureHandler;
    applier = new EntryApplier(context, isWitness, this::completeReads, failureHandler);
    reads =
        new ReadIndexBatcher(
            context, applier::getAppliedIndex, () -> submitInput(this::startReadRound));
    supplier =
        new EntrySupplier(
            context,
            entries ->
                loop.runForNode(this, _ -> runIfStarted(replica -> replica.supplyEntries(entries))),
            failureHandler);
    liveLeaders = new LiveLeaders(loop::isServerAlive);
    reporter = new CatchUpReporter(context);
    status =
        new ReplicaStatus(
            false,
            false,
            false,
            List.of(),
            0,
            null,
            LineagePosition.EMPTY,
            LogPosition.EMPTY,
            Configuration.UNKNOWN,
            0,
            List.of());
  }

  /**
   * Returns a future that completes once the replica has satisfied the rejoin rules.
   *
   * @param store see {@link dev.baton.raft.RaftServer#addReplica}
   */
  public CompletableFuture<Void> start(
      StoredLog storedLog, Snapshot store, VoterAssignment assignment) throws IOException {
    boolean isDiskConfirmed = context.log().takeConfirmation();
    submitAction(
        () -> {
          Replica replica = loop.addNode(this, storedLog, store, convertAssignment(assignment));
          core = replica;
          if (isDiskConfirmed) {
            replica.recordDiskConfirmation();
          }
          applyAssignment(replica, assignment);
          runChecks();
        });
    return join;
  }

  /** See {@link EntryApplier#loadState}. */
  public void loadState(RocksStateStore store, @Nullable ArchiveSource source) {
    applier.loadState(store, source);
  }

  /** Makes a {@link #loadState} in progress fail. */
  public void stopDelivery() {
    reads.close();
    applier.stopDelivery();
  }

  /** Blocks until neither the core nor the listener uses the log or the store. */
  public void stop() {
    stopDelivery();
    var removal = new CompletableFuture<Void>();
    loop.execute(() -> loop.removeNode(this, removal));
    applier.close();
    removal.join();
  }

  /** Returns a view that is at most {@link RaftLoop#CHECK_INTERVAL_MILLIS} old. */
  public ReplicaStatus getStatus() {
    return status;
  }

  /** Returns whether the replica votes, and its log records that. */
  public boolean hasJoined() {
    return join.isDone() && status.hasJoined();
  }

  public boolean isWitness() {
    return applier.isWitness();
  }

  public boolean hasState() {
    return applier.hasState();
  }

  /** Completes once the store holds the applied entries. */
  public CompletableFuture<Void> saveState() {
    return applier.saveState();
  }

  /** See {@link Replica#hasCommitted}. It is false once the node has stopped. */
  public CompletableFuture<Boolean> checkCommitted(LineagePosition position) {
    var result = new CompletableFuture<Boolean>();
    loop.execute(() -> result.complete(core != null && core.hasCommitted(position)));
    return result;
  }

  public boolean hasBacklog() {
    return !isLeading && applier.getAppliedIndex() < overdueIndex;
  }

  public @Nullable String getLeaderName() {
    String name = status.leaderName();
    return context.nodeName().equals(name) && !isLeading ? null : name;
  }

  public boolean isFollowerCurrent(String nodeName) {
    return isLeading
        && status.followers().stream()
            .anyMatch(
                follower ->
                    follower.name().equals(nodeName)
                        && follower.isActive()
                        && follower.hasState()
                        && follower.matchIndex() >= currentFollowerIndex);
  }

  /** See {@link dev.baton.replica.Replica#setCongestedPeers}. */
  public void setCongestedPeers(Set<String> nodeNames) {
    congestedNames = nodeNames;
  }

  /** Returns a congested follower that lags while all others are current. */
  private @Nullable String findDispensableFollower(ReplicaStatus current) {
    if (congestedNames.isEmpty() || current.followers().size() < 2) {
      return null;
    }
    List<String> laggingNames =
        current.followers().stream()
            .map(ReplicaStatus.FollowerStatus::name)
            .filter(name -> !isFollowerCurrent(name))
            .toList();
    return laggingNames.size() == 1 && congestedNames.contains(laggingNames.getFirst())
        ? laggingNames.getFirst()
        : null;
  }

  /** See {@link dev.baton.replica.Replica#differsFromAssignment}. */
  public boolean differsFromAssignment(VoterAssignment assignment) {
    ReplicaStatus current = status;
    return isLeading
        && (!Set.copyOf(current.configuration().voterNames())
                .equals(Set.copyOf(assignment.voterNames()))
            || current.committed().conflictsWith(assignment.lastMovePosition()));
  }

  /** Returns every node that the log names as a voter, unsynced entries included. */
  public List<String> listVoterNames() {
    var names = new LinkedHashSet<>(context.getCurrentVoterNames());
    names.addAll(status.configuration().listAllMembers());
    return List.copyOf(names);
  }

  public void proposeEntry(long term, LogEntry entry) {
    EntryPayload payload = EntryPayload.serializeEntry(entry);
    loop.executeProposal(() -> runOnLeadership(current -> current.proposeEntry(term, payload)));
    applier.prefetchRecords(payload);
  }

  public CompletableFuture<Void> awaitReadIndex() {
    return reads.awaitReadIndex();
  }

  public void transferLeadership(String nodeName) {
    loop.execute(() -> runOnLeadership(current -> current.startTransfer(nodeName)));
  }

  /** Ends a leadership, and acts as a witness in elections for {@code duration}. */
  public void suspendLeadership(Duration duration) {
    submitInput(
        replica -> {
          suspendedUntilMillis = RaftLoop.getNowMillis() + duration.toMillis();
          replica.setHasState(false);
          if (leadership != null && leadership.isActive()) {
            leadership.stepDown("its replica makes no progress");
            isLeading = false;
          }
        });
  }

  /** Reads {@code assignment} on the Raft thread, so that concurrent calls leave the latest one. */
  public void updateAssignment(Supplier<VoterAssignment> assignment) {
    submitInput(replica -> applyAssignment(replica, assignment.get()));
  }

  public void acceptLoss() {
    submitInput(
        replica -> {
          if (replica.acceptLoss()) {
            logger.warn(
                "shard={} continues from the surviving log. An operator has accepted the loss of later writes.",
                context.getShard());
          }
        });
  }

  /**
   * Starts a snapshot if one is due, and releases the entries up to the index that {@code releaser}
   * returns on the Raft thread.
   *
   * @param expiredPosition a snapshot must cover the entries before it in the shared log
   */
  public void runMaintenance(SnapshotPolicy policy, long expiredPosition, LongSupplier releaser) {
    submitInput(
        replica -> {
          ShardLog log = context.log();
          exceedsLogLimit =
              applier.isBehind()
                  && policy.exceedsRetentionLimit(log, applier.getAppliedIndex() + 1);
          replica.releaseEntries(releaser.getAsLong());
          long index = applier.getSnapshotIndex();
          // A backlog is over an interval old, so each of its snapshots would make the next one
          // due.
          boolean isDeferred =
              applier.isReadingBacklog()
                  && !policy.exceedsRetentionLimit(log, log.getSnapshotIndex() + 1);
          if (!isSavingSnapshot
              && index > log.getSnapshotIndex()
              && ((!isDeferred && policy.isSnapshotDue(log, index))
                  || log.isSnapshotBefore(expiredPosition))) {
            saveSnapshot();
          }
        });
  }

  /** Completes with a committed position at or after the change. */
  public CompletableFuture<LineagePosition> changeVoters(List<String> voterNames) {
    var result = new CompletableFuture<LineagePosition>();
    submitAction(
        () -> {
          if (core == null || !isLeading || (voterChange != null && !voterChange.isDone())) {
            result.completeExceptionally(
                new IOException(
                    "node=%s does not lead shard=%d, or is changing its voters"
                        .formatted(context.nodeName(), context.getShard())));
          } else {
            voterChange = new VoterChangeAttempt(core, voterNames, result);
            voterChange.startAttempt();
          }
        });
    return result;
  }

  boolean isLeading() {
    return isLeading;
  }

  int getShard() {
    return context.getShard();
  }

  boolean hasMember(String nodeName) {
    return assignedNames.contains(nodeName) || listVoterNames().contains(nodeName);
  }

  /** Observes a message before the core does, and returns false to drop it. */
  boolean admitMessage(Message message) {
    if (!(message.body() instanceof Message.Append append)
        || message.term() < status.term()
        || context.conflictsWithCommitted(message.committed())) {
      return true;
    }
    leaderCommitIndex = append.commitIndex();
    return !appends.isRefusing();
  }

  void handleEvent(Event event) {
    Replica replica = requireNonNull(core);
    switch (event) {
      case Event.EntriesCommitted committed -> {
        if (mayChangeConfiguration(committed)) {
          updateStatus(replica);
        }
if (isLeading) for (long i = committed.firstIndex(); i <= committed.lastIndex(); i++) dev.baton.protocol.StageTrace.entry("c", getShard(), i, System.nanoTime());
        applier.addEntries(committed);
        startLeadershipIfReady(replica);
      }
      case Event.LeaderChanged change -> {
        updateStatus(replica);
        endLeadership();
        if (change.leaderName() != null) {
          liveLeaders.recordLeader(change.term(), change.leaderName());
        }
      }
      case Event.Elected election -> {
        updateStatus(replica);
        leadership = new Leadership(new LeadershipHost(context, applier), replica, election);
      }
      case Event.ReadsConfirmed confirmation -> reads.confirmRounds(confirmation);
      case Event.EntriesRequested request -> supplier.handleRequest(request);
      case Event.VotersChanged change -> {
        updateStatus(replica);
        if (voterChange != null) {
          voterChange.handleChange(change.assignment());
        }
      }
      case Event.SnapshotInstalled installed -> {
        failureHandler.accept(new SnapshotInstalledException(installed.snapshot()));
        stopDelivery();
      }
      case Event.ReplicaDiverged divergence -> {
        stopDelivery();
        loop.stopNode(this, new ReplicaDivergedException(divergence.committed().position()));
      }
      case Event.ReplicaFailed failure -> loop.stopNode(this, failure.cause());
    }
  }

  void handleTick() {
    Replica replica = requireNonNull(core);
    startReadRound(replica);
    startLeadershipIfReady(replica);
  }

  /** Called after each {@link RaftLoop#CHECK_INTERVAL_MILLIS}. */
  void runChecks() {
    Replica replica = requireNonNull(core);
    ReplicaStatus current = updateStatus(replica);
    if (current.hasJoined() && !isJoinAwaited) {
      isJoinAwaited = true;
      var _ = loop.awaitWrites().thenRun(() -> join.complete(null));
    }
    currentFollowerIndex = Math.max(1, earlierCommitIndex.exchangeIndex(current.commitIndex()));
    replica.setSuspendedFollower(findDispensableFollower(current));
    if (current.leaderName() == null) {
      // Entries that only a failed leader holds may never arrive.
      leaderCommitIndex = current.hasJoined() ? current.commitIndex() : 0;
    }
    overdueIndex =
        Math.min(earlierLeaderCommitIndex.exchangeIndex(leaderCommitIndex), leaderCommitIndex);
    // A replica with a backlog counts as a witness, so that any other is preferred as the leader.
    boolean hasState =
        !applier.isWitness() && !hasBacklog() && RaftLoop.getNowMillis() >= suspendedUntilMillis;
    if (hasState != current.hasState()) {
      replica.setHasState(hasState);
    }
    appends.runChecks(
        exceedsLogLimit && context.getPeerNames().stream().allMatch(loop::isServerAlive),
        leaderCommitIndex,
        RaftLoop.getNowMillis());
    reporter.reportRefusal(appends.isRefusing());
    applier.runChecks(leadership != null, exceedsLogLimit);
    supplier.runChecks(current);
    reads.failExpiredRounds();
    liveLeaders.removeSilentLeaders();
    reporter.reportStatus(current);
    reporter.reportBacklog(!applier.isWitness() && hasBacklog());
    if (leadership != null) {
      leadership.runChecks();
    }
    if (voterChange != null) {
      voterChange.runChecks(current);
    }
  }

  /** Ends the use of the core, which no longer has this replica. */
  void abandonCore(Throwable reason) {
    core = null;
    endLeadership();
    failureHandler.accept(reason);
  }

  private void applyAssignment(Replica replica, VoterAssignment assignment) {
    assignedNames = assignment.voterNames();
    replica.updateAssignment(convertAssignment(assignment));
    int rank = assignedNames.indexOf(context.nodeName());
    replica.setPriority(rank < 0 ? 0 : assignedNames.size() - rank);
  }

  private static Assignment convertAssignment(VoterAssignment assignment) {
    LineagePosition move = assignment.lastMovePosition();
    return new Assignment(assignment.voterNames(), move.position(), move.lineage());
  }

  private static boolean mayChangeConfiguration(Event.EntriesCommitted committed) {
    List<Entry> entries = committed.cachedEntries();
    return entries.size() <= committed.lastIndex() - committed.firstIndex()
        || entries.stream().anyMatch(entry -> entry.payload() instanceof Configuration);
  }

  private ReplicaStatus updateStatus(Replica replica) {
    ReplicaStatus current = replica.getStatus();
    status = current;
    context.committedPosition().set(current.committed());
    return current;
  }

  private void startLeadershipIfReady(Replica replica) {
    if (leadership != null && leadership.startIfReady(liveLeaders)) {
      updateStatus(replica);
      isLeading = true;
    }
  }

  private void endLeadership() {
    isLeading = false;
    if (leadership != null) {
      leadership.stopListener();
      leadership = null;
    }
    if (voterChange != null) {
      voterChange.failAttempt("the leadership has ended");
      voterChange = null;
    }
  }

  private void startReadRound(Replica replica) {
    reads.startRoundIfDue(replica::requestRead);
  }

  private void completeReads() {
    reads.completeAppliedRounds();
  }

  private void saveSnapshot() {
    isSavingSnapshot = true;
    var _ =
        applier
            .prepareSnapshot()
            .whenComplete(
                (indexes, failure) -> {
                  if (failure != null) {
                    failureHandler.accept(failure);
                    return;
                  }
                  submitInput(
                      replica -> {
                        isSavingSnapshot = false;
                        replica.saveSnapshot(indexes.index(), indexes.storeIndex());
                      });
                });
  }

  private void runOnLeadership(Consumer<Leadership> input) {
    Leadership current = leadership;
    if (current != null) {
      loop.runForNode(this, _ -> input.accept(current));
      isLeading = current.isActive();
    }
  }

  private void submitInput(Consumer<Replica> input) {
    submitAction(() -> runIfStarted(input));
  }

  private void submitAction(Runnable action) {
    loop.execute(() -> loop.runForNode(this, _ -> action.run()));
  }

  private void runIfStarted(Consumer<Replica> input) {
    if (core != null) {
      input.accept(core);
    }
  }
}
