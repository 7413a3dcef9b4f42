package dev.baton.harness.report;

import static dev.baton.harness.check.TimeSeries.RESOLUTION_NANOS;
import static dev.baton.harness.check.Times.computeSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Range;
import dev.baton.harness.check.Measurements;
import dev.baton.harness.check.OverdueCall;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.report.Figures.Stall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/** Finds the stalls: the periods in which over 0.1% of the live tasks have an overdue call. */
final class StallFinder {
  private final RunDescription run;
  private final List<OverdueCall> overdueCalls;
  private final LongToIntFunction liveTaskCounts;
  private final LongToIntFunction overdueTaskCounts;

  StallFinder(RunDescription run, Measurements measurements) {
    this.run = run;
    overdueCalls = measurements.overdueCalls;
    liveTaskCounts = measurements.liveTasks.computeCounts();
    overdueTaskCounts = measurements.overdueTasks.computeCounts();
  }

  /** Returns the stalls of a period. The last one may outlast the period. */
  List<Range<Long>> findStalls(long fromNanos, long toNanos) {
    List<Range<Long>> stalls = new ArrayList<>();
    for (long timeNanos = fromNanos; timeNanos < toNanos; timeNanos += RESOLUTION_NANOS) {
      long startNanos = timeNanos;
      while (isStalled(timeNanos)) {
        timeNanos += RESOLUTION_NANOS;
      }
      if (timeNanos > startNanos) {
        stalls.add(Range.closedOpen(startNanos, timeNanos));
      }
    }
    return stalls;
  }

  List<Stall> describeStalls() {
    return findStalls(run.measurementStartNanos(), run.measurementEndNanos()).stream()
        .map(this::describeStall)
        .toList();
  }

  /** Lists, for each stall, the overdue call that arrived last. */
  List<OverdueCall> listLastOverdueCalls() {
    return findStalls(run.measurementStartNanos(), run.measurementEndNanos()).stream()
        .flatMap(
            period ->
                streamOverdueCalls(period)
                    .max(Comparator.comparingLong(OverdueCall::endNanos))
                    .stream())
        .toList();
  }

  int getLiveTaskCount(long timeNanos) {
    return liveTaskCounts.applyAsInt(timeNanos);
  }

  int findPeakOverdueCount(long fromNanos, long toNanos) {
    int peakCount = 0;
    for (long timeNanos = fromNanos; timeNanos < toNanos; timeNanos += RESOLUTION_NANOS) {
      peakCount = Math.max(peakCount, overdueTaskCounts.applyAsInt(timeNanos));
    }
    return peakCount;
  }

  private Stall describeStall(Range<Long> period) {
    long startNanos = period.lowerEndpoint();
    long endNanos = period.upperEndpoint();
    List<OverdueCall> calls = streamOverdueCalls(period).toList();
    return new Stall(
        computeSeconds(run.measurementStartNanos(), startNanos),
        computeSeconds(run.measurementStartNanos(), endNanos),
        findPeakOverdueCount(startNanos, endNanos),
        countCalls(calls, call -> run.getRegionName(call.regionIndex())),
        countCalls(calls, call -> call.trigger().name().toLowerCase(Locale.ROOT)));
  }

  private Stream<OverdueCall> streamOverdueCalls(Range<Long> period) {
    return overdueCalls.stream()
        .filter(
            call ->
                call.startNanos() < period.upperEndpoint()
                    && call.endNanos() > period.lowerEndpoint());
  }

  private static Map<String, Long> countCalls(
      List<OverdueCall> calls, Function<OverdueCall, String> classifier) {
    return calls.stream().collect(groupingBy(classifier, TreeMap::new, counting()));
  }

  private boolean isStalled(long timeNanos) {
    return 1000L * overdueTaskCounts.applyAsInt(timeNanos) > liveTaskCounts.applyAsInt(timeNanos);
  }
}
