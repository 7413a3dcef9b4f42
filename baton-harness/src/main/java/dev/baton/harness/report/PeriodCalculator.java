package dev.baton.harness.report;

import static dev.baton.harness.check.Times.SECOND;
import static dev.baton.harness.check.Times.computeSeconds;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.LatencySamples;
import dev.baton.harness.check.Measurements;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.record.Event.RepliesCounted;
import dev.baton.harness.report.Figures.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Divides a run into its {@link Period}s. */
final class PeriodCalculator {
  /** A shorter period is the gap between two consecutive faults, and has no meaningful rates. */
  private static final long MIN_PERIOD_NANOS = 2 * SECOND;

  private static final double MAX_NORMAL_REFUSED_FRACTION = 0.01;

  private final RunDescription run;
  private final HistoryChecker.Result result;
  private final Measurements measurements;
  private final StallFinder stallFinder;

  PeriodCalculator(RunDescription run, HistoryChecker.Result result) {
    this.run = run;
    this.result = result;
    measurements = result.measurements();
    stallFinder = new StallFinder(run, measurements);
  }

  List<Period> computePeriods() {
    long[] boundaryNanos =
        LongStream.concat(
                LongStream.of(run.measurementStartNanos(), run.measurementEndNanos()),
                run.faults().stream()
                    .flatMapToLong(fault -> LongStream.of(fault.startNanos(), fault.healNanos())))
            .filter(timeNanos -> timeNanos <= run.measurementEndNanos())
            .sorted()
            .toArray();
    List<Period> periods = new ArrayList<>();
    for (int index = 1; index < boundaryNanos.length; index++) {
      if (boundaryNanos[index] - boundaryNanos[index - 1] >= MIN_PERIOD_NANOS) {
        periods.add(computePeriod(boundaryNanos[index - 1], boundaryNanos[index]));
      }
    }
    return periods;
  }

  private Period computePeriod(long startNanos, long endNanos) {
    Range<Long> period = Range.closedOpen(startNanos, endNanos);
    RangeSet<Long> periods = ImmutableRangeSet.of(period);
    double seconds = computeSeconds(startNanos, endNanos);
    List<FaultEvent> faults =
        run.faults().stream()
            .filter(fault -> fault.startNanos() <= startNanos && startNanos < fault.healNanos())
            .toList();
    Histogram starts = measurements.startLatencies.createHistogram(periods);
    List<RepliesCounted> replies =
        result
            .streamRunEvents(RepliesCounted.class)
            .filter(count -> period.contains(count.timeNanos()))
            .toList();
    return new Period(
        faults.isEmpty()
            ? "no fault"
            : faults.stream().map(FaultEvent::description).distinct().collect(joining(", ")),
        computeSeconds(run.measurementStartNanos(), startNanos),
        computeSeconds(run.measurementStartNanos(), endNanos),
        faults.stream().anyMatch(fault -> fault.impact() == FaultImpact.OVERLOAD),
        faults.stream().anyMatch(fault -> fault.impact() == FaultImpact.PROVIDER_FAULT),
        run.faults().stream().anyMatch(fault -> fault.healNanos() == startNanos),
        countAppliedCalls(startNanos, endNanos) / seconds,
        computeHealthyCallDelay(periods),
        starts.getTotalCount() / seconds,
        countBoundedSamples(starts) / seconds,
        measurements.readLatencies.createHistogram(periods).getTotalCount() / seconds,
        replies.stream().mapToLong(RepliesCounted::replyCount).sum() / seconds,
        replies.stream().mapToLong(RepliesCounted::overloadedCount).sum() / seconds,
        new ResourceUsage(run.resourceSamples()).computeClusterCpuNanos(period) / SECOND / seconds,
        computeSeconds(startNanos, findRecoveryNanos(period, replies)));
  }

  private long countAppliedCalls(long startNanos, long endNanos) {
    long callCount = 0;
    for (var provider : measurements.providers) {
      LongToIntFunction counts = provider.appliedCalls().computeCounts();
      callCount += counts.applyAsInt(endNanos) - counts.applyAsInt(startNanos);
    }
    return callCount;
  }

  private static long countBoundedSamples(Histogram micros) {
    long maxBoundedMicros = micros.lowestEquivalentValue(LatencySamples.UNBOUNDED_MICROS) - 1;
    return micros.getCountBetweenValues(0, Math.min(micros.getMaxValue(), maxBoundedMicros));
  }

  private Latency computeHealthyCallDelay(RangeSet<Long> periods) {
    var total = new Histogram(3);
    for (int index = 0; index < run.providers().size(); index++) {
      String name = run.providers().get(index).name();
      if (run.faults().stream().noneMatch(fault -> name.equals(fault.provider()))) {
        total.add(measurements.providers.get(index).callDelays().createHistogram(periods));
      }
    }
    return Latency.summarizeMicros(total);
  }

  private long findRecoveryNanos(Range<Long> period, List<RepliesCounted> replies) {
    return LongStream.concat(
            stallFinder.findStalls(period.lowerEndpoint(), period.upperEndpoint()).stream()
                .mapToLong(Range::upperEndpoint),
            replies.stream()
                .filter(
                    count ->
                        count.overloadedCount() > MAX_NORMAL_REFUSED_FRACTION * count.replyCount())
                .mapToLong(RepliesCounted::timeNanos))
        .reduce(period.lowerEndpoint(), Math::max);
  }
}
