package dev.baton.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the replicas that lack a committed branch from forming a quorum without it.
 *
 * <p>A voter's message shows its last committed branch. While that is later than every local one,
 * this replica ignores the peers that lack it too. None of those can be elected legitimately, so a
 * replica that only lags loses nothing. Silence does not end this: only the branch itself does, or
 * the rejoin of that peer without it, as after an operator has erased its disk.
 */
final class MissedBranch {
  private final ReplicaState state;
  private final Stopwatch sinceDetection;

  /** The latest lineage that a peer has shown as committed. */
  private Lineage shownLineage = Lineage.EMPTY;

  private @Nullable String holderName;

  MissedBranch(ReplicaState state) {
    this.state = state;
    sinceDetection = new Stopwatch(state.server);
  }

  void recordMessage(String senderName, Message message) {
    Lineage committed = message.committed().getReachedLineage();
    if ((committed.isLaterThan(shownLineage) && state.assignment.voterNames().contains(senderName))
        || (message.body() instanceof Message.PositionQuery && senderName.equals(holderName))) {
      shownLineage = committed;
      holderName = senderName;
      sinceDetection.restart();
    }
  }

  boolean isMissing() {
    return lacksBranch(state.log.getLineage());
  }

  boolean admitsMessage(Message message) {
    return !isMissing() || !lacksBranch(message.committed().lineage());
  }

  /** Returns the peer that has the branch, if this replica has not received it in time. */
  List<String> listOverdueHolderNames() {
    return holderName != null
            && isMissing()
            && sinceDetection.hasReached(state.options.replicaTimeoutMillis())
        ? List.of(holderName)
        : List.of();
  }

  private boolean lacksBranch(Lineage lineage) {
    return shownLineage.isLaterThan(lineage);
  }
}
