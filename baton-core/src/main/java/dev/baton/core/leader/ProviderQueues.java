package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.BacklogPacer;
import dev.baton.core.leader.WaitingCalls.Action;
import dev.baton.core.leader.WaitingCalls.Ticket;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's queued tickets for one provider, and the pacer of all its calls to that provider. */
final class ProviderQueues {
  /** A shorter queue is ordinary work, such as retries and the unsent calls of a handover. */
  private static final int MIN_BACKLOG_COUNT = 64;

  /** So are the calls that a pause, a takeover or new connections have delayed. */
  private static final long MIN_BACKLOG_MEAN_AGE_MILLIS = 2_000;

  /** Retries and lost ticks can keep the rate below the arrivals, so ranks apply only this long. */
  private static final long MAX_RANKED_PACING_NANOS = SECONDS.toNanos(30);

  final BacklogPacer pacer;

  /** Whether the gateway has refused a call in this round. */
  boolean isSaturated;

  private final Map<Action, TicketQueue> queues = new EnumMap<>(Action.class);
  private final List<TicketQueue> callQueues;
  private boolean hasBacklog;
  private boolean hasReleasedCall;
  private @Nullable Long firstPacerRefusalNanos;

  ProviderQueues(long nowNanos) {
    pacer = new BacklogPacer(nowNanos);
    for (Action action : Action.values()) {
      queues.put(action, new TicketQueue(action));
    }
    callQueues =
        List.of(getQueue(Action.SEND), getQueue(Action.RESEND), getQueue(Action.QUERY_OR_RESEND));
  }

  TicketQueue getQueue(Action action) {
    return requireNonNull(queues.get(action));
  }

  @Nullable Ticket findFirstTicket(Action action) {
    return getQueue(action).findFirstTicket();
  }

  /** Returns whether no call waits, and none did at the last update of the pacer. */
  boolean isIdle() {
    for (TicketQueue queue : callQueues) {
      if (queue.getTicketCount() > 0) {
        return false;
      }
    }
    return !hasBacklog;
  }

  void recordRelease() {
    pacer.recordRelease();
    hasReleasedCall = true;
  }

  /**
   * A gateway that accepts some calls and refuses others enforces a limit of the provider. Its rate
   * can be below that of new calls, so ranks would starve the youngest tasks.
   */
  void recordGatewayRefusal() {
    getQueue(Action.SEND).setFifoOrder(hasReleasedCall);
  }

  /** The pacer's rate exceeds that of new calls, so every rank is served. */
  void recordPacerRefusal(long nowNanos) {
    hasReleasedCall = false;
    if (firstPacerRefusalNanos == null) {
      firstPacerRefusalNanos = nowNanos;
    }
    getQueue(Action.SEND).setFifoOrder(nowNanos - firstPacerRefusalNanos > MAX_RANKED_PACING_NANOS);
  }

  void restoreSkippedTasks() {
    queues.values().forEach(TicketQueue::restoreSkippedTasks);
  }

  /**
   * A backlog lasts until its queues are empty. Status queries have their own limit. Resends count
   * only with {@code pacesResends}.
   */
  void updatePacer(Allowance allowance, boolean pacesResends, long nowMillis, long nowNanos) {
    int ticketCount = 0;
    long ageSumMillis = 0;
    for (TicketQueue queue : pacesResends ? callQueues : callQueues.subList(0, 1)) {
      ticketCount += queue.getTicketCount();
      ageSumMillis += queue.computeAgeSumMillis(nowMillis);
    }
    hasBacklog =
        hasBacklog
            ? ticketCount > 0
            : ticketCount > MIN_BACKLOG_COUNT
                && ageSumMillis > MIN_BACKLOG_MEAN_AGE_MILLIS * ticketCount;
    if (!hasBacklog) {
      firstPacerRefusalNanos = null;
    }
    pacer.setBacklogCount(ticketCount);
    pacer.updateLimit(allowance, hasBacklog, nowNanos);
  }
}
