package dev.baton.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a replica that starts with a marker passive until it has compared its lineage with the
 * other voters'.
 *
 * <p>A marker shows that a disk was not rolled back, but not that the shard has not continued
 * without it. Two such disks would form a quorum beside the only current replica. So a replica that
 * has missed a branch rejoins as if it had no marker. A silent voter is awaited only for a timeout,
 * so that a restart during another region's outage stays automatic.
 */
final class StartCheck {
  private final ReplicaState state;
  private final Set<String> comparedNames = new HashSet<>();
  private final Stopwatch sinceStart;
  private final Stopwatch sinceQuery;
  private boolean isPending;

  StartCheck(ReplicaState state, boolean isPending) {
    this.state = state;
    this.isPending = isPending;
    sinceStart = Stopwatch.createStarted(state.server);
    sinceQuery = new Stopwatch(state.server);
  }

  boolean isPending() {
    return isPending;
  }

  void recordMessage(String senderName, Message message) {
    if (!isPending) {
      return;
    }
    comparedNames.add(senderName);
    if (hasMissedBranch(message.committed().lineage())) {
      isPending = false;
      state.role = new Rejoiner(state);
    }
    updatePending();
  }

  /** Sends the queries that are due. */
  void poll() {
    updatePending();
    if (isPending && sinceQuery.isDue(state.options.retryIntervalMillis())) {
      sinceQuery.restart();
      listPeerNames().forEach(name -> state.sendMessage(name, new Message.LineageQuery(0)));
    }
  }

  private void updatePending() {
    if (isPending
        && (sinceStart.hasReached(state.options.replicaTimeoutMillis())
            || comparedNames.containsAll(listPeerNames()))) {
      isPending = false;
    }
  }

  /** A shard's first branch follows no loss. */
  private boolean hasMissedBranch(Lineage peerLineage) {
    return peerLineage.branches().size() > 1
        && peerLineage.descendsFrom(state.log.getCommittedPosition().lineage())
        && !state.log.getLineage().descendsFrom(peerLineage);
  }

  private List<String> listPeerNames() {
    return state.assignment.voterNames().stream().filter(name -> !state.isSelf(name)).toList();
  }
}
