package dev.baton.raft;

import org.jspecify.annotations.Nullable;

/**
 * The role of a replica whose disk may be old or empty. It answers position queries, but neither
 * votes, campaigns, acknowledges nor reports a commit.
 *
 * <p>Each vote or acknowledgement that it may have forgotten is reflected in the term or the log of
 * the peer that received it. So it asks all other voters, adopts their highest term without a vote
 * to give, and copies the most advanced log, the target. None of this needs a leader. A new shard
 * and a new learner start in the same way.
 *
 * <p>If a majority rejoins, the target may lack entries that only their earlier disks held. The
 * first of them to join saves {@link LossTerms}, and the others copy those from its answer. Every
 * later election includes one of them, so its winner starts a branch of the {@link Lineage}.
 */
final class Rejoiner implements Role {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final Stopwatch sinceLossDetection;
  private TargetQuery query;
  private @Nullable TargetCopy copy;

  /** It is not saved, so that it cannot apply to a later loss. */
  private boolean isLossAccepted;

  private boolean isQueryRepeated;
  private boolean isCopyRepeated;
  private LineagePosition earlierCommit = LineagePosition.EMPTY;

  Rejoiner(ReplicaState state) {
    this.state = state;
    this.log = state.log;
    sinceLossDetection = new Stopwatch(state.server);
    query = new TargetQuery(state, earlierCommit);
  }

  /** The delay hides a moment in which an answer predates the local assignment or a peer's join. */
  boolean isAwaitingLossAcceptance() {
    return sinceLossDetection.hasReached(state.options.replicaTimeoutMillis());
  }

  boolean acceptLoss() {
    isLossAccepted |= isAwaitingLossAcceptance();
    return isAwaitingLossAcceptance();
  }

  /** After a loss, only the new voter of an unrecorded move may know that it is one. */
  void recordVoter(String name) {
    query.addName(name);
  }

  void handleResponse(String senderName, Message message) {
    // Invariant: the term is at least the one in which any copied entry was created or committed.
    state.adoptTerm(message.term());
    if (copy != null) {
      copy.handleResponse(message.body());
    } else if (message.body() instanceof Message.PositionAnswer answer) {
      query.recordAnswer(senderName, message.committed(), answer);
    }
  }

  @Override
  public boolean poll() {
    if (copy == null) {
      TargetQuery.RejoinTarget target = query.findTarget();
      boolean isBlocked = target != null && target.needsAcceptance() && !isLossAccepted;
      sinceLossDetection.setRunning(isBlocked);
      if (target == null || isBlocked) {
        query.sendQueries();
        return true;
      }
      if (target.isLossPossible()
          && !isLossAccepted
          && (log.getLastIndex() > 0 || target.latestCommit().position().index() > 0)
          && !isQueryRepeated) {
        // An old answer can hide that the others have joined, and would cause a second branch.
        isQueryRepeated = true;
        earlierCommit = target.latestCommit();
        restartQuery();
        return poll();
      }
      saveLoss(target);
      copy = new TargetCopy(state, target);
    }
    TargetQuery.RejoinTarget target = copy.target;
    if (log.getLastPosition().isBefore(target.end().position())) {
      if (!copy.sendRequestIfDue()) {
        restartQuery();
      }
    } else if (target.isLossPossible()
        && log.getLastPosition().term() > target.end().position().term()
        && !isCopyRepeated) {
      // The source has another disk than when it answered, so the saved loss ends too early.
      isCopyRepeated = true;
      restartQuery();
    } else if (target.lostAssignment() != null) {
      appendAssignedVoters(target.lostAssignment());
      restartQuery();
    } else {
      joinGroup(target);
    }
    return true;
  }

  private void restartQuery() {
    copy = null;
    query = new TargetQuery(state, earlierCommit);
  }

  private void saveLoss(TargetQuery.RejoinTarget target) {
    long lastTerm = target.end().position().term();
    var ownTerms =
        new LossTerms(
            target.needsAcceptance() ? Math.max(lastTerm, 1) : 0,
            target.isLossPossible() ? lastTerm : 0,
            0,
            target.isRollbackProven() ? lastTerm : 0);
    HardState hardState = state.getHardState().withLoss(target.lossTerms());
    state.saveHardState(hardState.withLoss(ownTerms));
    if (!hardState.lossTerms().covers(ownTerms)) {
      // A running leader or candidate would continue without a branch.
      state.adoptTerm(state.getTerm() + 1);
    }
  }

  /**
   * Repeats the result of the moves that every log has lost. The voters that the log names may be
   * gone, so the entry is committed without them.
   */
  private void appendAssignedVoters(Assignment assignment) {
    state.adoptTerm(Math.max(state.getTerm(), assignment.position().term()) + 1);
    Lineage lineage = log.createBranch(state.getHardState().lossTerms());
    log.appendEntry(
        state.getTerm(), new Configuration(assignment.voterNames()).withLineage(lineage));
    state.commitEntries(log.getLastIndex());
  }

  private void joinGroup(TargetQuery.RejoinTarget target) {
    state.commitEntries(target.commitIndex());
    discardUncommittedEntriesOfNonVoter();
    HardState hardState = state.getHardState().withLostRecords(false);
    if (hardState.votedFor() == null) {
      // It may have voted in this term. A vote for itself, which nobody counts, prevents another.
      hardState = hardState.withVote(hardState.term(), state.server.name);
    }
    state.saveHardState(hardState);
    state.writePromise(new Write.MarkJoined(state.shard));
    state.becomeFollower();
  }

  /**
   * No leader sends a voter the entry that removes it, or a learner an uncommitted entry, but the
   * target can include them. This replica could then neither campaign nor vote for a shorter log,
   * while its vote is still needed. The entries before a removal may have been acknowledged.
   */
  private void discardUncommittedEntriesOfNonVoter() {
    long lastRetainedIndex = Math.max(log.getCommitIndex(), log.getLastChangeIndex() - 1);
    if (!state.isVoter() && lastRetainedIndex < log.getLastIndex()) {
      log.truncateSuffix(lastRetainedIndex);
    }
  }
}
