package dev.baton.simulation;

import dev.baton.core.port.Election;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.protocol.LogEntry;
import dev.baton.simulation.Disk.RaftEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A minimal Raft voter in place of the library, whose threads cannot be simulated. It has neither
 * pre-vote nor check-quorum, so it has more elections and longer-lived stale leaders than the
 * library.
 */
final class ModelRaft implements ReplicatedLog {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 100;
  private static final int MAX_ENTRIES_PER_MESSAGE = 200;

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private final int[] nextIndexes = new int[2 * Network.REGION_COUNT];
  private final int[] matchIndexes = new int[2 * Network.REGION_COUNT];
  private final Set<Integer> grantedVotes = new HashSet<>();
  private final ServerProcess process;
  private final Scheduler scheduler;
  private final CommittedLog committedLog;
  private final Disk disk;
  private final int id;
  private final Cluster cluster;
  private Role role = Role.FOLLOWER;
  private int committedIndex;
  private int appliedIndex;
  private boolean isWitness;
  private long lastRemovalTerm;
  private long electionDeadlineMillis;
  private long lastForeignEntryNanos;

  ModelRaft(Cluster cluster, ServerProcess process, Disk disk) {
    this.cluster = cluster;
    this.process = process;
    this.scheduler = cluster.scheduler;
    this.committedLog = cluster.committedLog;
    this.disk = disk;
    id = process.id;
    committedIndex = (int) disk.flushedState.getAppliedIndex();
    appliedIndex = committedIndex;
    lastForeignEntryNanos = process.getNanos();
    resetElectionTimeout();
    process.thread.repeat(HEARTBEAT_INTERVAL_MILLIS, this::handleTimer);
  }

  @Override
  public void propose(long term, LogEntry entry) {
    if (!cluster.hasClockFaults) {
      committedLog.recordClockOffset(term, entry.getTimeMillis() - scheduler.getMillis());
    }
    if (role == Role.LEADER && term == disk.term) {
      appendAsLeader(cluster.convertEntry(entry), disk.getVoters());
    }
  }

  void startElection() {
    if (!disk.getVoters().listIds().contains(id)) {
      return;
    }
    adoptTerm(disk.term + 1);
    role = Role.CANDIDATE;
    disk.vote = id;
    grantedVotes.clear();
    grantedVotes.add(id);
    resetElectionTimeout();
    LogPosition position = disk.getLastPosition();
    for (int peer : listPeers()) {
      sendMessage(peer, voter -> voter.handleVoteRequest(id, position));
    }
  }

  /** Returns whether this replica still leads although it has applied its own removal. */
  boolean isRemovedLeader() {
    return role == Role.LEADER && lastRemovalTerm == disk.term;
  }

  int getAppliedIndex() {
    return appliedIndex;
  }

  /** Does nothing unless this replica leads, and its old voters are committed and current. */
  void startVoterChange(Voters change) {
    Voters expected = new Voters(change.oldIds(), change.oldIds());
    if (role == Role.LEADER
        && disk.getVoters().equals(expected)
        && disk.getVotersAt(committedIndex).equals(expected)) {
      for (int voter : change.newIds()) {
        if (!change.oldIds().contains(voter)) {
          matchIndexes[voter] = 0;
        }
      }
      appendAsLeader(null, change);
    }
  }

  /** Passes no entry to the shard for {@code durationMillis}, as during a download. */
  void actAsWitness(int durationMillis) {
    stepDown();
    isWitness = true;
    process.thread.schedule(
        durationMillis,
        () -> {
          if (isWitness && role == Role.LEADER) {
            stepDown();
          }
          isWitness = false;
          applyEntries();
        });
  }

  void transferLeadership(int successor) {
    sendMessage(successor, ModelRaft::startElection);
    stepDown();
  }

  void stepDown() {
    role = Role.FOLLOWER;
    process.shard.stopLeading();
  }

  private List<Integer> listPeers() {
    return disk.getVoters().listIds().stream()
        .filter(peer -> peer != id)
        .sorted(Comparator.comparing(peer -> peer < id))
        .toList();
  }

  private void handleTimer() {
    if (role == Role.LEADER) {
      listPeers().forEach(this::sendEntries);
    } else if (scheduler.getMillis() >= electionDeadlineMillis) {
      startElection();
    }
  }

  /** Runs {@code handler} on the peer, unless the peer is in a later term. */
  private void sendMessage(int peer, Consumer<ModelRaft> handler) {
    long term = disk.term;
    process.sendMessage(
        peer,
        receiver -> {
          ModelRaft raft = receiver.getRaft();
          if (raft != null && term < raft.disk.term) {
            raft.sendMessage(id, sender -> {});
          } else if (raft != null) {
            raft.adoptTerm(term);
            handler.accept(raft);
          }
        });
  }

  private void adoptTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.vote = Disk.NO_VOTE;
      stepDown();
    }
  }

  private void handleVoteRequest(int candidate, LogPosition position) {
    if (disk.vote == Disk.NO_VOTE && !position.isBefore(disk.getLastPosition())) {
      disk.vote = candidate;
      resetElectionTimeout();
      sendMessage(candidate, raft -> raft.handleVote(id));
    }
  }

  private void handleVote(int voter) {
    grantedVotes.add(voter);
    if (role == Role.CANDIDATE && disk.getVoters().hasQuorum(grantedVotes::contains)) {
      role = Role.LEADER;
      committedLog.recordElection(disk.term);
      Arrays.fill(matchIndexes, 0);
      Arrays.fill(nextIndexes, disk.log.size() + 1);
      appendAsLeader(null, disk.getVoters());
    }
  }

  private void appendAsLeader(@Nullable LogEntry payload, Voters voters) {
    disk.log.add(new RaftEntry(disk.term, payload, voters));
    int index = disk.log.size();
    syncLog(() -> handleAcknowledgement(id, index));
    listPeers().forEach(this::sendEntries);
  }

  private void sendEntries(int peer) {
    int previousIndex = nextIndexes[peer] - 1;
    long previousTerm = disk.getTermAt(previousIndex);
    int commitIndex = committedIndex;
    List<RaftEntry> entries =
        List.copyOf(
            disk.log.subList(
                previousIndex, Math.min(disk.log.size(), previousIndex + MAX_ENTRIES_PER_MESSAGE)));
    sendMessage(
        peer,
        follower -> follower.handleEntries(id, previousIndex, previousTerm, entries, commitIndex));
  }

  private void handleEntries(
      int leader, int previousIndex, long previousTerm, List<RaftEntry> entries, int commitIndex) {
    stepDown();
    resetElectionTimeout();
    if (previousIndex > disk.log.size() || disk.getTermAt(previousIndex) != previousTerm) {
      int nextIndex = committedIndex + 1;
      sendMessage(leader, raft -> raft.nextIndexes[id] = Math.min(nextIndex, raft.nextIndexes[id]));
      return;
    }
    if (!entries.isEmpty()) {
      lastForeignEntryNanos = process.getNanos();
    }
    disk.mergeEntries(previousIndex, entries);
    int matchIndex = previousIndex + entries.size();
    syncLog(
        () -> {
          sendMessage(leader, raft -> raft.handleAcknowledgement(id, matchIndex));
          commitEntries(Math.min(commitIndex, matchIndex));
        });
  }

  private void syncLog(Runnable onSynced) {
    long term = disk.term;
    process.thread.schedule(
        scheduler.drawInt(1, scheduler.drawBoolean(0.05) ? 200 : 5),
        () -> {
          disk.syncLog();
          if (term == disk.term) {
            onSynced.run();
          }
        });
  }

  private void handleAcknowledgement(int voter, int matchIndex) {
    if (role != Role.LEADER) {
      return;
    }
    matchIndexes[voter] = Math.max(matchIndexes[voter], matchIndex);
    nextIndexes[voter] = Math.max(nextIndexes[voter], matchIndex + 1);
    Voters voters = disk.getVoters();
    int quorumIndex =
        Arrays.stream(matchIndexes)
            .filter(index -> voters.hasQuorum(peer -> matchIndexes[peer] >= index))
            .max()
            .orElse(0);
    if (disk.getTermAt(quorumIndex) == disk.term) {
      commitEntries(quorumIndex);
      if (voters.isJoint() && voters.equals(disk.getVotersAt(committedIndex))) {
        appendAsLeader(null, voters.finishReplacement());
      } else if (!disk.getVotersAt(committedIndex).listIds().contains(id)
          && !voters.listIds().contains(id)) {
        scheduleStepDown();
      } else if (isWitness && voter != id && matchIndex == disk.log.size()) {
        transferLeadership(voter);
      }
    }
  }

  /** In the library, a removed leader steps down on its apply thread, which can lag. */
  private void scheduleStepDown() {
    if (lastRemovalTerm < disk.term) {
      lastRemovalTerm = disk.term;
      process.thread.schedule(
          scheduler.drawInt(0, scheduler.drawBoolean(0.5) ? 6_000 : 10), this::stepDown);
    }
  }

  private void commitEntries(int commitIndex) {
    while (committedIndex < commitIndex) {
      RaftEntry entry = disk.log.get(committedIndex++);
      committedLog.recordCommit(committedIndex, entry);
      applyEntries();
      if (!isWitness
          && role == Role.LEADER
          && entry.voters().newIds().contains(id)
          && entry.term() == disk.term
          && disk.getTermAt(committedIndex - 1) != disk.term) {
        // An arbitrary failure detector, because a wrong one may cost only time.
        LongPredicate hasLiveLeader = term -> term % 2 == 0;
        process.shard.startLeading(
            this,
            new Election(
                disk.term, lastForeignEntryNanos, /* areAllVotersAlive= */ false, hasLiveLeader));
      }
    }
  }

  private void applyEntries() {
    while (!isWitness && appliedIndex < committedIndex) {
      RaftEntry entry = disk.log.get(appliedIndex++);
      if (entry.payload() != null) {
        process.shard.applyEntry(appliedIndex, entry.term(), entry.payload());
      }
    }
  }

  private void resetElectionTimeout() {
    electionDeadlineMillis = scheduler.getMillis() + scheduler.drawInt(400, 1_000);
  }
}
