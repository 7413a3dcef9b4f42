package dev.baton.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica that starts with a marker passive until it has compared its lineage with the
 * other voters'.
 *
 * <p>A marker shows that a disk was not rolled back, but not that the shard has not continued
 * without it. Two such disks would form a quorum beside the only current replica. So a replica that
 * has missed a branch ignores the peers that lack it too. A silent voter counts only for a timeout,
 * so that a restart during another region's outage stays automatic.
 */
final class StartCheck {
  private final ReplicaState state;
  private final Set<String> comparedNames = new HashSet<>();
  private final Stopwatch sinceStart;
  private final Stopwatch sinceMissedLineage;
  private final Stopwatch sinceQuery;
  private @Nullable Lineage missedLineage;
  private boolean isPending;

  StartCheck(ReplicaState state, boolean isPending) {
    this.state = state;
    this.isPending = isPending;
    sinceStart = Stopwatch.createStarted(state.server);
    sinceMissedLineage = new Stopwatch(state.server);
    sinceQuery = new Stopwatch(state.server);
  }

  boolean isPending() {
    return isPending;
  }

  /** A peer that has the missed branch must not yield to this replica. */
  boolean mayAnswerQuery(Message query) {
    return !isPending && (missedLineage == null || !admitsMessage(query));
  }

  boolean admitsMessage(Message message) {
    return !isPending
        && (missedLineage == null || message.committed().lineage().descendsFrom(missedLineage));
  }

  void recordMessage(String senderName, Message message) {
    if (hasPassed()) {
      return;
    }
    comparedNames.add(senderName);
    if (hasMissedBranch(message.committed())) {
      missedLineage = message.committed().lineage();
      sinceMissedLineage.restart();
    }
    updateState();
  }

  /** Sends the queries that are due, and returns whether it waits for a timeout. */
  boolean poll() {
    updateState();
    if (!hasPassed() && sinceQuery.isDue(state.options.retryIntervalMillis())) {
      sinceQuery.restart();
      listPeerNames().forEach(name -> state.sendMessage(name, new Message.LineageQuery(0)));
    }
    return !hasPassed();
  }

  private boolean hasPassed() {
    return !isPending && missedLineage == null;
  }

  private void updateState() {
    long timeoutMillis = state.options.replicaTimeoutMillis();
    if (isPending
        && (sinceStart.hasReached(timeoutMillis) || comparedNames.containsAll(listPeerNames()))) {
      isPending = false;
    }
    if (missedLineage != null
        && (state.log.getLineage().descendsFrom(missedLineage)
            || sinceMissedLineage.hasReached(timeoutMillis))) {
      missedLineage = null;
    }
  }

  /** A shard's first branch follows no loss. */
  private boolean hasMissedBranch(LineagePosition peerCommitted) {
    Lineage peerLineage = peerCommitted.lineage();
    return peerLineage.branches().size() > 1
        && peerLineage.getLastBranchIndex() <= peerCommitted.position().index()
        && peerLineage.descendsFrom(state.log.getLineage())
        && !state.log.getLineage().descendsFrom(peerLineage);
  }

  private List<String> listPeerNames() {
    return state.assignment.voterNames().stream().filter(name -> !state.isSelf(name)).toList();
  }
}
