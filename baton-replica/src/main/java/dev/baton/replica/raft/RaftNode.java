package dev.baton.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.LogEntry;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import dev.baton.raft.Replica;
import dev.baton.raft.ReplicaStatus;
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
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
  private final ExpiringNames suspendedFollowers = new ExpiringNames();
  private final ExpiringNames rejectedLeaders = new ExpiringNames();

  private @Nullable Replica core;
  private @Nullable Leadership leadership;
  private @Nullable VoterChangeAttempt voterChange;
  private List<String> assignedNames = List.of();
  private long leaderCommitIndex;
  private boolean isSavingSnapshot;
  private boolean exceedsLogLimit;

  private volatile ReplicaStatus status;
  private volatile boolean isLeading;
  private volatile long overdueIndex;
  private volatile long currentFollowerIndex;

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
            entries -> runIfStarted(replica -> replica.supplyEntries(entries)),
            failureHandler);
    liveLeaders = new LiveLeaders(loop::isServerAlive, RaftLoop::getNowMillis);
    reporter = new CatchUpReporter(context);
    status =
        new ReplicaStatus(
            false,
            false,
            false,
            0,
            null,
            0,
            LogPosition.EMPTY,
            Configuration.UNKNOWN,
            0,
            List.of());
  }

  /** Returns a future that completes once the replica has satisfied the rejoin rules. */
  public CompletableFuture<Void> start(VoterAssignment assignment) throws IOException {
    StoredLog storedLog = context.log().describeLog();
    loop.execute(
        () -> {
          try {
            core =
                loop.addNode(
                    context.getShard(),
                    this,
                    storedLog,
                    convertAssignment(assignment),
                    !applier.isWitness());
          } catch (RuntimeException e) {
            // An inconsistent log of one shard must not restart the others.
            failureHandler.accept(e);
            return;
          }
          applyAssignment(core, assignment);
          runChecks();
        });
    return join;
  }

  /** See {@link EntryApplier#loadState}. */
  public void loadState(RocksStateStore store, @Nullable IndexSource indexSource)
      throws IOException {
    applier.loadState(store, indexSource);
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
    loop.execute(
        () -> {
          abandonCore(new CancellationException("The replica has stopped"));
          loop.removeNode(context.getShard(), removal);
        });
    applier.close();
    removal.join();
  }

  /** Returns a view that is at most {@link RaftLoop#CHECK_INTERVAL_MILLIS} old. */
  public ReplicaStatus getStatus() {
    return status;
  }

  public boolean isWitness() {
    return applier.isWitness();
  }

  public boolean hasState() {
    return applier.hasState();
  }

  /** Blocks until the store holds the applied entries. */
  public void saveState() {
    applier.saveState();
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

  /** Returns every node that the log names as a voter, unsynced entries included. */
  public List<String> listVoterNames() {
    var names = new LinkedHashSet<>(context.getCurrentVoterNames());
    names.addAll(status.configuration().listAllMembers());
    return List.copyOf(names);
  }

  public void proposeEntry(long term, LogEntry entry) {
    EntryPayload payload = EntryPayload.serializeEntry(entry);
    submitToLeadership(current -> current.proposeEntry(term, payload));
  }

  public CompletableFuture<Void> awaitReadIndex() {
    return reads.awaitReadIndex();
  }

  public void transferLeadership(String nodeName) {
    submitToLeadership(current -> current.startTransfer(nodeName));
  }

  public void rejectLeader(String nodeName, Duration duration) {
    if (!nodeName.equals(context.nodeName())) {
      submitInput(
          _ -> {
            rejectedLeaders.addName(nodeName, duration);
            liveLeaders.recordSlowLeader(nodeName);
            loop.distrustPeer(nodeName, duration);
          });
    }
  }

  public void suspendReplication(String nodeName, Duration duration) {
    submitInput(
        replica -> {
          suspendedFollowers.addName(nodeName, duration);
          replica.setSuspended(nodeName, true);
        });
  }

  public void updateAssignment(VoterAssignment assignment) {
    submitInput(replica -> applyAssignment(replica, assignment));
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
   */
  public void runMaintenance(SnapshotPolicy policy, LongSupplier releaser) {
    submitInput(
        replica -> {
          ShardLog log = context.log();
          exceedsLogLimit =
              applier.isBehind()
                  && policy.exceedsRetentionLimit(log, applier.getAppliedIndex() + 1);
          replica.releaseEntries(releaser.getAsLong());
          long index = applier.getSnapshotIndex();
          if (!isSavingSnapshot
              && index > log.getSnapshotIndex()
              && policy.isSnapshotDue(log, index)) {
            saveSnapshot();
          }
        });
  }

  /** Thread-safe. */
  CompletableFuture<LogPosition> changeVoters(String oldName, String newName) {
    var result = new CompletableFuture<LogPosition>();
    loop.execute(
        () -> {
          if (core == null || !isLeading || (voterChange != null && !voterChange.isDone())) {
            result.completeExceptionally(
                new IOException(
                    "node=%s does not lead shard=%d, or is changing its voters"
                        .formatted(context.nodeName(), context.getShard())));
          } else {
            voterChange = VoterChangeAttempt.startAttempt(core, oldName, newName, result);
          }
        });
    return result;
  }

  boolean hasMember(String nodeName) {
    return assignedNames.contains(nodeName) || listVoterNames().contains(nodeName);
  }

  /** Observes a message before the core does, and returns false to drop it. */
  boolean admitMessage(String senderName, Message message) {
    if (!(message.body() instanceof Message.Append append) || message.term() < status.term()) {
      return true;
    }
    // Each further entry would extend the send lease for which a successor has to wait.
    if (rejectedLeaders.containsName(senderName)) {
      return false;
    }
    leaderCommitIndex = append.commitIndex();
    return !appends.isRefusing();
  }

  void prefetchEntries(List<Entry> entries) {
    applier.prefetchEntries(entries);
  }

  void handleEvent(Event event) {
    Replica replica = requireNonNull(core);
    switch (event) {
      case Event.EntriesCommitted committed -> {
        applier.addEntries(committed);
        startLeadershipIfReady(replica);
      }
      case Event.LeaderChanged change -> {
        status = replica.getStatus();
        endLeadership();
        if (change.leaderName() != null) {
          liveLeaders.recordLeader(change.term(), change.leaderName());
        }
      }
      case Event.Elected election ->
          leadership = new Leadership(new LeadershipHost(context, applier), replica, election);
      case Event.ReadsConfirmed confirmation -> reads.confirmRounds(confirmation);
      case Event.EntriesRequested request -> supplier.handleRequest(request);
      case Event.VotersChanged change -> {
        status = replica.getStatus();
        if (voterChange != null) {
          voterChange.handleChange(change.assignment());
        }
      }
      case Event.SnapshotInstalled installed -> {
        failureHandler.accept(new SnapshotInstalledException(installed.snapshot()));
        stopDelivery();
      }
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
    ReplicaStatus current = replica.getStatus();
    status = current;
    if (current.hasJoined()) {
      join.complete(null);
    }
    currentFollowerIndex = Math.max(1, earlierCommitIndex.exchangeIndex(current.commitIndex()));
    if (current.leaderName() == null) {
      // Entries that only a failed leader holds may never arrive.
      leaderCommitIndex = current.hasJoined() ? current.commitIndex() : 0;
    }
    overdueIndex =
        Math.min(earlierLeaderCommitIndex.exchangeIndex(leaderCommitIndex), leaderCommitIndex);
    // A replica with a backlog counts as a witness, so that any other is preferred as the leader.
    boolean hasState = !applier.isWitness() && !hasBacklog();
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
    suspendedFollowers.removeExpiredNames(name -> replica.setSuspended(name, false));
    rejectedLeaders.removeExpiredNames(_ -> {});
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
    return new Assignment(assignment.voterNames(), assignment.lastMovePosition());
  }

  private void startLeadershipIfReady(Replica replica) {
    if (leadership != null && leadership.startIfReady(liveLeaders)) {
      status = replica.getStatus();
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

  private void submitToLeadership(Consumer<Leadership> input) {
    loop.execute(
        () -> {
          Leadership current = leadership;
          if (current != null) {
            input.accept(current);
            isLeading = current.isActive();
          }
        });
  }

  private void submitInput(Consumer<Replica> input) {
    loop.execute(() -> runIfStarted(input));
  }

  private void runIfStarted(Consumer<Replica> input) {
    if (core != null) {
      input.accept(core);
    }
  }
}
