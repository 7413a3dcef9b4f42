package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.DelayMeter;
import dev.baton.core.port.MinimumCommitLatency;
import java.util.List;

/** Separates the latency that the network needs from the delay beyond it. */
final class LatencyBaseline {
  private final MinimumCommitLatency minimum = new MinimumCommitLatency();
  private long baselineMillis;

  long getBaselineMillis() {
    return baselineMillis;
  }

  /** Returns by how much the median of {@code meters} exceeds the baseline. */
  long sampleExcessMillis(List<DelayMeter> meters, long nowNanos) {
    // The age of a pending request would lower the minimum.
    long answeredMillis =
        LoadMonitor.computeMedian(
            meters.stream()
                .mapToLong(meter -> meter.getAnsweredDelayMillis(nowNanos))
                .filter(millis -> millis > 0));
    if (answeredMillis > 0) {
      long excessNanos = minimum.recordSample(MILLISECONDS.toNanos(answeredMillis), nowNanos);
      baselineMillis = answeredMillis - NANOSECONDS.toMillis(excessNanos);
    }
    long currentMillis =
        LoadMonitor.computeMedian(
            meters.stream()
                .mapToLong(meter -> meter.getDelayMillis(nowNanos))
                .filter(millis -> millis > 0));
    return Math.max(0, currentMillis - baselineMillis);
  }
}
