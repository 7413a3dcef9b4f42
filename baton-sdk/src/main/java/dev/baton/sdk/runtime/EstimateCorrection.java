package dev.baton.sdk.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Scales the cache's estimate to the live heap that the collector measures. The estimate counts
 * every result that a task has read, although most code soon drops them, and it lacks whatever the
 * code allocates itself.
 *
 * <p>A concurrent collector reports the old generation several times in each cycle, at first with
 * its garbage, so the measurement is the lowest report of a cycle.
 */
final class EstimateCorrection {
  /** Limits the error when the tasks start to retain more than the measured ones did. */
  static final double MIN_FACTOR = 0.25;

  /** Leaves the tasks a part of a heap that the rest of the application has filled. */
  static final double MAX_FACTOR = 16;

  /** A cycle has ended when this many collections have not reported the old generation. */
  static final int QUIET_COLLECTION_COUNT = 3;

  /** A measurement is also due after this many collections, for cycles that have no gap. */
  static final int MAX_CYCLE_COLLECTION_COUNT = 24;

  /**
   * Cycles without a gap show that the collector lacks room. The live heap then counts this many
   * times, which saves more marking than it costs replays. See journal/worker-runtime.md.
   */
  static final double CONTINUOUS_CYCLE_WEIGHT = 1.5;

  /** A report above this fraction counts at once, even if it includes garbage. */
  private static final double FULL_HEAP_FRACTION = 0.9;

  /**
   * @param oldBytes the old generation's size after its latest collection
   * @param collectionCount the number of collections of any generation
   */
  record HeapSample(long usedBytes, long oldBytes, long collectionCount) {}

  private record Report(long oldBytes, long estimatedBytes) {}

  private final long maxHeapBytes;
  private volatile double factor = 1;
  private volatile double weight = 1;
  private long lastOldBytes;
  private long lastReportCollection;
  private long firstReportCollection;

  /** Null between cycles. */
  private @Nullable Report lowestReport;

  EstimateCorrection(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Must be called by one thread, at least as often as most collections. */
  void recordSample(HeapSample sample, long estimatedBytes) {
    long collection = sample.collectionCount();
    if (sample.oldBytes() != lastOldBytes) {
      lastOldBytes = sample.oldBytes();
      lastReportCollection = collection;
      if (lowestReport == null) {
        firstReportCollection = collection;
      }
      if (lowestReport == null || lastOldBytes < lowestReport.oldBytes()) {
        lowestReport = new Report(lastOldBytes, estimatedBytes);
      }
    }
    if (lowestReport != null) {
      boolean hasEnded = collection - lastReportCollection >= QUIET_COLLECTION_COUNT;
      boolean isContinuous = collection - firstReportCollection >= MAX_CYCLE_COLLECTION_COUNT;
      if (hasEnded || isContinuous || lowestReport.oldBytes() > FULL_HEAP_FRACTION * maxHeapBytes) {
        weight = isContinuous ? CONTINUOUS_CYCLE_WEIGHT : 1;
        applyMeasurement(lowestReport);
        lowestReport = null;
      }
    }
    // The used heap is an upper bound of what the tasks retain.
    factor = Math.min(factor, computeFactor(sample.usedBytes(), estimatedBytes));
  }

  long correctEstimate(long estimatedBytes) {
    return (long) (weight * factor * estimatedBytes);
  }

  /** While the heap has room, what exceeds the estimate may belong to the application. */
  private void applyMeasurement(Report report) {
    double measuredFactor = computeFactor(report.oldBytes(), report.estimatedBytes());
    factor =
        report.oldBytes() > maxHeapBytes / 2
            ? measuredFactor
            : Math.min(measuredFactor, Math.max(1, factor));
  }

  private static double computeFactor(long heapBytes, long estimatedBytes) {
    return Math.clamp((double) heapBytes / Math.max(1, estimatedBytes), MIN_FACTOR, MAX_FACTOR);
  }
}
