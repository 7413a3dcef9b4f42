package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the safety of one shard. It sees outputs and disks, but no state of the core. */
final class ShardChecker {
  /** {@code term} is at least the term in which the entry was committed. */
  private record Commit(Entry entry, long term) {}

  private final SimulatedCluster cluster;
  private final int shard;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, String> leaderNameByTerm = new HashMap<>();

  /** The position before the first entry of each term. */
  private final Map<Long, LogPosition> predecessorByTerm = new HashMap<>();

  private final Set<List<String>> announcedVoters = new HashSet<>();
  private Configuration committedVoters;
  private @Nullable Entry lastChange;
  private boolean hasAcceptedLoss;

  ShardChecker(SimulatedCluster cluster, int shard) {
    committedVoters = new Configuration(cluster.initialRecords[shard].assignment().voterNames());
    this.cluster = cluster;
    this.shard = shard;
  }

  long getCommitIndex() {
    return commits.size();
  }

  Configuration getCommittedVoters() {
    return committedVoters;
  }

  Configuration getCommittedVotersAt(long index) {
    for (long i = index; i > 0; i--) {
      if (getCommittedEntry(i).payload() instanceof Configuration voters) {
        return voters;
      }
    }
    return Configuration.UNKNOWN;
  }

  /** Returns null before the first change of voters is committed. */
  @Nullable Entry getLastChange() {
    return lastChange;
  }

  /** Returns whether the log that ends at {@code lastPosition} holds {@code position}. */
  boolean isPrefix(LogPosition position, LogPosition lastPosition) {
    LogPosition termEnd = lastPosition;
    while (termEnd.term() > position.term()) {
      termEnd = requireNonNull(predecessorByTerm.get(termEnd.term()));
    }
    return termEnd.term() == position.term() && termEnd.index() >= position.index();
  }

  boolean holdsCommittedVoters(ShardImage image) {
    return lastChange == null || image.coversEntry(lastChange);
  }

  boolean hasLeader(long term) {
    return leaderNameByTerm.containsKey(term);
  }

  int getElectionCount() {
    return leaderNameByTerm.size();
  }

  Entry getCommittedEntry(long index) {
    return commits.get((int) index - 1).entry();
  }

  /** Returns the index of the last committed entry that {@code image} holds. */
  long getLastHeldIndex(ShardImage image) {
    long index = commits.size();
    while (index > 0 && !image.coversEntry(getCommittedEntry(index))) {
      index--;
    }
    return index;
  }

  /** Forgets the entries after {@code index} and the lost terms, once an operator accepts that. */
  void discardCommits(long index) {
    commits.subList((int) index, commits.size()).clear();
    long lastTerm = getCommittedEntry(index).term();
    leaderNameByTerm.keySet().removeIf(term -> term > lastTerm);
    hasAcceptedLoss = true;
  }

  void recordCommit(Entry entry, long term) {
    if (entry.index() == commits.size() + 1) {
      commits.add(new Commit(entry, term));
      cluster.commitObserver.accept(entry, shard);
      if (entry.payload() instanceof Configuration voters && !voters.equals(committedVoters)) {
        committedVoters = voters;
        lastChange = entry;
        announcedVoters.add(voters.nextVoterNames());
      }
    } else if (entry.index() > commits.size() || !entry.equals(getCommittedEntry(entry.index()))) {
      throw createViolation("StateMachineSafety", "%s differs from the committed log", entry);
    }
  }

  void checkElection(SimulatedServer leader, Event.Elected election) {
    String otherName = leaderNameByTerm.put(election.term(), leader.name);
    if (otherName != null) {
      throw createViolation("ElectionSafety", "%s and %s won %s", otherName, leader.name, election);
    }
    ShardImage image = leader.disk.images[shard];
    predecessorByTerm.put(election.term(), image.getLastPosition());
    for (Commit commit : commits.reversed()) {
      if (commit.term() < election.term()) {
        if (!image.coversEntry(commit.entry())) {
          throw createViolation("LeaderCompleteness", "%s won without %s", leader.name, commit);
        }
        break;
      }
    }
    if (image.hardState.term() == election.term()
        && !leader.name.equals(image.hardState.votedFor())) {
      throw createViolation("DurablePromise", "%s won with %s", leader.name, image.hardState);
    }
    if (hasAcceptedLoss != election.acceptedLossTerm() > 0) {
      throw createViolation(
          "ReportedLoss", "%s, but hasAcceptedLoss=%s", election, hasAcceptedLoss);
    }
    Entry lastEntry = image.findEntry(election.firstIndex() - 1);
    while (lastEntry != null && !(lastEntry.payload() instanceof Command)) {
      lastEntry = image.findEntry(lastEntry.index() - 1);
    }
    if (lastEntry != null
        && lastEntry.payload() instanceof Command command
        && command.proposedAtMillis > election.lastForeignEntryMillis()) {
      throw createViolation("ForeignEntryTime", "%s precedes %s", election, lastEntry);
    }
  }

  /** Checks a write that is about to become durable in {@code image}. */
  void checkWrite(ShardImage image, Write write) {
    if (write instanceof Write.SaveSnapshot save && save.discardsEntries()) {
      Entry lastEntry = image.findEntry(save.snapshot().position().index());
      if (lastEntry != null
          && lastEntry.getPosition().equals(save.snapshot().position())
          && image.findEntry(lastEntry.index() + 1) != null) {
        throw createViolation("RetainedSuffix", "%s discards entries without a conflict", save);
      }
    } else if (write instanceof Write.AppendEntries append) {
      // Its holder can campaign, so a rejoining replica must be able to learn of the new voters.
      for (Entry entry : append.entries()) {
        if (entry.payload() instanceof Configuration voters
            && voters.isJoint()
            && !announcedVoters.contains(voters.voterNames())) {
          throw createViolation("AnnouncedVoters", "No committed entry announces %s", entry);
        }
      }
    }
  }

  void checkRead(SimulatedServer reader, long minIndex, long readIndex) {
    if (readIndex < minIndex) {
      throw createViolation(
          "LinearizableRead", "%s read at index=%s, expected %s", reader.name, readIndex, minIndex);
    }
  }

  void checkSnapshot(Snapshot snapshot) {
    checkCommittedVoters("CommittedSnapshot", snapshot.position(), snapshot.configuration());
  }

  /** A reported change must be committed, and so must no later one. */
  void checkAssignment(Assignment assignment) {
    var configuration = new Configuration(assignment.voterNames());
    checkCommittedVoters("CurrentAssignment", assignment.position(), configuration);
    checkCommittedVoters(
        "CurrentAssignment", commits.getLast().entry().getPosition(), configuration);
  }

  /**
   * No replica that lacks a committed entry may be able to win an election after a crash of all
   * processes. This finds a lost entry without waiting for the faults that would expose it.
   */
  void checkElectableLogs() {
    if (commits.isEmpty()) {
      return;
    }
    Entry lastCommitted = commits.getLast().entry();
    for (SimulatedServer candidate : cluster.servers) {
      ShardImage image = candidate.disk.images[shard];
      if (image == null || !image.hasMarker || image.coversEntry(lastCommitted)) {
        continue;
      }
      Configuration voters = image.getConfiguration();
      if (voters.containsVoter(candidate.name)
          && isQuorum(voters, name -> mayVoteFor(name, image))) {
        throw createViolation(
            "ElectableLogs", "%s can win without %s", candidate.name, lastCommitted);
      }
    }
  }

  /** Like the comparison of logs below, it is written apart from the core's, which it checks. */
  static boolean isQuorum(Configuration voters, Predicate<String> hasAgreed) {
    for (List<String> names : List.of(voters.voterNames(), voters.oldVoterNames())) {
      int balance = 0;
      for (String name : names) {
        balance += hasAgreed.test(name) ? 1 : -1;
      }
      if (!names.isEmpty() && balance <= 0) {
        return false;
      }
    }
    return true;
  }

  private boolean mayVoteFor(String voterName, ShardImage candidate) {
    ShardImage voter = cluster.getServer(voterName).disk.images[shard];
    if (voter == null || !voter.hasMarker) {
      return false;
    }
    LogPosition own = voter.getLastPosition();
    LogPosition other = candidate.getLastPosition();
    return own.term() < other.term()
        || (own.term() == other.term() && own.index() <= other.index());
  }

  private void checkCommittedVoters(
      String invariantName, LogPosition position, Configuration voters) {
    long index = position.index();
    if (index == 0
        || index > commits.size()
        || !getCommittedEntry(index).getPosition().equals(position)) {
      throw createViolation(invariantName, "%s is not committed", position);
    }
    if (!getCommittedVotersAt(index).equals(voters)) {
      throw createViolation(
          invariantName, "%s differs from %s", voters, getCommittedVotersAt(index));
    }
  }

  @FormatMethod
  private InvariantViolation createViolation(
      String invariantName, @FormatString String format, Object... values) {
    return new InvariantViolation(
        invariantName, "shard=" + shard + ": " + String.format(format, values));
  }
}
