package dev.baton.core.leader;

import java.util.stream.LongStream;

/** Bounds of the true value among one reading from each region, of which one may be arbitrary. */
final class Medians {
  private Medians() {}

  /** Returns the highest value that a majority of {@code readings} has reached. */
  static long computeLowMedian(LongStream readings) {
    long[] sorted = readings.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }

  /** Returns the lowest value that a majority of {@code readings} has not passed. */
  static long computeHighMedian(LongStream readings) {
    long[] sorted = readings.sorted().toArray();
    return sorted[sorted.length / 2];
  }
}
