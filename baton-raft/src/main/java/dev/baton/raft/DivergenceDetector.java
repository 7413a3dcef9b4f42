package dev.baton.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides whether this replica holds committed entries that the shard has given up.
 *
 * <p>A conflict does not show which side is current: a restore can itself be undone, and several
 * disks can return together. So a replica yields only to a majority of the assigned voters that
 * have joined, agree with each other, and have committed a later branch than its own. Without one,
 * the conflict lasts until an operator erases the disks of one side.
 */
final class DivergenceDetector {
  private final ReplicaState state;
  private final Map<String, Stopwatch> conflictAgesByName = new TreeMap<>();

  /** Invariant: each was sent after all peers in {@link #conflictAgesByName} had conflicted. */
  private final Map<String, LineagePosition> answersByName = new HashMap<>();

  private final Stopwatch sinceQuery;
  private long nonce;

  DivergenceDetector(ReplicaState state) {
    this.state = state;
    sinceQuery = new Stopwatch(state.server);
  }

  List<String> listConflictingNames() {
    return List.copyOf(conflictAgesByName.keySet());
  }

  /**
   * Records the sender's committed position, and returns whether it conflicts with the local one.
   */
  boolean recordMessage(String senderName, Message message) {
    if (!message.committed().conflictsWith(state.log.getCommittedPosition())) {
      conflictAgesByName.remove(senderName);
      answersByName.remove(senderName);
      return false;
    }
    if (conflictAgesByName.put(senderName, Stopwatch.createStarted(state.server)) == null) {
      // Peers that conflict one after the other, each with one returned disk, are no majority.
      nonce = state.server.generateId();
      answersByName.clear();
      sinceQuery.stop();
    } else if (message.body() instanceof Message.LineageAnswer answer && answer.nonce() == nonce) {
      answersByName.put(senderName, message.committed());
    }
    return true;
  }

  boolean hasDiverged() {
    return !answersByName.isEmpty() && answersByName.values().stream().anyMatch(this::hasMajority);
  }

  /** Sends what is due, and returns whether it must be polled again after the next tick. */
  boolean poll() {
    if (conflictAgesByName.isEmpty()) {
      return false;
    }
    conflictAgesByName
        .values()
        .removeIf(age -> age.hasReached(state.options.replicaTimeoutMillis()));
    answersByName.keySet().retainAll(conflictAgesByName.keySet());
    if (sinceQuery.isDue(state.options.retryIntervalMillis())) {
      sinceQuery.restart();
      // The query also shows the conflict to a peer that would otherwise receive nothing.
      var names = new TreeSet<>(conflictAgesByName.keySet());
      names.addAll(state.assignment.voterNames());
      names.remove(state.server.name);
      names.forEach(name -> state.sendMessage(name, new Message.LineageQuery(nonce)));
    }
    return true;
  }

  private boolean hasMajority(LineagePosition position) {
    // A branch that this replica does not know as committed is followed by no proposal.
    Lineage ownLineage = state.log.getCommittedPosition().getReachedLineage();
    if (!position.getReachedLineage().isLaterThan(ownLineage)) {
      // This log has continued after a loss, and theirs is the one that was lost.
      return false;
    }
    return new Configuration(state.assignment.voterNames())
        .hasQuorum(
            name -> {
              LineagePosition answer = answersByName.get(name);
              return answer != null
                  && answer.position().index() <= position.position().index()
                  && !answer.conflictsWith(position);
            });
  }
}
