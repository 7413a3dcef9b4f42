package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's leased share of one cluster-wide rate limit. It is thread-safe.
 *
 * <p>Invariant: a request is sent only if the lease is valid and fewer than {@code share} requests
 * were sent in the latest window.
 */
public final class RateShare {

  static final long LEASE_NANOS = SECONDS.toNanos(1);

  private static final long MIN_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  private static final long BACKLOG_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** The budget of a stall up to this long is used afterward, and that of a longer one is lost. */
  private static final double BURST_SECONDS = 0.25;

  private static final double QUEUE_SECONDS = 0.25;
  private static final int MIN_QUEUE_LENGTH = 2;

  private final String limitName;
  private final long holderId;
  private final MonotonicClock clock;
  private final BiConsumer<RateShareRequest, Consumer<RateShareGrant>> coordinator;
  private final SendWindow window = new SendWindow();
  // The task ID of each ticket that has not been sent.
  private final Multiset<String> waitingTaskIds = HashMultiset.create();
  private int maxPerSecond;
  private int share;
  private long sequence;
  private boolean awaitingGrant;
  private boolean registered;
  private long requestedAtNanos;
  private long leaseDeadlineNanos;
  private long backlogDeadlineNanos;
  private double pacingTokens;
  private long pacedAtNanos;

  RateShare(
      String limitName,
      long holderId,
      MonotonicClock clock,
      BiConsumer<RateShareRequest, Consumer<RateShareGrant>> coordinator) {
    this.limitName = limitName;
    this.holderId = holderId;
    this.clock = clock;
    this.coordinator = coordinator;
    long pastNanos = clock.getNanos() - LEASE_NANOS;
    requestedAtNanos = pastNanos;
    leaseDeadlineNanos = pastNanos;
    backlogDeadlineNanos = pastNanos;
    pacedAtNanos = pastNanos;
  }

  /** One request, which counts as demand until it is sent and then as part of the window. */
  public final class Ticket {
    private final String taskId;
    private SendWindow.@Nullable Entry windowEntry;

    private Ticket(String taskId) {
      this.taskId = taskId;
    }

    /**
     * Consults {@code permit} only if the share allows a request now, and counts the request if it
     * is sent.
     */
    public SendPermit.Decision tryConsume(SendPermit permit) {
      synchronized (RateShare.this) {
        long nowNanos = clock.getNanos();
        if (!canSend(nowNanos)) {
          return SendPermit.Decision.HOLD;
        }
        SendPermit.Decision decision = permit.tryConsume();
        if (decision == SendPermit.Decision.SEND) {
          windowEntry = window.addRequest(nowNanos);
          pacingTokens--;
          waitingTaskIds.remove(taskId);
        }
        return decision;
      }
    }

    public boolean wasSent() {
      synchronized (RateShare.this) {
        return windowEntry != null;
      }
    }

    /** Must be called once, when the request has ended or will not be sent. */
    public void finishRequest() {
      synchronized (RateShare.this) {
        if (windowEntry == null) {
          waitingTaskIds.remove(taskId);
        } else {
          window.recordReply(windowEntry, clock.getNanos(), maxPerSecond);
        }
      }
    }
  }

  /** Returns null if enough requests are waiting already. The refusal counts as a backlog. */
  public @Nullable Ticket tryIssueTicket(String taskId, int maxPerSecond) {
    boolean needsLargerShare;
    synchronized (this) {
      this.maxPerSecond = maxPerSecond;
      long nowNanos = clock.getNanos();
      if (getFreeQueueLength() < 1 || isTaskThrottled(taskId)) {
        backlogDeadlineNanos = nowNanos + BACKLOG_TIMEOUT_NANOS;
        return null;
      }
      waitingTaskIds.add(taskId);
      removeExpiredState(nowNanos);
      needsLargerShare = window.getRequestCount() + waitingTaskIds.size() > share;
    }
    if (needsLargerShare) {
      renewLease();
    }
    return new Ticket(taskId);
  }

  /** Returns whether the task's waiting requests have reached its part of the queue. */
  public synchronized boolean isTaskThrottled(String taskId) {
    return !TaskShare.allowsRequest(waitingTaskIds.count(taskId), 1, getFreeQueueLength());
  }

  private long getFreeQueueLength() {
    return MIN_QUEUE_LENGTH
        + (long) Math.ceil(maxPerSecond * QUEUE_SECONDS)
        - waitingTaskIds.size();
  }

  /** Reports the demand to the coordinator, unless there is none or a report was sent just now. */
  void renewLease() {
    RateShareRequest request = createRequestIfDue();
    if (request != null) {
      coordinator.accept(request, this::applyGrant);
    }
  }

  private synchronized @Nullable RateShareRequest createRequestIfDue() {
    long nowNanos = clock.getNanos();
    if (nowNanos - requestedAtNanos
        < (awaitingGrant ? REQUEST_TIMEOUT_NANOS : MIN_REQUEST_INTERVAL_NANOS)) {
      return null;
    }
    removeExpiredState(nowNanos);
    int demand =
        nowNanos - backlogDeadlineNanos < 0
            ? maxPerSecond
            : Math.min(maxPerSecond, window.getRequestCount() + waitingTaskIds.size());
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
        .setLimitName(limitName)
        .setMaxPerSecond(maxPerSecond)
        .setHolderId(holderId)
        .setSequence(++sequence)
        .setCurrentShare(share)
        .setSentCount(window.getRequestCount())
        .setDemand(demand)
        .build();
  }

  private synchronized void applyGrant(RateShareGrant grant) {
    // A later request has told the coordinator that this grant is not in use.
    if (grant.getSequence() != sequence) {
      return;
    }
    awaitingGrant = false;
    share = grant.getShare();
    // Measured from the request, so that a delayed grant cannot extend the lease.
    leaseDeadlineNanos = requestedAtNanos + LEASE_NANOS;
  }

  private boolean canSend(long nowNanos) {
    removeExpiredState(nowNanos);
    if (window.getRequestCount() >= share) {
      return false;
    }
    double elapsedSeconds = (nowNanos - pacedAtNanos) / 1e9;
    pacedAtNanos = nowNanos;
    pacingTokens = Math.min(pacingTokens + elapsedSeconds * share, 1 + BURST_SECONDS * share);
    return pacingTokens >= 1;
  }

  private void removeExpiredState(long nowNanos) {
    if (nowNanos - leaseDeadlineNanos >= 0) {
      share = 0;
    }
    window.removeExpiredRequests(nowNanos);
  }
}
