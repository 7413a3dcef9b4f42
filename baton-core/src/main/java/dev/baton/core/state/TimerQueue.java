package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;

import dev.baton.core.memory.RecordPool;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.TreeSet;

/**
 * The pending timers of a shard, in a timing wheel of two levels. Every replica keeps it current,
 * so a new leader scans nothing. Only a leader sorts the timers, and only those that are about to
 * be due.
 */
public final class TimerQueue {
  /** The step index of the timer for a task's own timeout. */
  public static final int TASK_TIMEOUT_INDEX = -1;

  private static final long TICK_MILLIS = 1_024;

  /** A list of the first level covers a tick, and one of the second a turn of the first. */
  private static final int LISTS_PER_LEVEL = 1_024;

  /** Holds the unsorted timers up to {@link #currentTick}. */
  private static final int DUE_LIST = 2 * LISTS_PER_LEVEL;

  // The offsets in a timer's record.
  private static final int DUE_AT_MILLIS = 0;
  private static final int TASK_NUMBER = 8;
  private static final int STEP_INDEX = 12;
  private static final int NEXT = 16;

  /** The previous timer, the complement of the list's index for its head, or NONE once sorted. */
  private static final int PREVIOUS = 20;

  private static final int RECORD_BYTES = 24;

  /** A deadline of a task or one of its steps. */
  public record Timer(long dueAtMillis, Task task, int stepIndex) {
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

  private final RecordPool records = new RecordPool(RECORD_BYTES, 8 << 10);
  private final int[] listHeads = new int[DUE_LIST + 1];
  private final NavigableSet<Timer> sortedTimers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::getDueAtMillis)
              .thenComparingInt(Timer::getStepIndex)
              .thenComparingLong(timer -> timer.getTask().getInstance()));
  private final TaskMemory memory;
  private long currentTick;

  TimerQueue(TaskMemory memory) {
    this.memory = memory;
  }

  /** Returns a view of the timers that are due at {@code nowMillis}, earliest first. */
  public SequencedCollection<Timer> listDueTimers(long nowMillis) {
    advanceWheel(nowMillis);
    for (int number = takeList(DUE_LIST); number != NONE; number = records.getInt(number, NEXT)) {
      records.putInt(number, PREVIOUS, NONE);
      sortedTimers.add(buildTimer(number));
    }
    if (sortedTimers.isEmpty()) {
      return Collections.emptyNavigableSet();
    }
    var bound = new Timer(nowMillis, sortedTimers.first().getTask(), Integer.MAX_VALUE);
    return Collections.unmodifiableNavigableSet(sortedTimers.headSet(bound, false));
  }

  /** Moves the timers that are near {@code nowMillis} one level down. */
  void advanceWheel(long nowMillis) {
    long tick = nowMillis / TICK_MILLIS;
    if (tick - currentTick > listHeads.length) {
      currentTick = tick;
      for (int list = 0; list < DUE_LIST; list++) {
        relinkTimers(list);
      }
    }
    while (currentTick < tick) {
      currentTick++;
      if (currentTick % LISTS_PER_LEVEL == 0) {
        relinkTimers(selectSecondLevelList(currentTick));
      }
      relinkTimers((int) (currentTick % LISTS_PER_LEVEL));
    }
  }

  /**
   * Adds, moves or removes the timer with {@code number}, and returns its new number. {@link
   * RecordPool#NONE} and {@link Long#MAX_VALUE} stand for no timer.
   */
  int replaceTimer(int number, long dueAtMillis, Task task, int stepIndex) {
    if (number != NONE) {
      if (records.getLong(number, DUE_AT_MILLIS) == dueAtMillis) {
        return number;
      }
      unlinkTimer(number);
      records.releaseRecord(number);
    }
    if (dueAtMillis == Long.MAX_VALUE) {
      return NONE;
    }
    int newNumber = records.allocateRecord();
    records.putLong(newNumber, DUE_AT_MILLIS, dueAtMillis);
    records.putInt(newNumber, TASK_NUMBER, task.number);
    records.putInt(newNumber, STEP_INDEX, stepIndex);
    linkTimer(newNumber);
    return newNumber;
  }

  private void linkTimer(int number) {
    int list = selectList(records.getLong(number, DUE_AT_MILLIS) / TICK_MILLIS);
    int next = listHeads[list];
    records.putInt(number, NEXT, next);
    records.putInt(number, PREVIOUS, ~list);
    if (next != NONE) {
      records.putInt(next, PREVIOUS, number);
    }
    listHeads[list] = number;
  }

  private void unlinkTimer(int number) {
    int previous = records.getInt(number, PREVIOUS);
    if (previous == NONE) {
      sortedTimers.remove(buildTimer(number));
      return;
    }
    int next = records.getInt(number, NEXT);
    if (previous < 0) {
      listHeads[~previous] = next;
    } else {
      records.putInt(previous, NEXT, next);
    }
    if (next != NONE) {
      records.putInt(next, PREVIOUS, previous);
    }
  }

  /** A timer beyond a turn of the second level, which takes 12 days, returns to the same list. */
  private void relinkTimers(int list) {
    for (int number = takeList(list); number != NONE; ) {
      int next = records.getInt(number, NEXT);
      linkTimer(number);
      number = next;
    }
  }

  private int takeList(int list) {
    int head = listHeads[list];
    listHeads[list] = NONE;
    return head;
  }

  private int selectList(long tick) {
    if (tick <= currentTick) {
      return DUE_LIST;
    }
    return tick - currentTick < LISTS_PER_LEVEL
        ? (int) (tick % LISTS_PER_LEVEL)
        : selectSecondLevelList(tick);
  }

  private static int selectSecondLevelList(long tick) {
    return LISTS_PER_LEVEL + (int) (tick / LISTS_PER_LEVEL % LISTS_PER_LEVEL);
  }

  private Timer buildTimer(int number) {
    return new Timer(
        records.getLong(number, DUE_AT_MILLIS),
        memory.getTask(records.getInt(number, TASK_NUMBER)),
        records.getInt(number, STEP_INDEX));
  }
}
