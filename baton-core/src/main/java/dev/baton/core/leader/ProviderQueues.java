package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;

import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.BacklogPacer;
import dev.baton.core.leader.WaitingCalls.Action;
import dev.baton.core.leader.WaitingCalls.Ticket;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's queued tickets for one provider, and the pacer of all its calls to that provider. */
final class ProviderQueues {
  /** A shorter queue is ordinary work, such as retries and the unsent calls of a handover. */
  private static final int MIN_BACKLOG_COUNT = 64;

  private static final double MIN_BACKLOG_SECONDS = 0.5;

  final BacklogPacer pacer;

  /** Whether the gateway has refused a call in this round. */
  boolean isSaturated;

  private final Map<Action, TicketQueue> queues = new EnumMap<>(Action.class);
  private boolean hasBacklog;

  ProviderQueues(long nowNanos) {
    pacer = new BacklogPacer(nowNanos);
    for (Action action : Action.values()) {
      queues.put(action, new TicketQueue(action));
    }
  }

  TicketQueue getQueue(Action action) {
    return requireNonNull(queues.get(action));
  }

  @Nullable Ticket findFirstTicket(Action action) {
    return getQueue(action).findFirstTicket();
  }

  void restoreSkippedTasks() {
    queues.values().forEach(TicketQueue::restoreSkippedTasks);
  }

  /**
   * A backlog lasts until its queues are empty. Status queries have their own limit. Resends count
   * only with {@code pacesResends}.
   */
  void updatePacer(Allowance allowance, boolean pacesResends, long nowNanos) {
    int ticketCount = getQueue(Action.SEND).getTicketCount();
    if (pacesResends) {
      ticketCount +=
          getQueue(Action.RESEND).getTicketCount()
              + getQueue(Action.QUERY_OR_RESEND).getTicketCount();
    }
    hasBacklog =
        hasBacklog
            ? ticketCount > 0
            : ticketCount > MIN_BACKLOG_COUNT + MIN_BACKLOG_SECONDS * pacer.getUsualRatePerSecond();
    pacer.updateLimit(allowance, hasBacklog, nowNanos);
  }
}
