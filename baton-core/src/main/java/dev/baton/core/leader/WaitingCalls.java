package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.MonotonicClock;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.OpenStepRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The calls that have no open attempt, each in exactly one position: delayed, in one of its
 * provider's queues, or being worked on.
 */
final class WaitingCalls {
  /** What a call waits for, in order of priority. */
  enum Action {
    /** An attempt, when no earlier one can have applied. */
    SEND,
    QUERY,
    /** A status query if the budget allows one at once, and otherwise a resend. */
    QUERY_OR_RESEND,
    RESEND
  }

  /** One call's wait, which ends when the step changes. */
  static final class Ticket {
    final OpenStep step;
    final long scheduledAtMillis;
    int queryCount;
    // The due time in nanoseconds while the ticket is delayed, and otherwise its rank in a queue.
    long sortKey;
    private boolean delayed;
    private @Nullable TicketQueue queue;

    private Ticket(OpenStep step) {
      this.step = step;
      scheduledAtMillis = step.getRecord().getScheduledAtMillis();
    }
  }

  /** Bounds the time for which old tasks can overtake a waiting call. */
  private static final long MAX_RANKED_AGE_MILLIS = 600_000;

  static final Comparator<Ticket> TICKET_ORDER =
      Comparator.<Ticket>comparingLong(ticket -> ticket.sortKey)
          .thenComparingLong(ticket -> ticket.step.getTask().getInstance())
          .thenComparingInt(ticket -> ticket.step.getIndex());

  private final Map<OpenStep, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> delayedTickets = new TreeSet<>(TICKET_ORDER);
  private final Map<String, ProviderQueues> queuesByProvider = new LinkedHashMap<>();
  private final MonotonicClock clock;

  WaitingCalls(MonotonicClock clock) {
    this.clock = clock;
  }

  /** Replaces the step's ticket with one that has no position yet. */
  Ticket createTicket(OpenStep step) {
    removeTicket(step);
    Ticket ticket = new Ticket(step);
    tickets.put(step, ticket);
    return ticket;
  }

  void removeTicket(OpenStep step) {
    Ticket ticket = tickets.remove(step);
    if (ticket != null) {
      dequeueTicket(ticket);
    }
  }

  boolean isCurrent(Ticket ticket) {
    return ticket.equals(tickets.get(ticket.step));
  }

  void delayTicket(Ticket ticket, long dueAtNanos) {
    dequeueTicket(ticket);
    ticket.sortKey = dueAtNanos;
    ticket.delayed = true;
    delayedTickets.add(ticket);
  }

  void enqueueTicket(Ticket ticket, Action action) {
    OpenStepRecord record = ticket.step.getRecord();
    insertTicket(
        ticket,
        action,
        action == Action.SEND
            ? computeSendRank(
                ticket.step.getTask(),
                record.getScheduledAtMillis() + record.getCalendarOffsetMillis())
            : getQueue(ticket, action).createLastRank());
  }

  /**
   * The oldest tasks go first, so that a backlog is a set of waiting tasks beside tasks that run at
   * their usual speed and finish.
   */
  static long computeSendRank(Task task, long scheduledAtCalendarMillis) {
    return Math.max(task.getStartedAtMillis(), scheduledAtCalendarMillis - MAX_RANKED_AGE_MILLIS);
  }

  /** Queues ahead of the tickets of {@link #enqueueTicket}, in the order of the steps' ages. */
  void enqueueInherited(Ticket ticket, Action action, boolean isNewestFirst) {
    long scheduledAtMillis = ticket.step.getRecord().getScheduledAtMillis();
    insertTicket(
        ticket,
        action,
        isNewestFirst ? -scheduledAtMillis : Long.MIN_VALUE / 2 + scheduledAtMillis);
  }

  private void insertTicket(Ticket ticket, Action action, long rank) {
    dequeueTicket(ticket);
    ticket.sortKey = rank;
    ticket.queue = getQueue(ticket, action);
    ticket.queue.addTicket(ticket);
  }

  private TicketQueue getQueue(Ticket ticket, Action action) {
    return getQueues(ticket.step.getRecord().getProvider()).getQueue(action);
  }

  ProviderQueues getQueues(String provider) {
    ProviderQueues queues = queuesByProvider.get(provider);
    if (queues == null) {
      queues = new ProviderQueues(clock.getNanos());
      queuesByProvider.put(provider, queues);
    }
    return queues;
  }

  void dequeueTicket(Ticket ticket) {
    if (ticket.queue != null) {
      ticket.queue.removeTicket(ticket);
    } else if (ticket.delayed) {
      delayedTickets.remove(ticket);
    }
    ticket.queue = null;
    ticket.delayed = false;
  }

  /** Lets other tasks overtake the task of a queued ticket until the next round. */
  void skipTask(Ticket ticket) {
    requireNonNull(ticket.queue).skipTask(ticket);
  }

  @Nullable Ticket findDueTicket(long nowNanos) {
    return delayedTickets.isEmpty() || delayedTickets.first().sortKey > nowNanos
        ? null
        : delayedTickets.first();
  }

  Map<String, ProviderQueues> getQueuesByProvider() {
    return queuesByProvider;
  }
}
