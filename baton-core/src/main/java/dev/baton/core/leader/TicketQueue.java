package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.baton.core.leader.WaitingCalls.Ticket;
import dev.baton.core.state.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tickets that wait for one action at one provider. Tasks are served in order of rank and then
 * round-robin, so a ticket does not wait for another task's whole backlog. {@link #setFifoOrder}
 * ignores the ranks.
 */
final class TicketQueue {
  /** So many of a task's parallel first attempts keep its rank, so that the task can continue. */
  static final int MAX_RANKED_TICKET_COUNT = 8;

  private static final class TaskTickets {
    final NavigableSet<Ticket> tickets = new TreeSet<>(WaitingCalls.TICKET_ORDER);
    final long taskInstance;
    final String taskType;
    long rank = Long.MAX_VALUE;
    int servedCount;

    TaskTickets(Task task) {
      taskInstance = task.getInstance();
      taskType = task.getHeader().getType();
    }
  }

  // In the order in which the tasks arrived or were last served.
  private final SequencedMap<Long, TaskTickets> tasksByInstance = new LinkedHashMap<>();
  // Invariant: each task with tickets is in exactly one of these two sets.
  private final NavigableSet<TaskTickets> readyTasks =
      new TreeSet<>(
          Comparator.<TaskTickets>comparingLong(task -> task.rank)
              .thenComparingLong(task -> task.taskInstance));
  private final Set<TaskTickets> skippedTasks = new HashSet<>();
  private final WaitingCalls.Action action;
  private final Multiset<String> taskCountsByType = HashMultiset.create();
  private boolean isFifoOrder;
  private long lastRank;
  private int ticketCount;
  private long scheduledAtSumMillis;

  TicketQueue(WaitingCalls.Action action) {
    this.action = action;
  }

  void setFifoOrder(boolean isFifoOrder) {
    this.isFifoOrder = isFifoOrder;
  }

  /** Returns a rank behind every queued ticket. A negative rank precedes all of these. */
  long createLastRank() {
    return ++lastRank;
  }

  void addTicket(Ticket ticket) {
    TaskTickets task =
        tasksByInstance.computeIfAbsent(
            getTaskInstance(ticket), unused -> new TaskTickets(ticket.step.getTask()));
    if (task.tickets.isEmpty()) {
      taskCountsByType.add(task.taskType);
    }
    task.tickets.add(ticket);
    ticketCount++;
    scheduledAtSumMillis += ticket.scheduledAtMillis;
    lastRank = Math.max(lastRank, ticket.sortKey);
    if (ticket.sortKey < task.rank
        && (action != WaitingCalls.Action.SEND || task.servedCount == 0)) {
      setRank(task, ticket.sortKey);
    }
  }

  void removeTicket(Ticket ticket) {
    TaskTickets task = getTask(ticket);
    boolean wasFirst = task.tickets.first().equals(ticket);
    task.tickets.remove(ticket);
    ticketCount--;
    scheduledAtSumMillis -= ticket.scheduledAtMillis;
    if (task.tickets.isEmpty()) {
      taskCountsByType.remove(task.taskType);
      tasksByInstance.remove(task.taskInstance);
      readyTasks.remove(task);
      skippedTasks.remove(task);
    } else if (wasFirst) {
      task.servedCount++;
      tasksByInstance.putLast(task.taskInstance, task);
      setRank(task, computeNextRank(task));
    }
  }

  private long computeNextRank(TaskTickets task) {
    long nextRank = task.tickets.first().sortKey;
    return switch (action) {
      case SEND -> task.servedCount < MAX_RANKED_TICKET_COUNT ? task.rank + 1 : createLastRank();
      // Resends after a takeover keep their priority. Status queries do not, because one task's
      // backlog could take their small budget for minutes.
      case RESEND, QUERY_OR_RESEND -> nextRank < 0 ? nextRank : createLastRank();
      case QUERY -> createLastRank();
    };
  }

  int getTicketCount() {
    return ticketCount;
  }

  long computeAgeSumMillis(long nowMillis) {
    return nowMillis * ticketCount - scheduledAtSumMillis;
  }

  int countTasks(String taskType) {
    return taskCountsByType.count(taskType);
  }

  /** Returns whether a new ticket of {@code task} with {@code rank} would be served first. */
  boolean isFirstRank(Task task, long rank) {
    return readyTasks.isEmpty()
        || (!isFifoOrder
            && rank < readyTasks.first().rank
            && !tasksByInstance.containsKey(task.getInstance()));
  }

  @Nullable Ticket findFirstTicket() {
    if (readyTasks.isEmpty()) {
      return null;
    }
    TaskTickets first =
        isFifoOrder
            ? Iterables.find(tasksByInstance.values(), task -> !skippedTasks.contains(task))
            : readyTasks.first();
    return requireNonNull(first).tickets.first();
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
