package dev.baton.harness.report;

import static dev.baton.harness.check.Times.MILLISECOND;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.RequestsOmitted;
import java.util.List;
import java.util.stream.Stream;

/** Whether the load generator and the providers kept up during the measurement. */
public record HarnessHealth(boolean keptUp, List<Lag> lags, long omittedRequestCount) {
  private static final long SIGNIFICANT_LAG_NANOS = 50 * MILLISECOND;
  // Beyond this the harness's own lag can determine a 99th percentile.
  private static final double MAX_LAGGING_FRACTION = 0.01;

  /**
   * How late the threads of one process ran.
   *
   * @param laggingFraction the part of the time that one of them spent in lags over 50 ms
   */
  public record Lag(Component component, double maxMillis, double laggingFraction) {}

  static HarnessHealth assessRun(RunDescription run, HistoryChecker.Result result) {
    List<Lag> lags =
        Stream.of(Component.values()).map(component -> measureLag(component, run, result)).toList();
    long omittedCount =
        result
            .streamRunEvents(RequestsOmitted.class)
            .mapToLong(RequestsOmitted::requestCount)
            .sum();
    boolean keptUp =
        omittedCount == 0
            && lags.stream().allMatch(lag -> lag.laggingFraction() <= MAX_LAGGING_FRACTION);
    return new HarnessHealth(keptUp, lags, omittedCount);
  }

  private static Lag measureLag(
      Component component, RunDescription run, HistoryChecker.Result result) {
    var measuredPeriod = Range.closed(run.measurementStartNanos(), run.measurementEndNanos());
    List<HarnessLagged> lags =
        result
            .streamRunEvents(HarnessLagged.class)
            .filter(lag -> lag.component() == component && measuredPeriod.contains(lag.timeNanos()))
            .toList();
    RangeSet<Long> laggingPeriods = TreeRangeSet.create();
    lags.stream()
        .filter(lag -> lag.lagNanos() > SIGNIFICANT_LAG_NANOS)
        .forEach(
            lag ->
                laggingPeriods.add(
                    Range.closed(lag.timeNanos() - lag.lagNanos(), lag.timeNanos())));
    long laggingNanos =
        laggingPeriods.asRanges().stream()
            .mapToLong(period -> period.upperEndpoint() - period.lowerEndpoint())
            .sum();
    return new Lag(
        component,
        (double) lags.stream().mapToLong(HarnessLagged::lagNanos).reduce(0, Math::max)
            / MILLISECOND,
        (double) laggingNanos / (run.measurementEndNanos() - run.measurementStartNanos()));
  }
}
