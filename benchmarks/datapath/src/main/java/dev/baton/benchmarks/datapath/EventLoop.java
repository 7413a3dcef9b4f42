package dev.baton.benchmarks.datapath;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/** Runs actions on a simulated clock, in the order of their times. */
final class EventLoop {
  private record Event(long dueAtMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueAtMillis).thenComparingLong(Event::sequence));
  private long nowMillis;
  private long lastSequence;

  long getMillis() {
    return nowMillis;
  }

  void scheduleAction(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + Math.max(0, delayMillis), ++lastSequence, action));
  }

  void repeatAction(LongSupplier delayMillis, Runnable action) {
    scheduleAction(
        delayMillis.getAsLong(),
        () -> {
          action.run();
          repeatAction(delayMillis, action);
        });
  }

  void runUntil(long endMillis) {
    while (!events.isEmpty() && events.element().dueAtMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.dueAtMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }
}
