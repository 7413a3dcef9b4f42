package dev.baton.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a replica whose disk only an operator has confirmed from electing a log that lacks a known
 * commit.
 *
 * <p>If the confirmation is wrong, this replica has forgotten an acknowledgement, and a lagging log
 * could get a quorum. So it compares each candidate, itself included, with the commits that the
 * other voters' messages show. If the confirmation is right, no such candidate could win anyway.
 */
final class ConfirmationCheck {
  private final ReplicaState state;
  private final Map<String, LogPosition> commitsByName = new HashMap<>();
  private boolean isPending;

  ConfirmationCheck(ReplicaState state) {
    this.state = state;
  }

  void start() {
    isPending = true;
  }

  /** Records the commit of a message that does not conflict with the local log. */
  void recordMessage(String senderName, Message message) {
    if (isPending) {
      commitsByName.put(senderName, message.committed().position());
    }
  }

  /** Ends the check once a branch that follows the confirmation is committed. */
  void recordCommit() {
    if (isPending
        && !state.log.hasUncommittedBranch()
        && state.log.getLineage().lossTerms().covers(state.getHardState().lossTerms())) {
      isPending = false;
      commitsByName.clear();
    }
  }

  boolean admitsLog(LogPosition lastPosition) {
    return !isPending
        || state.assignment.voterNames().stream()
            .map(name -> commitsByName.getOrDefault(name, LogPosition.EMPTY))
            .noneMatch(commit -> lastPosition.index() < commit.index());
  }
}
