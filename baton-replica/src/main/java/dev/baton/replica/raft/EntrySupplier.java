package dev.baton.replica.raft;

import dev.baton.raft.Entry;
import dev.baton.raft.Event;
import dev.baton.raft.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads from the log the entries that a lagging peer needs. Only a few shards send one peer a
 * backlog at a time, unless they need it to commit. Confined to the Raft thread.
 */
final class EntrySupplier {
  // Long, because a shorter delay may be overload, which an unlimited catch-up would make worse.
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final Consumer<List<Entry>> receiver;
  private final Consumer<Throwable> failureHandler;
  private final Set<String> readingPeerNames = new HashSet<>();
  private final DelayedIndex earlierLastIndex = new DelayedIndex(COMMIT_TIMEOUT);
  private boolean isCommitting;

  /** {@code receiver} runs on the Raft thread. */
  EntrySupplier(
      ReplicaContext context, Consumer<List<Entry>> receiver, Consumer<Throwable> failureHandler) {
    this.context = context;
    this.receiver = receiver;
    this.failureHandler = failureHandler;
  }

  void runChecks(ReplicaStatus status) {
    long awaitedIndex = earlierLastIndex.exchangeIndex(status.lastPosition().index());
    isCommitting = status.leaderName() != null && status.commitIndex() >= awaitedIndex;
  }

  /** The core repeats a request that is dropped. */
  void handleRequest(Event.EntriesRequested request) {
    if (requestAdmission(request) && readingPeerNames.add(request.peerName())) {
      context.blockingExecutor().execute(() -> readEntries(request));
    }
  }

  private boolean requestAdmission(Event.EntriesRequested request) {
    String peerName = request.peerName();
    BacklogScheduler scheduler = context.copySchedulers().apply(peerName);
    BacklogScheduler.Candidate candidate = context.getBacklogCandidate(peerName);
    if (!context.isBacklog(request.firstIndex(), request.lastIndex())) {
      scheduler.removeCandidate(candidate);
      return true;
    }
    return scheduler.requestAdmission(candidate)
        || !isCommitting
        || context.getPeerNames().stream()
            .anyMatch(name -> !name.equals(peerName) && !context.loop().isServerAlive(name));
  }

  private void readEntries(Event.EntriesRequested request) {
    try {
      List<Entry> entries =
          context.log().readEntries(request.firstIndex(), request.lastIndex(), request.maxBytes());
      context
          .loop()
          .execute(
              () -> {
                readingPeerNames.remove(request.peerName());
                receiver.accept(entries);
              });
    } catch (IOException | RuntimeException e) {
      failureHandler.accept(e);
    }
  }
}
