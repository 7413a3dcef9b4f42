package dev.baton.raft;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Stores the leader's entries and casts votes. A learner is a follower that is no voter. */
final class Follower implements Role {
  final PreVote preVote;

  private final ReplicaState state;
  private final ReplicaLog log;
  private final Stopwatch sinceProbeRequest;
  private @Nullable String leaderName;
  private Lineage leaderLineage = Lineage.EMPTY;

  /** Invariant: the log equals that of this term's leader up to this index. It may be unsynced. */
  private long matchIndex;

  private long leaderCommitIndex;
  private long acknowledgedIndex;
  private long readRound;
  private boolean isResponseDue;

  Follower(ReplicaState state) {
    this.state = state;
    this.log = state.log;
    preVote = new PreVote(state);
    sinceProbeRequest = Stopwatch.createStarted(state.server);
  }

  @Override
  public @Nullable String getLeaderName() {
    return leaderName != null && getClaimHealth(leaderName) != Peer.Health.FAILED
        ? leaderName
        : null;
  }

  /** After a loss a term is used again, and its former leader's indexes and rounds are void. */
  boolean hasOtherLeader(String name, Lineage lineage) {
    return leaderName != null && !(leaderName.equals(name) && leaderLineage.equals(lineage));
  }

  /** Handles a message of the current term. */
  void handleMessage(String senderName, Message message) {
    Lineage lineage = message.committed().lineage();
    switch (message.body()) {
      case Message.Append append -> {
        recordLeader(senderName, lineage);
        handleAppend(senderName, append);
      }
      case Message.InstallSnapshot(Snapshot snapshot) -> {
        recordLeader(senderName, lineage);
        state.installSnapshot(snapshot);
        matchIndex = Math.max(matchIndex, snapshot.position().index());
        isResponseDue = true;
      }
      case Message.VoteRequest request -> handleVoteRequest(senderName, request, lineage);
      // A forwarded branch could return to a replica as often as a conflicting commit discards it.
      case Message.ForwardedEntries forwarded when lineage.equals(log.getLineage()) ->
          preVote.storeForwardedEntries(forwarded);
      case Message.TimeoutNow(long lastIndex) when matchIndex >= lastIndex -> startElection();
      default -> {} // A late response to an earlier role.
    }
  }

  void startElection() {
    if (state.isVoter()) {
      state.role = new Candidate(state);
    }
  }

  @Override
  public boolean poll() {
    String currentLeaderName = leaderName;
    if (currentLeaderName != null) {
      sendResponseIfDue(currentLeaderName);
      state.reads.sendRequestIfDue(
          state.getTerm(),
          readId -> state.sendMessage(currentLeaderName, new Message.ReadRequest(readId)));
    }
    Peer.Health leaderHealth = getLeaderHealth();
    boolean isProbeAwaited = currentLeaderName == null && leaderHealth == Peer.Health.ALIVE;
    if (isProbeAwaited) {
      requestProbeIfDue();
    }
    return preVote.poll(leaderHealth) || isProbeAwaited || state.reads.hasUnconfirmedReads();
  }

  /**
   * After a restart, the chosen candidate may be the leader of an idle shard, which sends nothing.
   */
  private void requestProbeIfDue() {
    if (sinceProbeRequest.hasReached(state.options.retryIntervalMillis())) {
      sinceProbeRequest.restart();
      state.sendMessage(requireNonNull(state.getHardState().votedFor()), state.createSuspicion());
    }
  }

  private void recordLeader(String name, Lineage lineage) {
    leaderName = name;
    leaderLineage = lineage;
  }

  private void handleAppend(String senderName, Message.Append append) {
    isResponseDue |= append.readRound() > readRound;
    readRound = Math.max(readRound, append.readRound());
    if (!log.coversPosition(append.previous())) {
      state.sendMessage(
          senderName,
          new Message.AppendRejection(
              append.generation(), log.getRejectionHint(append.previous())));
      return;
    }
    state.storeForeignEntries(append.entries(), 0);
    long lastIndex = append.previous().index() + append.entries().size();
    // New entries are acknowledged by their sync. A probe shows at once that this replica is live.
    isResponseDue |= append.entries().isEmpty();
    matchIndex = Math.max(matchIndex, lastIndex);
    if (log.getLastPosition().term() == state.getTerm()) {
      // This leader created the last entry, so it need not send what a rejoin has copied.
      matchIndex = log.getLastIndex();
    }
    recordCommitIndex(senderName, append.commitIndex());
  }

  /** A read index can overtake its entries, so it is retained for them. */
  void recordCommitIndex(String senderName, long commitIndex) {
    if (senderName.equals(leaderName)) {
      leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
      state.commitEntries(Math.min(leaderCommitIndex, matchIndex));
    }
  }

  private void sendResponseIfDue(String currentLeaderName) {
    long syncedMatchIndex = Math.min(matchIndex, log.getSyncedIndex());
    if (isResponseDue || syncedMatchIndex > acknowledgedIndex) {
      isResponseDue = false;
      acknowledgedIndex = syncedMatchIndex;
      state.sendAfterSync(
          currentLeaderName,
          new Message.AppendResponse(
              syncedMatchIndex, log.getCommitIndex(), readRound, state.hasState));
    }
  }

  /** Neither side has to be a voter in the local log, which may lack a change (section 4.1). */
  private void handleVoteRequest(
      String candidateName, Message.VoteRequest request, Lineage lineage) {
    String votedFor = state.getHardState().votedFor();
    boolean isVoteAvailable = votedFor == null || votedFor.equals(candidateName);
    boolean isLogCurrent =
        !request.lastPosition().isBefore(log.getLastPosition())
            && !lineage.excludes(log.getCommittedPosition())
            && state.confirmationCheck.admitsLog(request.lastPosition());
    var response =
        new Message.VoteResponse(
            request.campaignId(),
            isVoteAvailable && isLogCurrent,
            log.getPosition(log.findLastSharedIndex(lineage)),
            state.getHardState().lossTerms());
    if (!response.isGranted()) {
      state.sendMessage(candidateName, response);
    } else if (votedFor == null || !log.hasUnsyncedWrites()) {
      // A vote acknowledges the log. A repeated one has no write whose sync would cover that.
      state.saveHardState(state.getHardState().withVote(state.getTerm(), candidateName));
      state.sendAfterSync(candidateName, response);
    }
  }

  /** The chosen candidate counts as the leader, so that no timer ends an election on slow disks. */
  private Peer.Health getLeaderHealth() {
    String name = leaderName != null ? leaderName : state.getHardState().votedFor();
    return name == null || state.isSelf(name) || state.server.getPeer(name).isDistrusted
        ? Peer.Health.FAILED
        : getClaimHealth(name);
  }

  private Peer.Health getClaimHealth(String name) {
    Peer peer = state.server.getPeer(name);
    return peer.hasClaim(state.shard, state.getTerm()) ? peer.getHealth() : Peer.Health.FAILED;
  }
}
