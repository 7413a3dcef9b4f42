package dev.baton.testkit;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Simulated time, with the actions that are scheduled in it. */
final class SimulatedClock implements InstantSource {
  private record Action(long dueAtMillis, long sequence, Runnable runnable) {}

  private final Queue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::dueAtMillis).thenComparingLong(Action::sequence));
  private final Instant startTime;
  private volatile long elapsedMillis;
  private long nextSequence;

  SimulatedClock(Instant startTime) {
    this.startTime = startTime;
  }

  @Override
  public Instant instant() {
    return startTime.plusMillis(elapsedMillis);
  }

  long getElapsedMillis() {
    return elapsedMillis;
  }

  void scheduleAction(long delayMillis, Runnable runnable) {
    actions.add(new Action(elapsedMillis + delayMillis, nextSequence++, runnable));
  }

  /** Returns false if no action is due. */
  boolean runDueAction() {
    if (actions.isEmpty() || actions.element().dueAtMillis() > elapsedMillis) {
      return false;
    }
    actions.remove().runnable().run();
    return true;
  }

  /** Advances by {@code maxMillis}, or less if an action is due earlier. */
  void advanceTime(long maxMillis) {
    long nextDueMillis = actions.isEmpty() ? Long.MAX_VALUE : actions.element().dueAtMillis();
    long targetMillis = Math.min(elapsedMillis + maxMillis, nextDueMillis);
    elapsedMillis = targetMillis;
  }
}
