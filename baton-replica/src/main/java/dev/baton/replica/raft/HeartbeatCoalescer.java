package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.baton.core.port.MonotonicClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers a leader's heartbeats to one distant follower with the acknowledgement of its next entry.
 *
 * <p>Invariant: only a request of the same term that was sent after a heartbeat answers it. Its
 * success then proves what ReadIndex needs: that the follower accepted this leader after the read
 * began.
 */
final class HeartbeatCoalescer {
  /** With a shorter round trip, the wait for an entry would be most of a read's latency. */
  private static final long MIN_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_ENTRY_GAP_NANOS = MILLISECONDS.toNanos(150);
  private static final long MAX_ENTRY_WAIT_NANOS = MILLISECONDS.toNanos(50);

  /** An acknowledgement waits for the follower's disk, which must not cost the leader its term. */
  private static final long MAX_RESPONSE_WAIT_NANOS = MILLISECONDS.toNanos(300);

  private record Heartbeat(
      AppendEntriesRequest request,
      long requestedAtNanos,
      CompletableFuture<AppendEntriesResponse> response) {}

  private final MonotonicClock clock;
  private final Function<AppendEntriesRequest, CompletableFuture<AppendEntriesResponse>> sender;
  private final Deque<Heartbeat> awaitingEntry = new ArrayDeque<>();
  private final Deque<Heartbeat> awaitingResponse = new ArrayDeque<>();
  private long lastEntryNanos;
  private volatile long roundTripNanos;

  HeartbeatCoalescer(
      MonotonicClock clock,
      Function<AppendEntriesRequest, CompletableFuture<AppendEntriesResponse>> sender) {
    this.clock = clock;
    this.sender = sender;
  }

  synchronized CompletableFuture<AppendEntriesResponse> sendHeartbeat(
      AppendEntriesRequest request) {
    long nowNanos = clock.getNanos();
    if (roundTripNanos < MIN_ROUND_TRIP_NANOS || nowNanos - lastEntryNanos > MAX_ENTRY_GAP_NANOS) {
      return sender.apply(request);
    }
    var heartbeat = new Heartbeat(request, nowNanos, new CompletableFuture<>());
    awaitingEntry.add(heartbeat);
    return heartbeat.response();
  }

  /** Sends entries with {@code entrySender}, on behalf of the heartbeats that wait for them. */
  CompletableFuture<AppendEntriesResponse> sendEntries(
      Supplier<CompletableFuture<AppendEntriesResponse>> entrySender) {
    long sentAtNanos = clock.getNanos();
    List<Heartbeat> heartbeats = attachHeartbeats(sentAtNanos);
    return entrySender
        .get()
        .thenApply(
            response -> {
              roundTripNanos = clock.getNanos() - sentAtNanos;
              for (Heartbeat heartbeat : heartbeats) {
                if (response.getSuccess() && response.getTerm() == heartbeat.request().getTerm()) {
                  heartbeat.response().complete(response);
                }
              }
              return response;
            });
  }

  /** Sends the heartbeats that no entry has answered in time. */
  synchronized void handleTick() {
    sendOverdueHeartbeats(awaitingEntry, MAX_ENTRY_WAIT_NANOS);
    sendOverdueHeartbeats(awaitingResponse, MAX_RESPONSE_WAIT_NANOS);
  }

  private synchronized List<Heartbeat> attachHeartbeats(long nowNanos) {
    lastEntryNanos = nowNanos;
    List<Heartbeat> heartbeats = List.copyOf(awaitingEntry);
    awaitingEntry.clear();
    awaitingResponse.addAll(heartbeats);
    return heartbeats;
  }

  private void sendOverdueHeartbeats(Deque<Heartbeat> heartbeats, long maxWaitNanos) {
    while (!heartbeats.isEmpty()
        && clock.getNanos() - heartbeats.element().requestedAtNanos() >= maxWaitNanos) {
      Heartbeat heartbeat = heartbeats.remove();
      CompletableFuture<AppendEntriesResponse> result = heartbeat.response();
      if (!result.isDone()) {
        var _ =
            sender
                .apply(heartbeat.request())
                .handle(
                    (response, failure) ->
                        failure == null
                            ? result.complete(response)
                            : result.completeExceptionally(failure));
      }
    }
  }
}
