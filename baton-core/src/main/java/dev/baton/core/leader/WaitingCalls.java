package dev.baton.core.leader;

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
    private long sortKey;
    private @Nullable Set<Ticket> queue;

    private Ticket(OpenStep step) {
      this.step = step;
    }
  }

  private static final Comparator<Ticket> TICKET_ORDER =
      Comparator.<Ticket>comparingLong(ticket -> ticket.sortKey)
          .thenComparingLong(ticket -> ticket.step.getTask().getInstance())
          .thenComparingInt(ticket -> ticket.step.getIndex());

  private final Map<OpenStep, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> delayedTickets = new TreeSet<>(TICKET_ORDER);
  private final Map<String, Map<Action, Set<Ticket>>> queuesByProvider = new LinkedHashMap<>();
  private long lastRank;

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
    ticket.queue = delayedTickets;
    delayedTickets.add(ticket);
  }

  void enqueueTicket(Ticket ticket, Action action) {
    insertTicket(ticket, action, ++lastRank);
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
    ticket.queue =
        queuesByProvider
            .computeIfAbsent(
                ticket.step.getRecord().getProvider(), unused -> new EnumMap<>(Action.class))
            .computeIfAbsent(action, unused -> new TreeSet<>(TICKET_ORDER));
    ticket.queue.add(ticket);
  }

  void dequeueTicket(Ticket ticket) {
    if (ticket.queue != null) {
      ticket.queue.remove(ticket);
      ticket.queue = null;
    }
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
    Set<Ticket> queue = queuesByProvider.getOrDefault(provider, Map.of()).get(action);
    return queue == null || queue.isEmpty() ? null : queue.iterator().next();
  }
}
