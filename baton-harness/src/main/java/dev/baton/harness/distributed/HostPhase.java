package dev.baton.harness.distributed;

import dev.baton.harness.check.Times;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The samples of one host from a phase that began at {@code startNanos}, in ascending order. */
record HostPhase(String hostName, long startNanos, List<HostSample> samples) {
  private static final double MAX_NORMAL_CALL_DELAY_SECONDS = 0.25;

  double sumValues(ToDoubleFunction<HostSample> value) {
    return samples.stream().mapToDouble(value).sum();
  }

  double computeRate(ToDoubleFunction<HostSample> value) {
    return sumValues(value) * Times.SECOND / sumValues(HostSample::intervalNanos);
  }

  /** Returns {@code nanos} as a percentage of the time of the machine's cores. */
  double computeCorePercent(ToDoubleFunction<HostSample> nanos) {
    return 100 * sumValues(nanos) / sumValues(sample -> sample.machine().computeTotalNanos());
  }

  double computeMeanMillis(String histogramName) {
    return 1000
        * sumValues(sample -> sample.getMetric(histogramName + "_sum"))
        / sumValues(sample -> sample.getMetric(histogramName + "_count"));
  }

  /** Returns from when on the server reached all leaders and sent its calls without a backlog. */
  double computeNormalSeconds() {
    return computeSettlingSeconds(
        sample ->
            !sample.metrics().isEmpty()
                && sample.getMetric("baton_leaderless_shards") == 0
                && sample.getMetric("baton_call_delay_seconds_sum")
                    <= MAX_NORMAL_CALL_DELAY_SECONDS
                        * sample.getMetric("baton_call_delay_seconds_count"));
  }

  double computeReadySeconds() {
    return computeSettlingSeconds(sample -> sample.getMetric("baton_ready") == 1);
  }

  /** Returns when the server first led as many shards as at the end, or infinity if none. */
  double computeLeadingSeconds() {
    double finalCount = getFinalLeaderCount();
    return samples.stream()
        .filter(sample -> sample.getMetric("baton_shard_leaders") >= Math.max(finalCount, 1))
        .mapToDouble(this::computeElapsedSeconds)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  double getFinalLeaderCount() {
    return samples.getLast().getMetric("baton_shard_leaders");
  }

  /** Returns the time of the last sample that violates {@code condition}; infinity if the final. */
  private double computeSettlingSeconds(Predicate<HostSample> condition) {
    if (!condition.test(samples.getLast())) {
      return Double.POSITIVE_INFINITY;
    }
    return samples.stream()
        .filter(condition.negate())
        .mapToDouble(this::computeElapsedSeconds)
        .max()
        .orElse(0);
  }

  private double computeElapsedSeconds(HostSample sample) {
    return (double) (sample.timeNanos() - startNanos) / Times.SECOND;
  }
}
