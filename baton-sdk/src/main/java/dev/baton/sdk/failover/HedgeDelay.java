package dev.baton.sdk.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * A multiple of the normal latency. That follows a falling mean at once and a rising one slowly, so
 * that a server which has become slow is still compared with its earlier latency.
 */
final class HedgeDelay {
  private static final double NORMAL_LATENCY_MULTIPLE = 4;

  /** Longer than an ordinary garbage collection. */
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Leaves a first request the time to connect. */
  private static final long INITIAL_DELAY_NANOS = SECONDS.toNanos(1);

  private static final double SAMPLE_WEIGHT = 1.0 / 16;
  private static final double DOUBLING_TIME_NANOS = SECONDS.toNanos(30);

  private long sampleCount;
  private double meanNanos;
  private double delayNanos = INITIAL_DELAY_NANOS;
  private long lastSampleNanos;

  void recordLatency(long latencyNanos, long nowNanos) {
    long elapsedNanos = sampleCount++ == 0 ? 0 : Math.max(0, nowNanos - lastSampleNanos);
    lastSampleNanos = nowNanos;
    meanNanos += (latencyNanos - meanNanos) * Math.max(SAMPLE_WEIGHT, 1.0 / sampleCount);
    double maxDelayNanos = delayNanos * Math.pow(2, elapsedNanos / DOUBLING_TIME_NANOS);
    delayNanos =
        Math.clamp(
            Math.min(NORMAL_LATENCY_MULTIPLE * meanNanos, maxDelayNanos),
            (double) MIN_DELAY_NANOS,
            (double) FailoverRequest.FAILOVER_DELAY.toNanos());
  }

  long getDelayNanos() {
    return (long) delayNanos;
  }
}
