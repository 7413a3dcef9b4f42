package dev.baton.harness.check;

import com.google.common.collect.RangeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.HdrHistogram.Histogram;

/** Latencies by the time at which they began, so that periods can be chosen afterward. */
public final class LatencySamples {
  /** The recorded latency of an operation that never ended. */
  public static final int UNBOUNDED_MICROS = Integer.MAX_VALUE;

  private static final long BUCKET_NANOS = 100 * Times.MILLISECOND;

  private final Long2ObjectMap<IntArrayList> microsByBucket = new Long2ObjectOpenHashMap<>();

  /** Returns the latencies, in microseconds, that began in {@code periods}. */
  public Histogram createHistogram(RangeSet<Long> periods) {
    var histogram = new Histogram(3);
    for (var bucket : microsByBucket.long2ObjectEntrySet()) {
      if (periods.contains(bucket.getLongKey() * BUCKET_NANOS + BUCKET_NANOS / 2)) {
        bucket.getValue().forEach(histogram::recordValue);
      }
    }
    return histogram;
  }

  void addSample(long startNanos, long endNanos) {
    getBucket(Math.floorDiv(startNanos, BUCKET_NANOS))
        .add(Math.clamp((endNanos - startNanos) / 1000, 0, UNBOUNDED_MICROS));
  }

  void addAll(LatencySamples other) {
    other.microsByBucket.forEach((bucketIndex, micros) -> getBucket(bucketIndex).addAll(micros));
  }

  private IntArrayList getBucket(long bucketIndex) {
    return microsByBucket.computeIfAbsent(bucketIndex, _ -> new IntArrayList());
  }
}
