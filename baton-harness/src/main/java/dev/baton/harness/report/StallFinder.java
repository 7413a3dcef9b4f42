package dev.baton.harness.report;

import static dev.baton.harness.check.TimeSeries.RESOLUTION_NANOS;

import dev.baton.harness.check.Measurements;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;

/** Finds the stalls: the periods in which over 0.1% of the live tasks have an overdue call. */
record TakeoverFinder(LongToIntFunction liveTaskCounts, LongToIntFunction overdueTaskCounts) {
  TakeoverFinder(Measurements measurements) {
    this(measurements.liveTasks.computeCounts(), measurements.overdueTasks.computeCounts());
  }

  /** Returns the end of each stall in a period. The last one may outlast the period. */
  List<Long> findStallEnds(long fromNanos, long toNanos) {
    List<Long> endNanos = new ArrayList<>();
    boolean wasStalled = false;
    for (long timeNanos = fromNanos;
        timeNanos < toNanos || wasStalled;
        timeNanos += RESOLUTION_NANOS) {
      if (wasStalled && !isStalled(timeNanos)) {
        endNanos.add(timeNanos);
      }
      wasStalled = isStalled(timeNanos);
    }
    return endNanos;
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
