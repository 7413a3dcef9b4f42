package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;

import dev.baton.core.leader.WaitingCalls.Ticket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tickets that wait for one action at one provider. Tasks are served round-robin, so a ticket
 * waits for one ticket of each other task, and not for that task's whole backlog.
 */
final class TicketQueue {
  private static final class TaskTickets {
    final NavigableSet<Ticket> tickets = new TreeSet<>(WaitingCalls.TICKET_ORDER);
    final long taskInstance;
    long rank = Long.MAX_VALUE;

    TaskTickets(long taskInstance) {
      this.taskInstance = taskInstance;
    }
  }

  private final Map<Long, TaskTickets> tasksByInstance = new HashMap<>();
  // Invariant: each task with tickets is in exactly one of these two sets.
  private final NavigableSet<TaskTickets> readyTasks =
      new TreeSet<>(
          Comparator.<TaskTickets>comparingLong(task -> task.rank)
              .thenComparingLong(task -> task.taskInstance));
  private final Set<TaskTickets> skippedTasks = new HashSet<>();
  private final WaitingCalls.Action action;
  private long lastRank;

  TicketQueue(WaitingCalls.Action action) {
    this.action = action;
  }

  /** Returns a rank behind every queued ticket. A negative rank precedes all of these. */
  long createLastRank() {
    return ++lastRank;
  }

  void addTicket(Ticket ticket) {
    TaskTickets task = tasksByInstance.computeIfAbsent(getTaskInstance(ticket), TaskTickets::new);
    task.tickets.add(ticket);
    if (ticket.sortKey < task.rank) {
      setRank(task, ticket.sortKey);
    }
  }

  void removeTicket(Ticket ticket) {
    TaskTickets task = getTask(ticket);
    boolean wasFirst = task.tickets.first().equals(ticket);
    task.tickets.remove(ticket);
    if (task.tickets.isEmpty()) {
      tasksByInstance.remove(task.taskInstance);
      readyTasks.remove(task);
      skippedTasks.remove(task);
    } else if (wasFirst) {
      // Resends after a takeover keep their priority. Status queries do not, because one task's
      // backlog could take their small budget for minutes.
      long nextRank = task.tickets.first().sortKey;
      setRank(
          task, nextRank < 0 && action != WaitingCalls.Action.QUERY ? nextRank : createLastRank());
    }
  }

  @Nullable Ticket findFirstTicket() {
    return readyTasks.isEmpty() ? null : readyTasks.first().tickets.first();
  }

  /** Hides the tickets of the task of {@code ticket} until {@link #restoreSkippedTasks}. */
  void skipTask(Ticket ticket) {
    TaskTickets task = getTask(ticket);
    readyTasks.remove(task);
    skippedTasks.add(task);
  }

  void restoreSkippedTasks() {
    readyTasks.addAll(skippedTasks);
    skippedTasks.clear();
  }

  private void setRank(TaskTickets task, long rank) {
    readyTasks.remove(task);
    task.rank = rank;
    if (!skippedTasks.contains(task)) {
      readyTasks.add(task);
    }
  }

  private TaskTickets getTask(Ticket ticket) {
    return requireNonNull(tasksByInstance.get(getTaskInstance(ticket)));
  }

  private static long getTaskInstance(Ticket ticket) {
    return ticket.step.getTask().getInstance();
  }
}
