package dev.baton.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Serves rejoining peers. It works in every role, because all replicas may be rejoining at once.
 */
final class CopySource {
  private final ReplicaState state;
  private final ReplicaLog log;

  /** The latest request of each peer whose entries are being read from the disk. */
  private final Map<String, Message.CopyRequest> suspendedRequestsByPeer = new HashMap<>();

  /** The latest request of each peer that was answered with entries. */
  private final Map<String, Long> servedRequestIdByPeer = new HashMap<>();

  CopySource(ReplicaState state) {
    this.state = state;
    this.log = state.log;
  }

  static Message.PositionAnswer describeReplica(ReplicaState state, long nonce) {
    ReplicaLog log = state.log;
    return new Message.PositionAnswer(
        nonce,
        log.getLastPosition(),
        log.getConfigurationAt(log.getCommitIndex()),
        log.listChangesAfter(log.getCommitIndex()),
        state.assignment,
        state.hasJoined(),
        state.getHardState().hasLostRecords(),
        state.getHardState().lossTerms());
  }

  void answerQuery(String peerName, Message.PositionQuery query) {
    state.sendAfterSync(peerName, describeReplica(state, query.nonce()));
  }

  void serveCopy(String peerName, Message.CopyRequest request) {
    suspendedRequestsByPeer.remove(peerName);
    LogPosition target = request.target().position();
    long previousIndex = log.findPossibleMatch(request.hint());
    boolean needsSnapshot = previousIndex < log.getBaseIndex();
    if (servedRequestIdByPeer.getOrDefault(peerName, 0L) == request.requestId()) {
      // The entries may still be in transit on a slow link, so only a new request repeats them.
      state.sendMessage(
          peerName, new Message.CopiedEntries(request.requestId(), request.hint(), List.of()));
    } else if (log.getLineage().excludes(request.target())) {
      state.sendMessage(peerName, new Message.CopyRefusal(request.requestId()));
    } else if (needsSnapshot && state.hasState && isSnapshotConsistent(target)) {
      state.sendMessage(
          peerName, new Message.CopiedSnapshot(request.requestId(), log.getSnapshot()));
    } else if (needsSnapshot || !log.containsPosition(target) || previousIndex >= target.index()) {
      state.sendMessage(peerName, new Message.CopyRefusal(request.requestId()));
    } else {
      // A copy has one message in flight, so that message takes the whole window.
      List<Entry> entries =
          state.loader.readEntries(
              peerName, previousIndex + 1, target.index(), state.options.maxInflightBytes());
      if (entries.isEmpty()) {
        suspendedRequestsByPeer.put(peerName, request);
      } else {
        servedRequestIdByPeer.put(peerName, request.requestId());
        state.sendMessage(
            peerName,
            new Message.CopiedEntries(
                request.requestId(), log.getPosition(previousIndex), entries));
      }
    }
  }

  void resumeCopies() {
    new TreeMap<>(suspendedRequestsByPeer).forEach(this::serveCopy);
  }

  /**
   * Another source can continue the copy, so the target's log must not conflict with the snapshot.
   */
  private boolean isSnapshotConsistent(LogPosition target) {
    return log.containsPosition(target) || target.isBefore(log.getSnapshot().position());
  }
}
