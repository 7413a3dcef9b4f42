package dev.baton.gateway.http;

import dev.baton.gateway.limit.RateShare;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells rate limits when the server of one HTTP/2 connection has read their requests. A server
 * reads frames in order, so a reply or the acknowledgement of a probe confirms all earlier
 * requests.
 */
final class ArrivalTracker {
  private record Request(int streamId, RateShare.Ticket ticket) {}

  private record Probe(int lastStreamId, long sentAtNanos) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<Probe> probes = new ArrayDeque<>();
  private long minRoundTripNanos = Long.MAX_VALUE;
  private boolean needsProbe;

  void addRequest(int streamId, RateShare.Ticket ticket) {
    needsProbe |= ticket.awaitArrival();
    requests.add(new Request(streamId, ticket));
  }

  boolean needsProbe() {
    return needsProbe && !requests.isEmpty();
  }

  /** Must be called for every frame that the server acknowledges, the first SETTINGS included. */
  void recordProbe(int lastStreamId, long nowNanos) {
    probes.add(new Probe(lastStreamId, nowNanos));
    needsProbe = false;
  }

  void recordAcknowledgement(long nowNanos) {
    Probe probe = probes.poll();
    if (probe != null) {
      minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - probe.sentAtNanos());
      confirmRequests(probe.lastStreamId(), minRoundTripNanos);
    }
  }

  void recordReply(int streamId) {
    confirmRequests(streamId, 0);
  }

  private void confirmRequests(int lastStreamId, long roundTripNanos) {
    while (!requests.isEmpty() && requests.element().streamId() <= lastStreamId) {
      requests.remove().ticket().confirmArrival(roundTripNanos);
    }
  }
}
