package dev.baton.simulation.raft;

import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Lineage;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Records the votes and acknowledgements that one shard's replicas send. Each must be durable, each
 * decision must rest on a quorum of them, and a rejoin must restore those that can still be
 * counted.
 *
 * <p>A violation is usually several unlikely faults away from a lost entry, so these checks find a
 * defect in far fewer seeds than those of {@link ShardChecker}.
 */
final class PromiseChecker {
  private record Vote(String voterName, long campaignId) {}

  private record FollowerTerm(String followerName, long term) {}

  private record Acknowledgement(long index, long sentAtMillis) {}

  /** A vote, whose {@code index} is 0, or an acknowledgement, as long as its recipient runs. */
  private record OpenPromise(
      SimulatedServer recipient, SimulatedReplica process, long term, long index) {}

  private final SimulatedCluster cluster;
  private final int shard;
  private final ShardChecker log;
  private final Map<Vote, Long> lastIndexByVote = new HashMap<>();
  private final Map<String, Long> campaignIdByCandidate = new HashMap<>();
  private final Map<FollowerTerm, Acknowledgement> acknowledgements = new HashMap<>();
  private final OpenPromise[] lastPromises;

  PromiseChecker(SimulatedCluster cluster, int shard, int serverCount) {
    this.cluster = cluster;
    this.shard = shard;
    log = cluster.checkers.get(shard);
    lastPromises = new OpenPromise[serverCount];
  }

  void recordMessage(SimulatedServer sender, SimulatedServer recipient, Message message) {
    ShardImage image = sender.disk.images[shard];
    long term = message.term();
    switch (message.body()) {
      case Message.VoteRequest request ->
          campaignIdByCandidate.put(sender.name, request.campaignId());
      case Message.VoteResponse vote when vote.isGranted() -> {
        // A vote acknowledges the log, which only this term's leader or a loss can have replaced
        // since.
        boolean isLogSaved =
            !image.getLastPosition().isBefore(vote.lastPosition())
                || log.hasLeader(term)
                || log.isRecovering();
        checkDurable(
            sender, message, recipient.name.equals(image.hardState.votedFor()) && isLogSaved);
        if (log.hasHadLoss()
            && campaignIdByCandidate.getOrDefault(recipient.name, 0L) == vote.campaignId()
            && isCampaigning(recipient, term)
            && image.hardState.term() == term) {
          checkVotedLog(image, recipient.disk.images[shard], message, vote.lastPosition());
        }
        lastIndexByVote.merge(
            new Vote(sender.name, vote.campaignId()), vote.lastPosition().index(), Math::max);
        recordPromise(sender, recipient, term, 0);
      }
      case Message.AppendResponse response -> {
        // While the response awaited a sync, a returned disk can have replaced its branch.
        boolean isBranchDiscarded =
            log.isRecovering()
                && !image.getConfiguration().lineage().equals(message.committed().lineage());
        checkDurable(
            sender,
            message,
            response.syncedIndex() <= image.getLastPosition().index() || isBranchDiscarded);
        acknowledgements.merge(
            new FollowerTerm(sender.name, term),
            new Acknowledgement(response.syncedIndex(), cluster.scheduler.getNowMillis()),
            (earlier, later) ->
                new Acknowledgement(
                    Math.max(earlier.index(), later.index()), later.sentAtMillis()));
        recordPromise(sender, recipient, term, response.syncedIndex());
      }
      case Message.Append append ->
          checkDurable(sender, message, append.commitIndex() <= image.getLastPosition().index());
      case Message.Suspicion suspicion ->
          checkKnownBranch(sender, message, suspicion.lastPosition());
      default -> {}
    }
  }

  /** Otherwise a returned disk could replace the branch, and with it an acknowledged command. */
  private void checkKnownBranch(SimulatedServer sender, Message message, LogPosition lastPosition) {
    Entry lastEntry = sender.disk.images[shard].findEntry(lastPosition.index());
    List<Lineage.Branch> branches = message.committed().lineage().branches();
    if (lastEntry != null
        && lastEntry.payload() instanceof Command
        && !sender.disk.hasUnsyncedWrites(shard)
        && lastEntry.getPosition().equals(lastPosition)
        && !branches.isEmpty()
        && message.committed().position().index() < branches.getLast().firstIndex()) {
      throw new InvariantViolation(
          "KnownBranch", sender.name + " holds a command, and sent " + message);
    }
  }

  /** Terms are used again after a loss. */
  void discardPromises() {
    acknowledgements.clear();
    Arrays.fill(lastPromises, null);
  }

  void checkElection(SimulatedServer leader) {
    long campaignId = campaignIdByCandidate.getOrDefault(leader.name, 0L);
    checkQuorum(
        "ElectionQuorum",
        leader,
        leader.disk.images[shard].getConfiguration(),
        name -> lastIndexByVote.containsKey(new Vote(name, campaignId)));
    long commitIndex = leader.getStatus(shard).commitIndex();
    if (commitIndex > log.getCommitIndex() && !log.isRecovering()) {
      checkQuorum(
          "CommitQuorum",
          leader,
          leader.disk.images[shard].getConfiguration(),
          name -> lastIndexByVote.getOrDefault(new Vote(name, campaignId), 0L) >= commitIndex);
    }
  }

  /** Checks a leader's commit of an entry in its own term. */
  void checkCommit(SimulatedServer leader, Entry entry) {
    Configuration voters = leader.disk.images[shard].getConfiguration();
    // An unsynced configuration may have been in effect instead, unless this one is uncommitted.
    boolean isCommitted =
        voters.equals(log.getCommittedVoters())
            || voters.equals(log.getCommittedVotersAt(entry.index() - 1));
    if (!isCommitted || voters.equals(leader.getStatus(shard).configuration())) {
      checkQuorum(
          "CommitQuorum",
          leader,
          voters,
          name -> getAcknowledgement(name, entry.term()).index() >= entry.index());
    }
  }

  /** Checks a leader's own read, during which {@code voters} were in effect. */
  void checkRead(SimulatedServer leader, long term, Configuration voters, long startMillis) {
    checkQuorum(
        "ReadQuorum",
        leader,
        voters,
        name -> getAcknowledgement(name, term).sentAtMillis() >= startMillis);
  }

  /** Checks a replica whose marker has just been set. */
  void checkJoin(SimulatedServer server, ShardImage image) {
    OpenPromise promise = lastPromises[server.id];
    if (promise == null
        || !promise.process().equals(promise.recipient().replicas[shard])
        || !isMember(server)
        || !log.holdsCommittedVoters(promise.recipient().disk.images[shard])
        || image.hardState.term() > promise.term()) {
      return;
    }
    if (image.hardState.term() < promise.term()
        || (promise.index() == 0 && image.hardState.votedFor() == null)
        || (log.getCommittedVoters().containsVoter(server.name)
            && image.getLastPosition().index() < promise.index())) {
      throw new InvariantViolation(
          "RestoredPromise",
          "shard=%d: %s joined with %s at %s, after its promise of term=%d and index=%d to %s"
              .formatted(
                  shard,
                  server.name,
                  image.hardState,
                  image.getLastPosition(),
                  promise.term(),
                  promise.index(),
                  promise.recipient().name));
    }
  }

  private boolean isCampaigning(SimulatedServer candidate, long term) {
    return candidate.replicas[shard] != null
        && candidate.replicas[shard].claimedTerm == term
        && candidate.getStatus(shard).term() == term
        && !log.hasLeader(term)
        && !candidate.disk.hasUnsyncedWrites(shard);
  }

  /** A candidate takes a position in a vote for its own entry, if the terms are equal. */
  private static void checkVotedLog(
      ShardImage voter, ShardImage candidate, Message vote, LogPosition position) {
    Entry entry = voter.findEntry(position.index());
    Entry other = candidate.findEntry(position.index());
    if (entry != null
        && other != null
        && entry.term() == position.term()
        && other.term() == position.term()
        && !entry.equals(other)) {
      throw new InvariantViolation(
          "LogMatching", "%s acknowledges %s as %s".formatted(vote, entry, other));
    }
    if (candidate.getLastPosition().index() >= vote.committed().position().index()
        && candidate.getConfiguration().lineage().excludes(vote.committed())) {
      throw new InvariantViolation("VotedLineage", vote + " is for a log that conflicts with it");
    }
  }

  private void recordPromise(
      SimulatedServer sender, SimulatedServer recipient, long term, long index) {
    SimulatedReplica process = recipient.replicas[shard];
    // The recipient may have forgotten the term, or the sender may be a learner.
    boolean canBeCounted =
        process != null && process.claimedTerm == term && !log.isRecovering() && isMember(sender);
    lastPromises[sender.id] =
        canBeCounted ? new OpenPromise(recipient, process, term, index) : null;
  }

  /** An announced voter counts for any replica that holds the joint entry, committed or not. */
  private boolean isMember(SimulatedServer server) {
    Configuration voters = log.getCommittedVoters();
    return voters.containsVoter(server.name) || voters.nextVoterNames().contains(server.name);
  }

  private Acknowledgement getAcknowledgement(String followerName, long term) {
    return acknowledgements.getOrDefault(
        new FollowerTerm(followerName, term), new Acknowledgement(0, -1));
  }

  private void checkDurable(SimulatedServer sender, Message message, boolean isOnDisk) {
    if (!sender.disk.images[shard].hasMarker) {
      throw new InvariantViolation("JoinBeforePromise", sender.name + " sent " + message);
    }
    long savedTerm = sender.disk.images[shard].hardState.term();
    // A later term supersedes the promise.
    if (savedTerm < message.term() || (savedTerm == message.term() && !isOnDisk)) {
      throw new InvariantViolation("DurablePromise", sender.name + " sent " + message);
    }
  }

  private void checkQuorum(
      String invariantName,
      SimulatedServer leader,
      Configuration voters,
      Predicate<String> hasAgreed) {
    if (!ShardChecker.isQuorum(voters, hasAgreed.or(leader.name::equals))) {
      throw new InvariantViolation(
          invariantName, "shard=%d: %s lacks a quorum of %s".formatted(shard, leader.name, voters));
    }
  }
}
