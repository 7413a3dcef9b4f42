package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's share of one coordinator's part of a rate limit. Guarded by its {@link RateShare}.
 *
 * <p>Invariant: a request is sent only if the lease is valid and fewer than {@code share} requests
 * were sent in the latest window.
 */
final class ShareLease {
  static final long LEASE_NANOS = SECONDS.toNanos(1);

  private static final long MIN_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** The budget of a stall up to this long is used afterward, and that of a longer one is lost. */
  private static final double BURST_SECONDS = 0.25;

  /** The coordinator's part of the limit. */
  int maxPerSecond;

  final SendWindow window = new SendWindow();
  private int share;
  private long sequence;
  private boolean awaitingGrant;
  private boolean registered;
  private long requestedAtNanos;
  private long leaseDeadlineNanos;
  private double pacingTokens;
  private long pacedAtNanos;

  ShareLease(long nowNanos) {
    long pastNanos = nowNanos - LEASE_NANOS;
    requestedAtNanos = pastNanos;
    leaseDeadlineNanos = pastNanos;
    pacedAtNanos = pastNanos;
  }

  int getShare(long nowNanos) {
    if (nowNanos - leaseDeadlineNanos >= 0) {
      share = 0;
    }
    return share;
  }

  int countUnusedShare(long nowNanos) {
    window.removeExpiredRequests(nowNanos);
    return Math.max(0, getShare(nowNanos) - window.getRequestCount());
  }

  boolean canSend(long nowNanos) {
    if (countUnusedShare(nowNanos) == 0) {
      return false;
    }
    double elapsedSeconds = (nowNanos - pacedAtNanos) / 1e9;
    pacedAtNanos = nowNanos;
    pacingTokens = Math.min(pacingTokens + elapsedSeconds * share, 1 + BURST_SECONDS * share);
    return pacingTokens >= 1;
  }

  SendWindow.Entry recordSend(long nowNanos) {
    pacingTokens--;
    return window.addRequest(nowNanos);
  }

  /** Returns null without demand, or if a request was sent just now. */
  RateShareRequest.@Nullable Builder createRequestIfDue(int waitingCount, long nowNanos) {
    if (nowNanos - requestedAtNanos
        < (awaitingGrant ? REQUEST_TIMEOUT_NANOS : MIN_REQUEST_INTERVAL_NANOS)) {
      return null;
    }
    window.removeExpiredRequests(nowNanos);
    int demand = Math.min(maxPerSecond, window.getRequestCount() + waitingCount);
    if (demand == 0) {
      if (!registered) {
        return null;
      }
      share = 0;
    }
    registered = demand > 0;
    awaitingGrant = true;
    requestedAtNanos = nowNanos;
    return RateShareRequest.newBuilder()
        .setMaxPerSecond(maxPerSecond)
        .setSequence(++sequence)
        .setCurrentShare(getShare(nowNanos))
        .setSentCount(window.getRequestCount())
        .setDemand(demand);
  }

  void applyGrant(RateShareGrant grant) {
    // A later request has told the coordinator that this grant is not in use.
    if (grant.getSequence() != sequence) {
      return;
    }
    awaitingGrant = false;
    // A backlog has waited for this grant, so it gets the burst of an idle period.
    pacingTokens += BURST_SECONDS * Math.max(0, grant.getShare() - share);
    share = grant.getShare();
    // Measured from the request, so that a delayed grant cannot extend the lease.
    leaseDeadlineNanos = requestedAtNanos + LEASE_NANOS;
  }
}
