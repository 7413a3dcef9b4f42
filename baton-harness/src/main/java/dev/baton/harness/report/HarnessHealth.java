package dev.baton.harness.report;

import static dev.baton.harness.check.Times.MILLISECOND;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.RequestsOmitted;
import java.util.List;

/**
 * Whether the load generator and the providers kept up during the measurement.
 *
 * @param laggingFraction the part of the time that one of their threads spent in lags over 50 ms
 */
public record HarnessHealth(
    boolean keptUp, double maxLagMillis, double laggingFraction, long omittedRequestCount) {
  private static final long SIGNIFICANT_LAG_NANOS = 50 * MILLISECOND;
  // Beyond this the harness's own lag can determine a 99th percentile.
  private static final double MAX_LAGGING_FRACTION = 0.01;

  static HarnessHealth assessRun(RunDescription run, HistoryChecker.Result result) {
    var measuredPeriod = Range.closed(run.measurementStartNanos(), run.measurementEndNanos());
    List<HarnessLagged> lags =
        result
            .streamRunEvents(HarnessLagged.class)
            .filter(lag -> measuredPeriod.contains(lag.timeNanos()))
            .toList();
    RangeSet<Long> laggingPeriods = TreeRangeSet.create();
    lags.stream()
        .filter(lag -> lag.lagNanos() > SIGNIFICANT_LAG_NANOS)
        .forEach(
            lag ->
                laggingPeriods.add(
                    Range.closed(lag.timeNanos() - lag.lagNanos(), lag.timeNanos())));
    double laggingFraction =
        laggingPeriods.asRanges().stream()
                .mapToDouble(period -> (double) (period.upperEndpoint() - period.lowerEndpoint()))
                .sum()
            / (run.measurementEndNanos() - run.measurementStartNanos());
    long omittedCount =
        result
            .streamRunEvents(RequestsOmitted.class)
            .mapToLong(RequestsOmitted::requestCount)
            .sum();
    return new HarnessHealth(
        omittedCount == 0 && laggingFraction <= MAX_LAGGING_FRACTION,
        (double) lags.stream().mapToLong(HarnessLagged::lagNanos).reduce(0, Math::max)
            / MILLISECOND,
        laggingFraction,
        omittedCount);
  }
}
