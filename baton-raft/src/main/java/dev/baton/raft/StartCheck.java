package dev.baton.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a replica that starts with a marker passive until the other voters have had the time to
 * show it a {@link MissedBranch}.
 *
 * <p>A marker shows that a disk was not rolled back, but not that the shard has not continued
 * without it. Two such disks would elect a leader before they hear from the only current replica. A
 * silent voter counts only for a timeout, so that a restart during an outage stays automatic. That
 * is the failure timeout beside a replica that is already active, which has had its own check.
 */
final class StartCheck {
  private final ReplicaState state;
  private final Set<String> comparedNames = new HashSet<>();
  private final Stopwatch sinceStart;
  private final Stopwatch sinceQuery;
  private boolean hasActivePeer;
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
    if (isPending) {
      comparedNames.add(senderName);
      hasActivePeer |= !(message.body() instanceof Message.RejoinBody);
      isPending = !listAwaitedNames().isEmpty();
    }
  }

  /** Sends the queries that are due, and returns whether it is still pending. */
  boolean poll() {
    if (isPending) {
      List<String> awaitedNames = listAwaitedNames();
      isPending = !awaitedNames.isEmpty();
      if (sinceQuery.isDue(state.options.retryIntervalMillis())) {
        sinceQuery.restart();
        awaitedNames.forEach(name -> state.sendMessage(name, new Message.LineageQuery(0)));
      }
    }
    return isPending;
  }

  private List<String> listAwaitedNames() {
    if (sinceStart.hasReached(state.options.replicaTimeoutMillis())) {
      return List.of();
    }
    return state.assignment.voterNames().stream()
        .filter(name -> !state.isSelf(name) && !comparedNames.contains(name))
        .filter(name -> !hasActivePeer || !state.server.getPeer(name).hasFailed())
        .toList();
  }
}
