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
 */
final class Rejoiner implements Role {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final Stopwatch sinceLossDetection;
  private TargetQuery query;
  private @Nullable TargetCopy copy;

  Rejoiner(ReplicaState state) {
    this.state = state;
    this.log = state.log;
    sinceLossDetection = new Stopwatch(state.server);
    query = new TargetQuery(state);
  }

  /** The delay hides a new shard's first moments, when an answer can predate its first entry. */
  boolean isAwaitingLossAcceptance() {
    return sinceLossDetection.hasReached(state.options.replicaTimeoutMillis());
  }

  boolean acceptLoss() {
    TargetQuery.RejoinTarget target = query.findTarget();
    if (target == null || !isAwaitingLossAcceptance()) {
      return false;
    }
    saveAcceptedLoss(state, target.position().term());
    return true;
  }

  static void saveAcceptedLoss(ReplicaState state, long lossTerm) {
    if (lossTerm > state.getHardState().acceptedLossTerm()) {
      state.saveHardState(state.getHardState().withAcceptedLoss(lossTerm));
    }
  }

  void handleResponse(String senderName, long term, Message.RejoinBody body) {
    // Invariant: the term is at least the one in which any copied entry was created or committed.
    adoptTerm(term);
    if (copy != null) {
      copy.handleResponse(body);
    } else if (body instanceof Message.PositionAnswer answer) {
      query.recordAnswer(senderName, answer);
      saveAcceptedLoss(state, answer.acceptedLossTerm());
    }
  }

  @Override
  public boolean poll() {
    if (copy == null) {
      TargetQuery.RejoinTarget target = query.findTarget();
      if (target == null || isBlockedByLoss(target)) {
        query.sendQueries();
        return true;
      }
      copy = new TargetCopy(state, target);
    }
    if (!log.getLastPosition().isBefore(copy.target.position())) {
      joinGroup(copy.target);
    } else if (!copy.sendRequestIfDue()) {
      copy = null;
      query = new TargetQuery(state);
    }
    return true;
  }

  /** Every voter saves an acceptance before a lost one joins, so that any leader reports it. */
  private boolean isBlockedByLoss(TargetQuery.RejoinTarget target) {
    long lastTerm = target.position().term();
    // Without any entry, the shard is new.
    boolean isLossPossible = target.hasMajorityLostRecords() && lastTerm > 0;
    sinceLossDetection.setRunning(
        isLossPossible && state.getHardState().acceptedLossTerm() < lastTerm);
    return isLossPossible && target.minAcceptedLossTerm() < lastTerm;
  }

  private void adoptTerm(long term) {
    if (term > state.getTerm()) {
      state.saveHardState(state.getHardState().withVote(term, null));
    }
  }

  private void joinGroup(TargetQuery.RejoinTarget target) {
    state.commitEntries(target.commitIndex());
    discardUncommittedEntriesOfNonVoter();
    long acceptedLossTerm = state.getHardState().acceptedLossTerm();
    if (acceptedLossTerm > 0) {
      // Only a leader of a later term can tell the surviving entries from its own.
      adoptTerm(acceptedLossTerm + 1);
    }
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
