package dev.baton.gateway.limit;

import static dev.baton.gateway.limit.RateCoordinatorClient.COORDINATOR_COUNT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's share of one cluster-wide rate limit: the sum of its leases from independent
 * coordinators, so that a failed one withholds only its own part. It is thread-safe.
 */
public final class RateShare {
  private static final long BACKLOG_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  private static final double QUEUE_SECONDS = 0.25;
  private static final int MIN_QUEUE_LENGTH = 2;

  /** Before a grant, the queue is sized for this fraction of the limit. */
  private static final double ASSUMED_SHARE_FRACTION = 0.125;

  /** A lower limit has one coordinator, because each part allows a burst of its own. */
  private static final int MIN_DIVIDED_LIMIT = 9;

  private final String limitName;
  private final long holderId;
  private final MonotonicClock clock;
  private final BiConsumer<RateShareRequest, Consumer<RateShareGrant>> coordinators;
  private final ShareLease[] leases = new ShareLease[COORDINATOR_COUNT];
  private final ArrivalEstimator arrivalEstimator;
  // The task ID of each ticket that has not been sent.
  private final Multiset<String> waitingTaskIds = HashMultiset.create();
  private int maxPerSecond;
  private long backlogDeadlineNanos;

  RateShare(
      String limitName,
      long holderId,
      MonotonicClock clock,
      BiConsumer<RateShareRequest, Consumer<RateShareGrant>> coordinators) {
    this.limitName = limitName;
    this.holderId = holderId;
    this.clock = clock;
    this.coordinators = coordinators;
    backlogDeadlineNanos = clock.getNanos();
    arrivalEstimator = new ArrivalEstimator(backlogDeadlineNanos);
    Arrays.setAll(leases, _ -> new ShareLease(backlogDeadlineNanos));
  }

  private record SentRequest(ShareLease lease, SendWindow.Entry entry, long sequence) {}

  /** One request, which counts as demand until it is sent and then as part of a window. */
  public final class Ticket {
    private final String taskId;
    private @Nullable SentRequest sent;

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
        ShareLease lease = findUsableLease(nowNanos);
        if (lease == null) {
          return SendPermit.Decision.HOLD;
        }
        SendPermit.Decision decision = permit.tryConsume();
        if (decision == SendPermit.Decision.SEND) {
          SendWindow.Entry entry = lease.recordSend(nowNanos);
          sent = new SentRequest(lease, entry, arrivalEstimator.addRequest(entry));
          waitingTaskIds.remove(taskId);
        }
        return decision;
      }
    }

    /**
     * Announces {@link #confirmArrival} for the request that was just sent. Returns whether the
     * provider's replies are usually too late for that, so that a probe is needed.
     */
    public boolean awaitArrival() {
      synchronized (RateShare.this) {
        return requireNonNull(sent).entry().awaitConnectionConfirmation();
      }
    }

    /** The provider has read the request, as a message with this minimum round trip has shown. */
    public void confirmArrival(long roundTripNanos) {
      synchronized (RateShare.this) {
        requireNonNull(sent).entry().confirmArrival(clock.getNanos() - roundTripNanos);
      }
    }

    public boolean wasSent() {
      synchronized (RateShare.this) {
        return sent != null;
      }
    }

    /** Must be called once, when the request has ended or will not be sent. */
    public void finishRequest() {
      synchronized (RateShare.this) {
        if (sent == null) {
          waitingTaskIds.remove(taskId);
        } else {
          long nowNanos = clock.getNanos();
          sent.entry().recordReply(nowNanos, Math.max(1, sent.lease().maxPerSecond));
          arrivalEstimator.recordReply(sent.entry(), sent.sequence(), nowNanos, maxPerSecond);
        }
      }
    }
  }

  /** Returns null if enough requests are waiting already. The refusal counts as a backlog. */
  public @Nullable Ticket tryIssueTicket(String taskId, int maxPerSecond) {
    Ticket ticket = null;
    int unusedShare = 0;
    synchronized (this) {
      setLimit(maxPerSecond);
      long nowNanos = clock.getNanos();
      if (getFreeQueueLength() < 1 || isTaskThrottled(taskId)) {
        backlogDeadlineNanos = nowNanos + BACKLOG_TIMEOUT_NANOS;
      } else {
        waitingTaskIds.add(taskId);
        ticket = new Ticket(taskId);
      }
      for (ShareLease lease : leases) {
        unusedShare += lease.countUnusedShare(nowNanos);
      }
      if (waitingTaskIds.size() <= unusedShare) {
        return ticket;
      }
    }
    renewLeases();
    return ticket;
  }

  /** Returns whether the task's waiting requests have reached its part of the queue. */
  public synchronized boolean isTaskThrottled(String taskId) {
    return !TaskShare.allowsRequest(waitingTaskIds.count(taskId), 1, getFreeQueueLength());
  }

  /** Reports the demand to each coordinator, unless there is none or it was reported just now. */
  void renewLeases() {
    for (int index = 0; index < leases.length; index++) {
      ShareLease lease = leases[index];
      RateShareRequest request = createRequestIfDue(index);
      if (request != null) {
        coordinators.accept(request, grant -> applyGrant(lease, grant));
      }
    }
  }

  private void setLimit(int newMaxPerSecond) {
    maxPerSecond = newMaxPerSecond;
    int partCount = maxPerSecond < MIN_DIVIDED_LIMIT ? 1 : leases.length;
    for (int index = 0; index < leases.length; index++) {
      leases[index].maxPerSecond =
          index < partCount ? Math.ceilDiv(maxPerSecond - index, partCount) : 0;
    }
  }

  /** Follows the share, so that a request waits no longer when many servers divide the limit. */
  private long getFreeQueueLength() {
    long nowNanos = clock.getNanos();
    int share = 0;
    for (ShareLease lease : leases) {
      share += lease.getShare(nowNanos);
    }
    double ratePerSecond = Math.max(share, ASSUMED_SHARE_FRACTION * maxPerSecond);
    return MIN_QUEUE_LENGTH
        + (long) Math.ceil(ratePerSecond * QUEUE_SECONDS)
        - waitingTaskIds.size();
  }

  /** Prefers the first, so that a low rate renews only one lease. */
  private @Nullable ShareLease findUsableLease(long nowNanos) {
    for (ShareLease lease : leases) {
      if (lease.canSend(nowNanos)) {
        return lease;
      }
    }
    return null;
  }

  private synchronized @Nullable RateShareRequest createRequestIfDue(int index) {
    long nowNanos = clock.getNanos();
    int waitingCount = nowNanos - backlogDeadlineNanos < 0 ? maxPerSecond : waitingTaskIds.size();
    RateShareRequest.Builder request = leases[index].createRequestIfDue(waitingCount, nowNanos);
    return request == null
        ? null
        : request.setLimitName(limitName).setHolderId(holderId).setCoordinatorIndex(index).build();
  }

  private synchronized void applyGrant(ShareLease lease, RateShareGrant grant) {
    lease.applyGrant(grant);
  }
}
