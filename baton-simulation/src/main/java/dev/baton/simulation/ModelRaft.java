package dev.baton.simulation;

import dev.baton.core.port.ReplicatedLog;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.protocol.LogEntry;
import dev.baton.simulation.Disk.RaftEntry;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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

  private final int[] nextIndexes = new int[Network.REGION_COUNT];
  private final int[] matchIndexes = new int[Network.REGION_COUNT];
  private final ServerProcess process;
  private final Scheduler scheduler;
  private final CommittedLog committedLog;
  private final Disk disk;
  private final int region;
  private Role role = Role.FOLLOWER;
  private int appliedIndex;
  private long electionDeadlineMillis;
  private long lastForeignEntryNanos;

  ModelRaft(Cluster cluster, ServerProcess process, Disk disk) {
    this.process = process;
    this.scheduler = cluster.scheduler;
    this.committedLog = cluster.committedLog;
    this.disk = disk;
    region = process.region;
    appliedIndex = (int) disk.flushedState.getAppliedIndex();
    lastForeignEntryNanos = process.getNanos();
    resetElectionTimeout();
    process.thread.repeat(HEARTBEAT_INTERVAL_MILLIS, this::handleTimer);
  }

  @Override
  public void propose(long term, LogEntry entry) {
    if (role == Role.LEADER && term == disk.term) {
      appendAsLeader(entry);
    }
  }

  void startElection() {
    adoptTerm(disk.term + 1);
    role = Role.CANDIDATE;
    disk.vote = region;
    resetElectionTimeout();
    LogPosition position = disk.getLastPosition();
    for (int peer : Network.getPeers(region)) {
      sendMessage(peer, voter -> voter.handleVoteRequest(region, position));
    }
  }

  void transferLeadership(int successor) {
    sendMessage(successor, ModelRaft::startElection);
    stepDown();
  }

  void stepDown() {
    role = Role.FOLLOWER;
    process.shard.stopLeading();
  }

  private void handleTimer() {
    if (role == Role.LEADER) {
      Network.getPeers(region).forEach(this::sendEntries);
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
            raft.sendMessage(region, sender -> {});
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
      sendMessage(candidate, ModelRaft::handleVote);
    }
  }

  private void handleVote() {
    if (role == Role.CANDIDATE) {
      role = Role.LEADER;
      committedLog.recordElection(disk.term);
      Arrays.fill(matchIndexes, 0);
      Arrays.fill(nextIndexes, disk.log.size() + 1);
      appendAsLeader(null);
    }
  }

  private void appendAsLeader(@Nullable LogEntry payload) {
    disk.log.add(new RaftEntry(disk.term, payload));
    int index = disk.log.size();
    syncLog(() -> handleAcknowledgement(region, index));
    Network.getPeers(region).forEach(this::sendEntries);
  }

  private void sendEntries(int peer) {
    int previousIndex = nextIndexes[peer] - 1;
    long previousTerm = disk.getTermAt(previousIndex);
    int commitIndex = appliedIndex;
    List<RaftEntry> entries =
        List.copyOf(
            disk.log.subList(
                previousIndex, Math.min(disk.log.size(), previousIndex + MAX_ENTRIES_PER_MESSAGE)));
    sendMessage(
        peer,
        follower ->
            follower.handleEntries(region, previousIndex, previousTerm, entries, commitIndex));
  }

  private void handleEntries(
      int leader, int previousIndex, long previousTerm, List<RaftEntry> entries, int commitIndex) {
    stepDown();
    resetElectionTimeout();
    if (previousIndex > disk.log.size() || disk.getTermAt(previousIndex) != previousTerm) {
      int nextIndex = appliedIndex + 1;
      sendMessage(
          leader, raft -> raft.nextIndexes[region] = Math.min(nextIndex, raft.nextIndexes[region]));
      return;
    }
    if (!entries.isEmpty()) {
      lastForeignEntryNanos = process.getNanos();
    }
    disk.mergeEntries(previousIndex, entries);
    int matchIndex = previousIndex + entries.size();
    syncLog(
        () -> {
          sendMessage(leader, raft -> raft.handleAcknowledgement(region, matchIndex));
          applyEntries(Math.min(commitIndex, matchIndex));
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
    int[] sortedIndexes = matchIndexes.clone();
    Arrays.sort(sortedIndexes);
    int quorumIndex = sortedIndexes[Network.REGION_COUNT / 2];
    if (disk.getTermAt(quorumIndex) == disk.term) {
      applyEntries(quorumIndex);
    }
  }

  private void applyEntries(int commitIndex) {
    while (appliedIndex < commitIndex) {
      RaftEntry entry = disk.log.get(appliedIndex++);
      committedLog.recordCommit(appliedIndex, entry);
      if (entry.payload() != null) {
        process.shard.applyEntry(appliedIndex, entry.term(), entry.payload());
      } else if (role == Role.LEADER && entry.term() == disk.term) {
        process.shard.startLeading(this, disk.term, lastForeignEntryNanos);
      }
    }
  }

  private void resetElectionTimeout() {
    electionDeadlineMillis = scheduler.getMillis() + scheduler.drawInt(400, 1_000);
  }
}
