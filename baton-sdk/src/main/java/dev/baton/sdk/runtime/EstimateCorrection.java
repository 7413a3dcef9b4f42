package dev.baton.sdk.runtime;

import java.time.Duration;

/**
 * Scales the cache's estimate down as far as the JVM's heap use shows it to be too high. The
 * estimate counts every result that a task has read, although most code soon drops them.
 *
 * <p>The used heap is an upper bound of what the tasks retain, so each sample is an upper bound of
 * the true factor. The lowest recent one follows a collection of the old generation.
 */
final class EstimateCorrection {
  /** A sample counts for one to two periods, which span a marking cycle of a loaded worker. */
  static final Duration PERIOD = Duration.ofMinutes(2);

  /** Limits the error when the tasks start to retain more than the sampled ones did. */
  private static final double MIN_FACTOR = 0.5;

  /** A collection that leaves this fraction of the heap in use invalidates all samples. */
  private static final double FULL_HEAP_FRACTION = 0.8;

  private final long maxHeapBytes;
  private long periodStartNanos;
  private long lastUsedBytes;
  private double currentPeriodFactor = 1;
  private volatile double factor = 1;

  EstimateCorrection(long maxHeapBytes, long nowNanos) {
    this.maxHeapBytes = maxHeapBytes;
    periodStartNanos = nowNanos;
  }

  /** Must be called by one thread, several times between two collections. */
  void recordSample(long nowNanos, long estimatedBytes, long usedHeapBytes) {
    boolean hasCollected = usedHeapBytes < lastUsedBytes;
    lastUsedBytes = usedHeapBytes;
    if (hasCollected && usedHeapBytes > FULL_HEAP_FRACTION * maxHeapBytes) {
      currentPeriodFactor = 1;
      factor = 1;
      return;
    }
    if (nowNanos - periodStartNanos >= PERIOD.toNanos()) {
      periodStartNanos = nowNanos;
      factor = currentPeriodFactor;
      currentPeriodFactor = 1;
    }
    double sampleFactor =
        Math.max(MIN_FACTOR, (double) usedHeapBytes / Math.max(1, estimatedBytes));
    currentPeriodFactor = Math.min(currentPeriodFactor, sampleFactor);
    factor = Math.min(factor, currentPeriodFactor);
  }

  long correctEstimate(long estimatedBytes) {
    return (long) (factor * estimatedBytes);
  }
}
