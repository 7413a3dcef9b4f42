package dev.baton.core.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The pending timers of a shard. Every replica keeps it current, so a new leader scans nothing. */
public final class TimerQueue {
  /** The step index of the timer for a task's own timeout. */
  public static final int TASK_TIMEOUT_INDEX = -1;

  /** A deadline of a task or one of its steps. */
  public record Timer(long dueAtMillis, Task task, int stepIndex) {}

  private final NavigableSet<Timer> timers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::dueAtMillis)
              .thenComparingLong(timer -> timer.task().getInstance())
              .thenComparingInt(Timer::stepIndex));

  /** Returns the timers, earliest first. */
  public Collection<Timer> getTimers() {
    return Collections.unmodifiableSet(timers);
  }

  void setScheduled(Timer timer, boolean isScheduled) {
    if (isScheduled) {
      timers.add(timer);
    } else {
      timers.remove(timer);
    }
  }
}
