package dev.baton.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Extends a rejoining replica's log to its target, one message at a time. The target's log holds
 * every committed entry, so a local entry that conflicts with it is uncommitted and is replaced.
 */
final class TargetCopy {
  final TargetQuery.RejoinTarget target;

  private final ReplicaState state;
  private final ReplicaLog log;

  /** The current source, and then those that have yet to be tried. */
  private final Deque<String> sourceNames;

  private final Stopwatch sinceRequest;
  private final Stopwatch sinceResponse;

  /** The requests from {@code firstRequestId} to {@code requestId} ask for the same entries. */
  private long firstRequestId;

  private long requestId;

  /** The last local entry that may be in the target's log. */
  private LogPosition hint;

  TargetCopy(ReplicaState state, TargetQuery.RejoinTarget target) {
    this.state = state;
    this.log = state.log;
    this.target = target;
    sourceNames = new ArrayDeque<>(target.sourceNames());
    sinceRequest = new Stopwatch(state.server);
    sinceResponse = new Stopwatch(state.server);
    log.discardExcludedEntries(target.end().lineage());
    hint = log.getLastPosition();
    startNextRequest();
  }

  /** Returns false if no source is left, so that the target has to be queried again. */
  boolean sendRequestIfDue() {
    if (!sourceNames.isEmpty()
        && (state.server.getPeer(sourceNames.getFirst()).hasFailed()
            || sinceResponse.hasReached(state.options.electionTimeoutMillis()))) {
      skipSource();
    }
    if (sourceNames.isEmpty()) {
      return false;
    }
    // Waiting for the sync bounds the entries in memory.
    if (!log.hasUnsyncedWrites() && sinceRequest.isDue(state.options.retryIntervalMillis())) {
      sinceRequest.restart();
      state.sendMessage(
          sourceNames.getFirst(), new Message.CopyRequest(requestId, target.end(), hint));
    }
    return true;
  }

  void handleResponse(Message.Body body) {
    switch (body) {
      case Message.CopiedEntries copied when copied.entries().isEmpty() -> {
        if (copied.requestId() == requestId) {
          renewRequest();
        }
      }
      case Message.CopiedEntries(long id, LogPosition previous, List<Entry> entries)
          when id >= firstRequestId && id <= requestId -> {
        if (log.coversPosition(previous)) {
          state.storeForeignEntries(entries, 0);
          hint = entries.getLast().getPosition();
        } else {
          hint = log.getRejectionHint(previous);
        }
        startNextRequest();
      }
      case Message.CopiedSnapshot(long id, Snapshot snapshot) when id == requestId -> {
        state.installSnapshot(snapshot);
        hint = snapshot.position();
        startNextRequest();
      }
      case Message.CopyRefusal(long id) when id == requestId -> skipSource();
      default -> {} // A duplicate, or a late answer to the query.
    }
  }

  private void skipSource() {
    sourceNames.removeFirst();
    startNextRequest();
  }

  private void startNextRequest() {
    renewRequest();
    firstRequestId = requestId;
    sinceResponse.restart();
  }

  private void renewRequest() {
    requestId = state.server.generateId();
    sinceRequest.stop();
  }
}
