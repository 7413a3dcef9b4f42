package dev.baton.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** A leader's side of ReadIndex (section 6.4). The requests of one flush share a round. */
final class ReadRounds {
  private static final int MAX_REQUEST_COUNT = 1024;

  /** Invariant: {@code round} was first sent after the request had arrived. */
  private record Request(long round, String replicaName, long readId) {}

  private final ReplicaState state;
  private final Replicators replicators;
  private final Deque<Request> requests = new ArrayDeque<>();
  private long round;
  private boolean isRoundRequested;

  ReadRounds(ReplicaState state, Replicators replicators) {
    this.state = state;
    this.replicators = replicators;
  }

  long getRound() {
    return round;
  }

  void addRequest(String replicaName, long readId) {
    // A dropped request is repeated.
    if (requests.size() < MAX_REQUEST_COUNT) {
      requests.add(new Request(requestRound(), replicaName, readId));
    }
  }

  /** Returns a round whose confirmation shows that no later leader existed at this call. */
  long requestRound() {
    isRoundRequested = true;
    return round + 1;
  }

  void startRoundIfRequested() {
    if (isRoundRequested) {
      isRoundRequested = false;
      round++;
    }
  }

  long getConfirmedRound() {
    return replicators.getQuorumValue(round, Replicator::getConfirmedReadRound);
  }

  /** Requires that the leader has committed an entry of its term. */
  void answerConfirmedRequests() {
    if (requests.isEmpty()) {
      return;
    }
    long confirmedRound = getConfirmedRound();
    long readIndex = state.log.getCommitIndex();
    while (!requests.isEmpty() && requests.getFirst().round() <= confirmedRound) {
      Request request = requests.removeFirst();
      Replicator replicator = replicators.findReplicator(request.replicaName());
      if (state.isSelf(request.replicaName())) {
        state.reads.confirmReads(request.readId(), readIndex);
      } else if (replicator != null) {
        answerFollower(replicator, request.readId());
      }
    }
  }

  void answerFollower(Replicator follower, long readId) {
    state.sendMessage(follower.name, new Message.ReadResponse(readId, state.log.getCommitIndex()));
  }
}
