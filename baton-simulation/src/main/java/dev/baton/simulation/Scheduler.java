package dev.baton.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/** Simulated time, the event queue and the only source of randomness. */
final class Scheduler {
  private record Event(long timeMillis, long sequence, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final SplittableRandom random;
  private long nowMillis;
  private long eventCount;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long getMillis() {
    return nowMillis;
  }

  long getEventCount() {
    return eventCount;
  }

  void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }

  /** Returns a number from {@code minimum} to {@code maximum}, both included. */
  int drawInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  long drawLong() {
    return random.nextLong();
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
