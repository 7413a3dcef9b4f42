package dev.baton.raft;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Hands the leadership to a follower (section 3.10). After a timeout, the leader continues. */
final class LeadershipTransfer {
  private final ReplicaState state;
  private final Replicators replicators;
  private final Stopwatch sinceStart;
  private final Stopwatch sinceRequest;
  private @Nullable String targetName;

  LeadershipTransfer(ReplicaState state, Replicators replicators) {
    this.state = state;
    this.replicators = replicators;
    sinceStart = new Stopwatch(state.server);
    sinceRequest = new Stopwatch(state.server);
  }

  boolean isInProgress() {
    return targetName != null;
  }

  RequestResult startTransfer(String name) {
    if (targetName != null) {
      return name.equals(targetName) ? RequestResult.ACCEPTED : RequestResult.TRANSFER_IN_PROGRESS;
    }
    Replicator target = replicators.findReplicator(name);
    if (target == null || !isEligible(target) || !target.hasState()) {
      return RequestResult.TARGET_UNAVAILABLE;
    }
    setTarget(target);
    return RequestResult.ACCEPTED;
  }

  /**
   * A witness may have to win an election, because it can hold the only reachable copy of an entry.
   * So may an outgoing voter. Both hand over to the first follower that has caught up.
   */
  void startRequiredTransfer() {
    boolean isOutgoing = !state.log.getConfiguration().voterNames().contains(state.server.name);
    if (targetName == null && (isOutgoing || !state.hasState)) {
      replicators.listReplicators().stream()
          .filter(follower -> isEligible(follower) && (isOutgoing || follower.hasState()))
          .filter(follower -> follower.getMatchIndex() >= state.log.getCommitIndex())
          .max(Comparator.comparing(Replicator::hasState))
          .ifPresent(this::setTarget);
    }
  }

  /** Returns whether it must be polled again after the next tick. */
  boolean poll() {
    if (targetName == null) {
      return false;
    }
    Replicator target = replicators.findReplicator(targetName);
    if (target == null
        || !isEligible(target)
        || sinceStart.hasReached(2 * state.options.failureTimeoutMillis())) {
      targetName = null;
    } else if (target.hasSentAllEntries()
        && sinceRequest.isDue(state.options.retryIntervalMillis())) {
      sinceRequest.restart();
      state.sendMessage(target.name, new Message.TimeoutNow(state.log.getLastIndex()));
    }
    return true;
  }

  private boolean isEligible(Replicator follower) {
    return follower.isActive() && state.log.getConfiguration().voterNames().contains(follower.name);
  }

  private void setTarget(Replicator target) {
    targetName = target.name;
    target.endBatching();
    sinceStart.restart();
    sinceRequest.stop();
  }
}
