package dev.baton.raft;

import java.util.function.LongConsumer;

/** A replica's own unconfirmed reads. One request covers all of them, so they take no memory. */
final class PendingReads {
  private final ServerContext server;
  private final int shard;
  private final Stopwatch sinceRequest;

  /** Invariant: confirmedId <= requestedId <= lastId. */
  private long lastId;

  private long requestedId;
  private long confirmedId;
  private long requestTerm;

  PendingReads(ServerContext server, int shard) {
    this.server = server;
    this.shard = shard;
    sinceRequest = new Stopwatch(server);
    lastId = server.generateId();
    requestedId = lastId;
    confirmedId = lastId;
  }

  long addRead() {
    lastId = server.generateId();
    return lastId;
  }

  boolean hasUnconfirmedReads() {
    return confirmedId < lastId;
  }

  /** Passes a read ID to {@code sender} if the leader of {@code term} should be asked now. */
  void sendRequestIfDue(long term, LongConsumer sender) {
    if (hasUnconfirmedReads()
        && (requestedId < lastId
            || requestTerm != term
            || sinceRequest.isDue(server.options.retryIntervalMillis()))) {
      requestedId = lastId;
      requestTerm = term;
      sinceRequest.restart();
      sender.accept(requestedId);
    }
  }

  void confirmReads(long readId, long readIndex) {
    // An ID outside this range is a duplicate, or belongs to an earlier process.
    if (readId > confirmedId && readId <= requestedId) {
      confirmedId = readId;
      server.events.add(new Event.ReadsConfirmed(shard, readId, readIndex));
    }
  }
}
