package dev.baton.harness.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/** A count that changes over time. Changes can be added in any order. */
public final class TimeSeries {
  public static final long RESOLUTION_NANOS = 10 * Times.MILLISECOND;

  private final long originNanos;
  // Bucket 0 holds every change up to the origin.
  private final IntArrayList changesByBucket = IntArrayList.of(0);

  TimeSeries(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Returns the count as a function of the time. */
  public LongToIntFunction computeCounts() {
    int[] counts = changesByBucket.toIntArray();
    Arrays.parallelPrefix(counts, Integer::sum);
    return timeNanos -> counts[Math.min(findBucket(timeNanos), counts.length - 1)];
  }

  void addChange(long timeNanos, int change) {
    if (Times.hasHappened(timeNanos)) {
      addToBucket(findBucket(timeNanos), change);
    }
  }

  /** Raises the count by one from {@code fromNanos} until {@code toNanos}. */
  void addInterval(long fromNanos, long toNanos) {
    if (fromNanos < toNanos) {
      addChange(fromNanos, 1);
      addChange(toNanos, -1);
    }
  }

  void addAll(TimeSeries other) {
    for (int bucket = other.changesByBucket.size() - 1; bucket >= 0; bucket--) {
      addToBucket(bucket, other.changesByBucket.getInt(bucket));
    }
  }

  private int findBucket(long timeNanos) {
    return Math.clamp(
        Math.ceilDiv(timeNanos - originNanos, RESOLUTION_NANOS), 0, Integer.MAX_VALUE);
  }

  private void addToBucket(int bucket, int change) {
    while (bucket >= changesByBucket.size()) {
      changesByBucket.add(0);
    }
    changesByBucket.elements()[bucket] += change;
  }
}
