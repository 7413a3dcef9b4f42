package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pending timers of a shard. Every replica keeps it current, so a new leader scans nothing.
 * Timers wait in unsorted buckets, and only a leader sorts those that are about to be due.
 */
public final class TimerQueue {
  /** The step index of the timer for a task's own timeout. */
  public static final int TASK_TIMEOUT_INDEX = -1;

  private static final long BUCKET_MILLIS = 1_024;

  /** A deadline of a task or one of its steps. */
  public static final class Timer extends IntrusiveSet.Element {
    private final long dueAtMillis;
    private final Task task;
    private final int stepIndex;

    /** Null once the timer has been sorted. */
    private @Nullable IntrusiveSet<Timer> bucket;

    private Timer(long dueAtMillis, Task task, int stepIndex) {
      this.dueAtMillis = dueAtMillis;
      this.task = task;
      this.stepIndex = stepIndex;
    }

    public long getDueAtMillis() {
      return dueAtMillis;
    }

    public Task getTask() {
      return task;
    }

    public int getStepIndex() {
      return stepIndex;
    }
  }

  private final Map<Long, IntrusiveSet<Timer>> bucketsByNumber = new HashMap<>();
  private final NavigableSet<Long> bucketNumbers = new TreeSet<>();
  private final NavigableSet<Timer> sortedTimers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::getDueAtMillis)
              .thenComparingInt(Timer::getStepIndex)
              .thenComparingLong(timer -> timer.task.getInstance()));

  /** Returns a view of the timers that are due at {@code nowMillis}, earliest first. */
  public SequencedCollection<Timer> listDueTimers(long nowMillis) {
    while (!bucketNumbers.isEmpty() && bucketNumbers.first() <= nowMillis / BUCKET_MILLIS) {
      for (Timer timer :
          requireNonNull(bucketsByNumber.remove(bucketNumbers.removeFirst())).getElements()) {
        timer.bucket = null;
        sortedTimers.add(timer);
      }
    }
    if (sortedTimers.isEmpty()) {
      return Collections.emptyNavigableSet();
    }
    var bound = new Timer(nowMillis, sortedTimers.first().task, Integer.MAX_VALUE);
    return Collections.unmodifiableNavigableSet(sortedTimers.headSet(bound, false));
  }

  Timer addTimer(long dueAtMillis, Task task, int stepIndex) {
    var timer = new Timer(dueAtMillis, task, stepIndex);
    timer.bucket =
        bucketsByNumber.computeIfAbsent(
            dueAtMillis / BUCKET_MILLIS,
            number -> {
              bucketNumbers.add(number);
              return new IntrusiveSet<>();
            });
    timer.bucket.add(timer);
    return timer;
  }

  void removeTimer(Timer timer) {
    IntrusiveSet<Timer> bucket = timer.bucket;
    if (bucket == null) {
      sortedTimers.remove(timer);
      return;
    }
    bucket.remove(timer);
    if (bucket.getElements().isEmpty()) {
      bucketsByNumber.remove(timer.dueAtMillis / BUCKET_MILLIS);
      bucketNumbers.remove(timer.dueAtMillis / BUCKET_MILLIS);
    }
  }
}
