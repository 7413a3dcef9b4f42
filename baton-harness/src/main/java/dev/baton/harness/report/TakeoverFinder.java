package dev.baton.harness.report;

import static dev.baton.harness.check.TimeSeries.RESOLUTION_NANOS;

import dev.baton.harness.check.Measurements;
import java.util.function.LongToIntFunction;

/** Finds the stalls: the periods in which over 0.1% of the live tasks have an overdue call. */
record TakeoverFinder(LongToIntFunction liveTaskCounts, LongToIntFunction overdueTaskCounts) {
  TakeoverFinder(Measurements measurements) {
    this(measurements.liveTasks.computeCounts(), measurements.overdueTasks.computeCounts());
  }

  /**
   * Returns the end of the last stall in a period, which may outlast it; else {@code fromNanos}.
   */
  long findLastStallEnd(long fromNanos, long toNanos) {
    long endNanos = fromNanos;
    for (long timeNanos = fromNanos;
        timeNanos < toNanos || timeNanos == endNanos;
        timeNanos += RESOLUTION_NANOS) {
      if (isStalled(timeNanos)) {
        endNanos = timeNanos + RESOLUTION_NANOS;
      }
    }
    return endNanos;
  }

  int countStalls(long fromNanos, long toNanos) {
    int stallCount = 0;
    boolean wasStalled = false;
    for (long timeNanos = fromNanos; timeNanos < toNanos; timeNanos += RESOLUTION_NANOS) {
      stallCount += isStalled(timeNanos) && !wasStalled ? 1 : 0;
      wasStalled = isStalled(timeNanos);
    }
    return stallCount;
  }

  int findPeakOverdueCount(long fromNanos, long toNanos) {
    int peakCount = 0;
    for (long timeNanos = fromNanos; timeNanos < toNanos; timeNanos += RESOLUTION_NANOS) {
      peakCount = Math.max(peakCount, overdueTaskCounts.applyAsInt(timeNanos));
    }
    return peakCount;
  }

  private boolean isStalled(long timeNanos) {
    return 1000L * overdueTaskCounts.applyAsInt(timeNanos) > liveTaskCounts.applyAsInt(timeNanos);
  }
}
