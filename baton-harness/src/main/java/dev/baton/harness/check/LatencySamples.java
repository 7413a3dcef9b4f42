package dev.baton.harness.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  /**
   * Returns a histogram for each window of {@code windowNanos} in {@code period}, in steps of 100
   * ms. A shorter period is one window.
   */
  public Stream<Histogram> streamWindows(Range<Long> period, long windowNanos) {
    long firstBucket = Math.floorDiv(period.lowerEndpoint() + BUCKET_NANOS / 2, BUCKET_NANOS);
    long endBucket = Math.floorDiv(period.upperEndpoint() + BUCKET_NANOS / 2, BUCKET_NANOS);
    long bucketCount = Math.min(windowNanos / BUCKET_NANOS, endBucket - firstBucket);
    return LongStream.rangeClosed(firstBucket, endBucket - bucketCount)
        .mapToObj(
            startBucket -> {
              var histogram = new Histogram(3);
              for (long bucket = startBucket; bucket < startBucket + bucketCount; bucket++) {
                IntArrayList micros = microsByBucket.get(bucket);
                if (micros != null) {
                  micros.forEach(histogram::recordValue);
                }
              }
              return histogram;
            });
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
