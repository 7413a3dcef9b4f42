package dev.baton.raft;

import java.util.List;
import java.util.Map;

/** Appends and commits the entries of one term. Invariant: it is a voter of its configuration. */
final class Leader implements Role {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final Replicators replicators;
  private final ReadRounds readRounds;
  private final LeadershipTransfer transfer;
  private final VoterChange voterChange;
  private final ByteWindow uncommittedEntries;
  private final Stopwatch sinceQuorumLoss;

  /** The first entry of this term. Until it is committed, the commit index may be out of date. */
  private final long firstIndex;

  private boolean isElectionReported;

  Leader(ReplicaState state) {
    this.state = state;
    this.log = state.log;
    firstIndex = log.getLastIndex() + 1;
    replicators = new Replicators(state);
    readRounds = new ReadRounds(state, replicators);
    transfer = new LeadershipTransfer(state, replicators);
    voterChange = new VoterChange(state, replicators, readRounds);
    uncommittedEntries = new ByteWindow(state.options.maxUncommittedBytes());
    sinceQuorumLoss = new Stopwatch(state.server);
  }

  /** Appends the first entry. Replication to each voter starts where its vote says its log ends. */
  void startTerm(Map<String, Message.VoteResponse> votesByName, LossTerms lossTerms) {
    replicators.updateMembers(List.of());
    for (Replicator replicator : replicators.listReplicators()) {
      Message.VoteResponse vote = votesByName.get(replicator.name);
      if (vote != null && vote.isGranted()) {
        replicator.rewindPipeline(vote.lastPosition());
      }
    }
    commitPreviousTerm(votesByName);
    log.appendEntry(state.getTerm(), log.getConfiguration().withLineage(chooseLineage(lossTerms)));
    state.reportLeader();
    reportElectionIfDue();
  }

  private Lineage chooseLineage(LossTerms lossTerms) {
    Lineage lineage = log.getLineage();
    if (lineage.branches().isEmpty()) {
      return log.createBranch(lossTerms);
    }
    // This log can end after the target of the rejoin, if that did not know this voter.
    long lastTerm = log.getLastPosition().term();
    if (lossTerms.acceptedTerm() > lineage.lossTerms().acceptedTerm()) {
      lossTerms = lossTerms.mergeWith(new LossTerms(lastTerm, 0, 0));
    }
    if (lossTerms.possibleTerm() > lineage.lossTerms().possibleTerm()) {
      boolean isRollback = lossTerms.rollbackTerm() > lineage.lossTerms().rollbackTerm();
      lossTerms = lossTerms.mergeWith(new LossTerms(0, lastTerm, 0, isRollback ? lastTerm : 0));
    }
    return lineage.lossTerms().covers(lossTerms) ? lineage : log.createBranch(lossTerms);
  }

  /** Proposals wait for the commit of the branch, so that each of them proves that commit. */
  private void reportElectionIfDue() {
    if (!isElectionReported && !log.hasUncommittedBranch()) {
      isElectionReported = true;
      state.server.events.add(
          new Event.Elected(
              state.shard,
              state.getTerm(),
              firstIndex,
              state.lastForeignEntryMillis,
              log.getLineage().lossTerms()));
    }
  }

  /**
   * Commits the entries of the previous term that a quorum had synced when it voted. Only a log
   * that ends in a term between theirs and this one could replace them (section 3.6.2), and there
   * is no such term.
   */
  private void commitPreviousTerm(Map<String, Message.VoteResponse> votesByName) {
    if (log.getLastChangeIndex() <= log.getCommitIndex()) {
      state.commitEntries(
          replicators.getQuorumValue(
              getPreviousTermIndex(log.getLastPosition()),
              replicator -> {
                Message.VoteResponse vote = votesByName.get(replicator.name);
                return vote != null && vote.isGranted()
                    ? getPreviousTermIndex(vote.lastPosition())
                    : 0;
              }));
    }
  }

  private long getPreviousTermIndex(LogPosition position) {
    return position.term() == state.getTerm() - 1 ? position.index() : 0;
  }

  @Override
  public String getLeaderName() {
    return state.server.name;
  }

  List<ReplicaStatus.FollowerStatus> listFollowers() {
    return replicators.listReplicators().stream().map(Replicator::getStatus).toList();
  }

  RequestResult proposeEntry(Payload payload) {
    if (!isElectionReported) {
      return RequestResult.NOT_LEADER;
    }
    if (!state.hasState) {
      return RequestResult.NO_STATE;
    }
    if (transfer.isInProgress()) {
      return RequestResult.TRANSFER_IN_PROGRESS;
    }
    if (uncommittedEntries.isFull()) {
      return RequestResult.BACKLOG_FULL;
    }
    uncommittedEntries.addEntry(log.appendEntry(state.getTerm(), payload));
    return RequestResult.ACCEPTED;
  }

  RequestResult transferLeadership(String targetName) {
    return transfer.startTransfer(targetName);
  }

  RequestResult changeVoters(Configuration target) {
    return voterChange.requestChange(target);
  }

  /** Contacts a follower that does not know this leader, as after its restart. */
  void requestProbe(String followerName, boolean hasState) {
    Replicator replicator = replicators.findReplicator(followerName);
    if (replicator != null) {
      replicator.invalidateStatus(hasState);
    }
  }

  /** Sends only probes to a follower that is copying the log by itself, until it answers one. */
  void awaitRejoin(String followerName) {
    Replicator replicator = replicators.findReplicator(followerName);
    if (replicator != null) {
      replicator.awaitRejoin();
    }
  }

  /** Handles a message of the current term. */
  void handleMessage(String senderName, Message.Body body) {
    Replicator replicator = replicators.findReplicator(senderName);
    if (replicator == null) {
      return;
    }
    switch (body) {
      case Message.AppendResponse response -> replicator.handleResponse(response);
      case Message.AppendRejection rejection -> replicator.handleRejection(rejection);
      case Message.ReadRequest(long readId) -> handleReadRequest(replicator, readId);
      case Message.LossNotice(LossTerms lossTerms) -> {
        // Its votes now carry the loss too, so that the next leader starts a branch.
        state.saveHardState(state.getHardState().withLoss(lossTerms));
        state.becomeFollower();
      }
      default -> {} // A late message for an earlier role.
    }
  }

  @Override
  public boolean poll() {
    if (log.hasUncommittedBranch()) {
      state.commitEntries(log.findLastFinishedJointIndex());
      replicators.updateMembers(state.getBranchVoters().listAllVoters());
    }
    advanceCommitIndex();
    reportElectionIfDue();
    state.reads.sendRequestIfDue(
        state.getTerm(), readId -> readRounds.addRequest(state.server.name, readId));
    readRounds.startRoundIfRequested();
    if (log.getCommitIndex() >= firstIndex) {
      readRounds.answerConfirmedRequests();
      voterChange.advanceChange();
      transfer.startRequiredTransfer();
    }
    boolean needsTick = state.reads.hasUnconfirmedReads();
    for (Replicator replicator : replicators.listReplicators()) {
      needsTick |= replicator.poll(readRounds.getRound());
    }
    needsTick |= transfer.poll();
    // Check-quorum (section 6.2).
    boolean hasQuorum =
        log.getConfiguration().hasQuorum(replicators::isActive)
            && (!log.hasUncommittedBranch()
                || state.getBranchVoters().hasQuorum(replicators::isActive));
    sinceQuorumLoss.setRunning(!hasQuorum);
    if (sinceQuorumLoss.hasReached(state.options.failureTimeoutMillis())) {
      state.sinceFailedLeadership.restart();
      state.becomeFollower();
    } else if (state.server.isDiskStalledFor(state.options.electionTimeoutMillis())) {
      // No entry is committed without this disk, although the heartbeats continue.
      state.becomeFollower();
    }

    return needsTick || !hasQuorum;
  }

  /**
   * The request shows that its sender was still in this term after its reads had begun. If the two
   * replicas are a quorum, no later leader existed then, and no round is needed.
   */
  private void handleReadRequest(Replicator sender, long readId) {
    if (log.getCommitIndex() >= firstIndex
        && log.getConfiguration()
            .hasQuorum(name -> state.isSelf(name) || name.equals(sender.name))) {
      readRounds.answerFollower(sender, readId);
    } else {
      readRounds.addRequest(sender.name, readId);
    }
  }

  private void advanceCommitIndex() {
    long quorumIndex = replicators.getQuorumValue(log.getSyncedIndex(), Replicator::getMatchIndex);
    // A follower may forget what it has acknowledged, and then asks this replica. So the leader is
    // part of every quorum, although section 10.2.1 does not require that.
    long index = Math.min(quorumIndex, log.getSyncedIndex());
    // An entry of an earlier term can be replaced even if a quorum holds it (section 3.6.2).
    if (index >= firstIndex) {
      if (log.hasUncommittedBranch()) {
        if (!areBranchVotersCurrent(index)) {
          return;
        }
        replicators.updateMembers(List.of());
      }
      state.commitEntries(index);
      uncommittedEntries.releaseEntries(index);
    }
  }

  /**
   * Returns whether a majority of the {@link ReplicaState#getBranchVoters} can no longer elect a
   * log from before an unrecorded move. One that the move has removed is a learner, which receives
   * no uncommitted branch, so its saved commit of the joint configuration counts instead.
   */
  private boolean areBranchVotersCurrent(long quorumIndex) {
    return state
        .getBranchVoters()
        .hasQuorum(
            name -> {
              if (state.isSelf(name)) {
                return true;
              }
              Replicator replicator = replicators.getReplicator(name);
              return log.getConfiguration().containsVoter(name)
                  ? replicator.getMatchIndex() >= quorumIndex
                  : replicator.getConfirmedCommitIndex() >= log.getCommitIndex();
            });
  }
}
