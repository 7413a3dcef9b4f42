package dev.baton.simulation.raft;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated clock, its event queue and the only source of randomness. */
public final class Scheduler {
  private record Task(long timeMillis, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  final SplittableRandom random;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowMillis;
  private long taskCount;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getNowMillis() {
    return nowMillis;
  }

  public long getTaskCount() {
    return taskCount;
  }

  public void scheduleTask(long delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, taskCount++, action));
  }

  void repeatTask(long intervalMillis, Runnable action) {
    scheduleTask(
        intervalMillis,
        () -> {
          action.run();
          repeatTask(intervalMillis, action);
        });
  }

  public void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!tasks.isEmpty() && tasks.peek().timeMillis() <= endMillis) {
      Task task = tasks.poll();
      nowMillis = task.timeMillis();
      task.action().run();
    }
    nowMillis = endMillis;
  }

  /** Returns whether {@code condition} became true within {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis >= deadlineMillis) {
        return false;
      }
      runFor(5);
    }
    return true;
  }

  /** Returns a number from {@code minimum} to {@code maximum}, both included. */
  public int drawInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  public long drawLong() {
    return random.nextLong();
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static double drawValue(SplittableRandom random, double... values) {
    return values[random.nextInt(values.length)];
  }
}
