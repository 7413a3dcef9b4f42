package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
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

/**
 * Checks the safety of one shard. It sees outputs and disks, but no state of the core, and compares
 * entries instead of lineages.
 *
 * <p>After a {@link Loss}, several logs may continue, so the shard is <em>recovering</em> and most
 * checks pause. The first new command that is applied decides which log is the committed one.
 */
final class ShardChecker {
  /** {@code term} is at least the term in which the entry was committed. */
  private record Commit(AppliedEntries prefix, long term) {
    Entry entry() {
      return prefix.getLastEntry();
    }

    @Override
    public String toString() {
      return entry() + " of term=" + term;
    }
  }

  /**
   * What a recovery must do after several disks were replaced.
   *
   * @param survivingEntries the next log must start with them
   * @param isReported a lost command must be reported to the next leader
   * @param needsAcceptance no command may be committed before the operator accepts the loss
   */
  record Loss(AppliedEntries survivingEntries, boolean isReported, boolean needsAcceptance) {}

  private final SimulatedCluster cluster;
  private final int shard;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, String> leaderNameByTerm = new HashMap<>();

  /** The position before the first entry of each term. */
  private final Map<Long, LogPosition> predecessorByTerm = new HashMap<>();

  private final Map<Entry, Entry> predecessorByEntry = new HashMap<>();
  private final Set<List<String>> announcedVoters = new HashSet<>();
  private Configuration committedVoters;
  private @Nullable Entry lastChange;
  private int electionCount;
  private @Nullable Loss openLoss;
  private boolean isLossAccepted;
  private long lossMillis = -1;
  private long recoveryMillis = -1;

  /** The index of the first command after the last loss, or 0 before any loss. */
  private long recoveryIndex;

  private final Map<Long, LossTerms> reportedLossByTerm = new HashMap<>();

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

  /** Returns null before the first configuration is committed. */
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
    return electionCount;
  }

  Entry getCommittedEntry(long index) {
    return commits.get((int) index - 1).entry();
  }

  AppliedEntries getCommittedEntries() {
    return commits.isEmpty() ? AppliedEntries.EMPTY : commits.getLast().prefix();
  }

  boolean isCommitted(AppliedEntries entries) {
    long index = entries.getIndex();
    return index == 0
        || (index <= commits.size()
            && commits.get((int) index - 1).prefix().digest == entries.digest);
  }

  boolean isRecovering() {
    return openLoss != null;
  }

  /** Returns whether the committed log has been the same since {@code startMillis}. */
  boolean isStableSince(long startMillis) {
    return !isRecovering() && startMillis > recoveryMillis;
  }

  boolean hasHadLoss() {
    return lossMillis >= 0;
  }

  /** Returns whether the log of {@code image} is from before the last loss, and so may be lost. */
  boolean predatesLoss(ShardImage image) {
    if (isRecovering() || recoveryIndex == 0) {
      return isRecovering();
    }
    long snapshotIndex = image.snapshot.position().index();
    return snapshotIndex >= recoveryIndex
        ? snapshotIndex > commits.size()
            || !commits.get((int) snapshotIndex - 1).prefix().descriptor.equals(image.snapshot)
        : !getCommittedEntry(recoveryIndex).equals(image.findEntry(recoveryIndex));
  }

  /**
   * Returns the committed entries of {@code image} that no other log can supersede. A later term
   * can supersede an entry that was not committed in its own term.
   */
  AppliedEntries findSurvivingEntries(ShardImage image) {
    for (Commit commit : commits.reversed()) {
      Entry entry = commit.entry();
      if (entry.index() <= Math.max(image.getStoreIndex(), image.snapshot.position().index())
          || (commit.term() == entry.term() && image.coversEntry(entry))) {
        return commit.prefix();
      }
    }
    return AppliedEntries.EMPTY;
  }

  void recordLoss(Loss loss) {
    openLoss = loss;
    isLossAccepted = false;
    lossMillis = cluster.scheduler.getNowMillis();
    leaderNameByTerm.clear();
    reportedLossByTerm.clear();
  }

  void recordAcceptance() {
    isLossAccepted = true;
  }

  /** Checks an entry that {@code image} holds, and that its replica reports as committed. */
  void recordCommit(ShardImage image, Entry entry) {
    if (isRecovering() || (predatesLoss(image) && !isProposedAfterLoss(entry))) {
      return;
    }
    if (entry.index() == commits.size() + 1) {
      addCommit(getCommittedEntries().withEntry(entry), image.hardState.term());
      cluster.commitObserver.accept(entry, shard);
    } else if (entry.index() > commits.size() || !entry.equals(getCommittedEntry(entry.index()))) {
      throw createViolation("StateMachineSafety", "%s differs from the committed log", entry);
    }
  }

  /** No command may be applied to a store that includes a lost one, or lacks a committed one. */
  void checkAppliedEntries(SimulatedServer server, AppliedEntries entries) {
    Entry entry = entries.getLastEntry();
    if (!isProposedAfterLoss(entry)) {
      return;
    }
    if (openLoss == null) {
      checkState(server, entries);
    } else if (entry.term() == server.getStatus(shard).term()) {
      // In a later term, it may be a surviving leader's proposal that precedes the branch.
      endRecovery(openLoss, server, entries);
    }
  }

  /** Checks a store that applies new commands or serves reads. */
  void checkState(SimulatedServer server, AppliedEntries entries) {
    if (!isCommitted(entries)) {
      throw createViolation(
          "CommittedState", "%s uses a store at %s", server.name, entries.descriptor);
    }
  }

  /** Only what a loss has given up may be set aside. */
  void checkDivergence(SimulatedServer server, ShardImage image, boolean isOnlyStore) {
    if (!predatesLoss(image) && (!isOnlyStore || isCommitted(image.storedEntries))) {
      throw createViolation("RetainedCopy", "%s gives up a current copy", server.name);
    }
  }

  private boolean isProposedAfterLoss(Entry entry) {
    return entry.payload() instanceof Command command
        ? command.proposedAtMillis > lossMillis
        : !hasHadLoss();
  }

  private void addCommit(AppliedEntries prefix, long term) {
    commits.add(new Commit(prefix, term));
    Entry entry = prefix.getLastEntry();
    if (entry.payload() instanceof Configuration voters && !voters.equals(committedVoters)) {
      committedVoters = voters;
      lastChange = entry;
      announcedVoters.add(voters.nextVoterNames());
    }
  }

  private void endRecovery(Loss loss, SimulatedServer leader, AppliedEntries entries) {
    cluster.trace(leader, "ends the recovery of shard " + shard + " at " + entries.descriptor);
    if (loss.needsAcceptance() && !isLossAccepted) {
      throw createViolation("AcceptedLoss", "%s continues without the operator", leader.name);
    }
    AppliedEntries survivors = loss.survivingEntries();
    if (entries.getPrefix(survivors.getIndex()).digest != survivors.digest) {
      throw createViolation(
          "SurvivingEntries", "%s continues without %s", leader.name, survivors.descriptor);
    }
    AppliedEntries lastOldCommand = findLastCommand(getCommittedEntries());
    long lastTerm = findLastCommand(entries).descriptor.position().term();
    LossTerms reported =
        reportedLossByTerm.getOrDefault(entries.getLastEntry().term(), LossTerms.NONE);
    boolean isCommandLost =
        entries.getPrefix(lastOldCommand.getIndex()).digest != lastOldCommand.digest;
    long reportedTerm =
        loss.needsAcceptance()
            ? reported.acceptedTerm()
            : Math.max(reported.acceptedTerm(), reported.possibleTerm());
    if (loss.isReported() && isCommandLost && reportedTerm < lastTerm) {
      throw createViolation(
          "ReportedLoss", "%s got %s after a command of term=%d", leader.name, reported, lastTerm);
    }
    openLoss = null;
    recoveryMillis = cluster.scheduler.getNowMillis();
    recoveryIndex = entries.getIndex();
    commits.clear();
    long latestTerm = leaderNameByTerm.keySet().stream().reduce(0L, Math::max);
    findLongestExtension(entries)
        .listPrefixes()
        .forEach(
            prefix ->
                addCommit(
                    prefix,
                    prefix.getIndex() <= entries.getIndex()
                        ? entries.getLastEntry().term()
                        : latestTerm));
  }

  /** A leader that was paused can end the recovery after its successor has applied more. */
  private AppliedEntries findLongestExtension(AppliedEntries entries) {
    AppliedEntries longest = entries;
    for (SimulatedServer server : cluster.servers) {
      SimulatedReplica replica = server.replicas[shard];
      if (replica != null
          && replica.appliedEntries.getIndex() > longest.getIndex()
          && replica.appliedEntries.getPrefix(entries.getIndex()).digest == entries.digest) {
        longest = replica.appliedEntries;
      }
    }
    return longest;
  }

  /** Returns the prefix that ends with the last command from before the loss. */
  private AppliedEntries findLastCommand(AppliedEntries entries) {
    AppliedEntries prefix = entries;
    while (prefix.getIndex() > 0
        && (prefix.getLastEntry().payload() instanceof Configuration
            || isProposedAfterLoss(prefix.getLastEntry()))) {
      prefix = prefix.getPrefix(prefix.getIndex() - 1);
    }
    return prefix;
  }

  void checkElection(SimulatedServer leader, long term) {
    electionCount++;
    String otherName = leaderNameByTerm.put(term, leader.name);
    if (otherName != null) {
      throw createViolation(
          "ElectionSafety", "%s and %s won term=%d", otherName, leader.name, term);
    }
    ShardImage image = leader.disk.images[shard];
    predecessorByTerm.put(term, image.getLastPosition());
    for (Commit commit : commits.reversed()) {
      if (commit.term() < term) {
        if (!isRecovering() && (predatesLoss(image) || !image.coversEntry(commit.entry()))) {
          throw createViolation("LeaderCompleteness", "%s won without %s", leader.name, commit);
        }
        break;
      }
    }
    if (image.hardState.term() == term && !leader.name.equals(image.hardState.votedFor())) {
      throw createViolation("DurablePromise", "%s won with %s", leader.name, image.hardState);
    }
  }

  void checkLeadership(SimulatedServer leader, Event.Elected election) {
    ShardImage image = leader.disk.images[shard];
    reportedLossByTerm.put(election.term(), election.lossTerms());
    if (!hasHadLoss() && election.lossTerms().acceptedTerm() > 0) {
      throw createViolation("ReportedLoss", "%s reports a loss that nobody accepted", election);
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
    if (write instanceof Write.SaveSnapshot save
        && save.discardsEntries()
        && !predatesLoss(image)) {
      Entry lastEntry = image.findEntry(save.snapshot().position().index());
      if (lastEntry != null
          && lastEntry.getPosition().equals(save.snapshot().position())
          && image.findEntry(lastEntry.index() + 1) != null) {
        throw createViolation("RetainedSuffix", "%s discards entries without a conflict", save);
      }
    } else if (write instanceof Write.AppendEntries append) {
      checkPredecessor(image, append.entries().getFirst());
      // Its holder can campaign, so a rejoining replica must be able to learn of the new voters.
      for (Entry entry : append.entries()) {
        if (entry.payload() instanceof Configuration voters
            && voters.isJoint()
            && !isRecovering()
            && !announcedVoters.contains(voters.voterNames())) {
          throw createViolation("AnnouncedVoters", "No committed entry announces %s", entry);
        }
      }
    }
  }

  /** Without a loss, the check of terms ensures this, and the other checks cover that. */
  private void checkPredecessor(ShardImage image, Entry entry) {
    Entry predecessor = hasHadLoss() ? image.findEntry(entry.index() - 1) : null;
    if (predecessor != null
        && !predecessor.equals(predecessorByEntry.computeIfAbsent(entry, _ -> predecessor))) {
      throw createViolation("LogMatching", "%s follows %s in one log only", entry, predecessor);
    }
  }

  void checkRead(SimulatedServer reader, long minIndex, long readIndex) {
    if (readIndex < minIndex) {
      throw createViolation(
          "LinearizableRead", "%s read at index=%s, expected %s", reader.name, readIndex, minIndex);
    }
  }

  /** A replica that has not heard of a recovery can copy a lost disk, and is then set aside too. */
  void checkSnapshot(ShardImage image, Snapshot snapshot) {
    boolean isLostCopy =
        predatesLoss(image)
            && !snapshot.configuration().lineage().equals(committedVoters.lineage());
    if (!isRecovering() && !isLostCopy) {
      checkCommittedVoters("CommittedSnapshot", snapshot.position(), snapshot.configuration());
    }
  }

  /** A reported change must be committed, and so must no later one. */
  void checkAssignment(Assignment assignment) {
    var configuration =
        new Configuration(assignment.voterNames()).withLineage(assignment.lineage());
    checkCommittedVoters("CurrentAssignment", assignment.position(), configuration);
    checkCommittedVoters(
        "CurrentAssignment",
        commits.getLast().entry().getPosition(),
        configuration.withLineage(committedVoters.lineage()));
  }

  /**
   * No replica that lacks a committed entry may be able to win an election after a crash of all
   * processes. This finds a lost entry without waiting for the faults that would expose it.
   */
  void checkElectableLogs() {
    if (commits.isEmpty() || isRecovering()) {
      return;
    }
    Entry lastCommitted = commits.getLast().entry();
    for (SimulatedServer candidate : cluster.servers) {
      ShardImage image = candidate.disk.images[shard];
      if (image == null
          || !image.hasMarker
          || image.coversEntry(lastCommitted)
          || predatesLoss(image)) {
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
    if (voter == null || !voter.hasMarker || predatesLoss(voter)) {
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
