package dev.baton.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state that the roles of one replica share, and the rule that a promise waits for its sync.
 */
final class ReplicaState {
  private static final int MAX_WITHHELD_MESSAGE_COUNT = 256;

  private record WithheldMessage(long batchId, String peerName, Message message) {}

  final ServerContext server;
  final RaftOptions options;
  final int shard;
  final ReplicaLog log;
  final EntryLoader loader;
  final PendingReads reads;
  final DivergenceDetector divergenceDetector;
  final MissedBranch missedBranch;
  final StartCheck startCheck;
  final ConfirmationCheck confirmationCheck;

  /** Runs from the last time that this replica led, and its followers did not answer. */
  final Stopwatch sinceFailedLeadership;

  Role role;
  Assignment assignment;
  int priority;
  @Nullable String suspendedFollowerName;

  /**
   * False for a witness, which votes and acknowledges, but neither proposes nor sends a snapshot.
   */
  boolean hasState;

  /**
   * Invariant: every entry was proposed at or before this time, except those of a current leader.
   */
  long lastForeignEntryMillis;

  /** In the order of their batches. */
  private final Deque<WithheldMessage> withheldMessages = new ArrayDeque<>();

  /** Invariant: the term never decreases, and a vote never changes within its term. */
  private HardState hardState;

  /** The batch with the latest write of the hard state, a peer's snapshot or the marker. */
  private long promiseBatchId;

  private Event.LeaderChanged reportedLeader;

  ReplicaState(
      ServerContext server, int shard, StoredLog storedLog, Snapshot store, Assignment assignment) {
    this.server = server;
    this.options = server.options;
    this.shard = shard;
    this.assignment = assignment;

    hardState = storedLog.hardState();
    lastForeignEntryMillis = server.getMonotonicMillis();
    reportedLeader = new Event.LeaderChanged(shard, hardState.term(), null);
    log = new ReplicaLog(server, shard, storedLog, assignment);
    loader = new EntryLoader(server, shard, log);
    reads = new PendingReads(server, shard);
    sinceFailedLeadership = new Stopwatch(server);
    divergenceDetector = new DivergenceDetector(this);
    missedBranch = new MissedBranch(this);
    confirmationCheck = new ConfirmationCheck(this);
    if (hardState.commitIndex() > log.getLastIndex()) {
      // The caller has cut a damaged log. After an accepted loss, other entries get those indexes.
      saveHardState(hardState.withCommitIndex(log.getLastIndex()));
    }
    if (log.coversPosition(store.position())
        && !log.getLineage().excludes(store.getLineagePosition())) {
      commitEntries(store.position().index());
    } else {
      continueFromStore(store, storedLog.isCurrent());
    }
    hasState = store.storeIndex() >= log.getSnapshot().storeIndex();
    role =
        storedLog.isCurrent() && !hardState.hasLostRecords()
            ? new Follower(this)
            : new Rejoiner(this);
    startCheck = new StartCheck(this, hasJoined());
  }

  /**
   * A store holds only committed entries, so it can stand for those that the log lacks. If they
   * were given up, its lineage shows that as a log's would.
   */
  private void continueFromStore(Snapshot store, boolean isLogCurrent) {
    if (isLogCurrent) {
      // No store is ahead of its own log, so the marker or the operator is wrong.
      saveHardState(hardState.withLostRecords(true));
    }
    adoptTerm(store.position().term());
    Snapshot snapshot =
        store.configuration().equals(Configuration.UNKNOWN)
            ? new Snapshot(
                store.position(), new Configuration(assignment.voterNames()), store.storeIndex())
            : store;
    log.resetToSnapshot(snapshot);
    writePromise(new Write.SaveSnapshot(shard, snapshot, true));
  }

  long getTerm() {
    return hardState.term();
  }

  HardState getHardState() {
    return hardState;
  }

  boolean hasJoined() {
    return !(role instanceof Rejoiner || role instanceof Stopped);
  }

  boolean isSelf(String name) {
    return name.equals(server.name);
  }

  boolean isVoter() {
    return log.getConfiguration().containsVoter(server.name);
  }

  /**
   * Returns the voters that must elect and follow the leader of a branch, besides those of the log.
   * After a loss, some logs can include an unrecorded move and others lack it. Their quorums do not
   * intersect, but both hold the assignment from before that move.
   */
  Configuration getBranchVoters() {
    boolean holdsAssignment =
        assignment.position().index() <= log.getLastIndex()
            && !log.getLineage().excludes(assignment.getLineagePosition());
    return holdsAssignment ? new Configuration(assignment.voterNames()) : log.getConfiguration();
  }

  Message.Suspicion createSuspicion() {
    return new Message.Suspicion(log.getLastPosition(), isVoter(), hasState, priority);
  }

  void becomeFollower() {
    if (role instanceof Leader) {
      lastForeignEntryMillis = server.getMonotonicMillis();
    }
    role = new Follower(this);
  }

  void stopReplica(Event reason) {
    role = new Stopped();
    reportLeader();
    server.events.add(reason);
  }

  /** Enters {@code term} without a vote, if it is later. The role stays. */
  void adoptTerm(long term) {
    if (term > getTerm()) {
      saveHardState(hardState.withVote(term, null));
    }
  }

  void saveHardState(HardState newState) {
    if (!newState.equals(hardState)) {
      hardState = newState;
      writePromise(new Write.SaveHardState(shard, newState));
    }
  }

  /** Writes a record that must be durable before any later {@link #sendAfterSync} leaves. */
  void writePromise(Write write) {
    server.writes.add(write);
    promiseBatchId = server.openBatchId;
  }

  boolean arePromisesSynced() {
    return promiseBatchId <= server.syncedBatchId;
  }

  /** Commits the entries up to {@code index}, which must equal those of the committed log. */
  void commitEntries(long index) {
    log.advanceCommitIndex(index);
    confirmationCheck.recordCommit();
    if (log.hasCommittedChangeAfter(hardState.commitIndex())) {
      saveHardState(hardState.withCommitIndex(log.getCommitIndex()));
    }
  }

  /** Takes a peer's snapshot. If the log holds its last entry, the log and the state are kept. */
  void installSnapshot(Snapshot snapshot) {
    if (log.coversPosition(snapshot.position())) {
      commitEntries(snapshot.position().index());
      return;
    }
    log.resetToSnapshot(snapshot);
    writePromise(new Write.SaveSnapshot(shard, snapshot, true));
    hasState = false;
    lastForeignEntryMillis = server.getMonotonicMillis();
    server.events.add(new Event.SnapshotInstalled(shard, snapshot));
  }

  /** Stores a peer's entries. The log must cover the position before the first. */
  void storeForeignEntries(List<Entry> entries, long ageMillis) {
    if (log.mergeEntries(entries)) {
      lastForeignEntryMillis =
          Math.max(lastForeignEntryMillis, server.getMonotonicMillis() - ageMillis);
    }
  }

  Message createMessage(Message.Body body) {
    return new Message(shard, getTerm(), log.getCommittedPosition(), body);
  }

  /** Sends a message that promises nothing about the local disk. */
  void sendMessage(String peerName, Message.Body body) {
    server.getPeer(peerName).enqueueMessage(createMessage(body));
  }

  /** Sends a message once the current term, vote, snapshot and marker are durable. */
  void sendAfterSync(String peerName, Message.Body body) {
    if (arePromisesSynced()) {
      sendMessage(peerName, body);
      return;
    }
    // Dropping is safe, because each of these messages answers a request that is repeated.
    if (withheldMessages.size() < MAX_WITHHELD_MESSAGE_COUNT) {
      withheldMessages.add(new WithheldMessage(promiseBatchId, peerName, createMessage(body)));
    }
  }

  /** See {@link Replica#poll}. */
  boolean poll() {
    if (divergenceDetector.hasDiverged()) {
      stopReplica(new Event.ReplicaDiverged(shard, log.getCommittedPosition()));
      return false;
    }
    log.recordSync();
    while (!withheldMessages.isEmpty()
        && withheldMessages.getFirst().batchId() <= server.syncedBatchId) {
      WithheldMessage withheld = withheldMessages.removeFirst();
      server.getPeer(withheld.peerName()).enqueueMessage(withheld.message());
    }
    boolean needsTick = startCheck.poll() || pollRole();
    needsTick |= divergenceDetector.poll();
    reportLeader();
    if (hasJoined()) {
      log.reportCommittedEntries();
    }
    log.evictEntries();
    loader.discardLoadedEntries();
    return needsTick;
  }

  boolean isAwaitingSync() {
    return !arePromisesSynced() || log.hasUnsyncedWrites();
  }

  private boolean pollRole() {
    Role polledRole;
    boolean needsTick;
    do {
      polledRole = role;
      needsTick = polledRole.poll();
    } while (!role.equals(polledRole));
    return needsTick;
  }

  void reportLeader() {
    String leaderName = role.getLeaderName();
    if (getTerm() != reportedLeader.term()
        || !Objects.equals(leaderName, reportedLeader.leaderName())) {
      reportedLeader = new Event.LeaderChanged(shard, getTerm(), leaderName);
      server.events.add(reportedLeader);
    }
  }
}
