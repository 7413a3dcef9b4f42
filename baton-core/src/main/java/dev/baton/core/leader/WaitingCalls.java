package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;

import dev.baton.core.state.OpenStep;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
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
    int queryCount;
    // The due time in nanoseconds while the ticket is delayed, and otherwise its rank in a queue.
    long sortKey;
    private boolean delayed;
    private @Nullable TicketQueue queue;

    private Ticket(OpenStep step) {
      this.step = step;
    }
  }

  static final Comparator<Ticket> TICKET_ORDER =
      Comparator.<Ticket>comparingLong(ticket -> ticket.sortKey)
          .thenComparingLong(ticket -> ticket.step.getTask().getInstance())
          .thenComparingInt(ticket -> ticket.step.getIndex());

  private final Map<OpenStep, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> delayedTickets = new TreeSet<>(TICKET_ORDER);
  private final Map<String, Map<Action, TicketQueue>> queuesByProvider = new LinkedHashMap<>();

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

  boolean isEmpty() {
    return tickets.isEmpty();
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
    insertTicket(ticket, action, getQueue(ticket, action).createLastRank());
  }

  /**
   * Queues ahead of the tickets of {@link #enqueueTicket} and of steps that were scheduled earlier.
   */
  void enqueueNewestFirst(Ticket ticket, Action action) {
    insertTicket(ticket, action, -ticket.step.getRecord().getScheduledAtMillis());
  }

  private void insertTicket(Ticket ticket, Action action, long rank) {
    dequeueTicket(ticket);
    ticket.sortKey = rank;
    ticket.queue = getQueue(ticket, action);
    ticket.queue.addTicket(ticket);
  }

  private TicketQueue getQueue(Ticket ticket, Action action) {
    String provider = ticket.step.getRecord().getProvider();
    if (!queuesByProvider.containsKey(provider)) {
      queuesByProvider.put(provider, new EnumMap<>(Action.class));
    }
    return queuesByProvider.get(provider).computeIfAbsent(action, TicketQueue::new);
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

  /** Lets other tasks overtake the task of a queued ticket until {@link #restoreSkippedTasks}. */
  void skipTask(Ticket ticket) {
    requireNonNull(ticket.queue).skipTask(ticket);
  }

  void restoreSkippedTasks() {
    queuesByProvider
        .values()
        .forEach(queues -> queues.values().forEach(TicketQueue::restoreSkippedTasks));
  }

  @Nullable Ticket findDueTicket(long nowNanos) {
    return delayedTickets.isEmpty() || delayedTickets.first().sortKey > nowNanos
        ? null
        : delayedTickets.first();
  }

  Set<String> getProviders() {
    return queuesByProvider.keySet();
  }

  @Nullable Ticket findFirstTicket(String provider, Action action) {
    TicketQueue queue = queuesByProvider.getOrDefault(provider, Map.of()).get(action);
    return queue == null ? null : queue.findFirstTicket();
  }
}
