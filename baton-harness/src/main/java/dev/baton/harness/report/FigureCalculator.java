package dev.baton.harness.report;

import static dev.baton.harness.check.Times.SECOND;
import static dev.baton.harness.check.Times.computeSeconds;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.math.Quantiles;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.Measurements;
import dev.baton.harness.check.Measurements.ProviderMeasurements;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.check.Times;
import dev.baton.harness.record.Event.ListingRead;
import dev.baton.harness.record.Event.SignalBurstStarted;
import dev.baton.harness.report.Figures.Latency;
import dev.baton.harness.report.Figures.Phase;
import dev.baton.harness.report.Figures.Sample;
import dev.baton.harness.report.Figures.SignalBurst;
import dev.baton.harness.report.Figures.Transition;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Reduces the checker's measurements to figures. */
final class FigureCalculator {
  private static final long START_TARGET_MICROS = 15_000_000;
  private static final long SAMPLE_INTERVAL_NANOS = SECOND / 2;

  private final RunDescription run;
  private final HistoryChecker.Result result;
  private final Measurements measurements;
  private final Range<Long> measuredPeriod;
  private final StallFinder stallFinder;
  private final ResourceUsage resourceUsage;
  private final List<LongToIntFunction> appliedCallCounts;
  private final TransitionCalculator transitionCalculator;
  private final RangeSet<Long> steadyPeriods;

  FigureCalculator(RunDescription run, HistoryChecker.Result result) {
    this.run = run;
    this.result = result;
    measurements = result.measurements();
    measuredPeriod = Range.closedOpen(run.measurementStartNanos(), run.measurementEndNanos());
    stallFinder = new StallFinder(run, measurements);
    resourceUsage = new ResourceUsage(run.resourceSamples());
    appliedCallCounts =
        measurements.providers.stream()
            .map(provider -> provider.appliedCalls().computeCounts())
            .toList();
    transitionCalculator = new TransitionCalculator(run, result, stallFinder);
    steadyPeriods = transitionCalculator.excludeTakeovers(measuredPeriod);
  }

  Figures computeFigures() {
    List<Transition> transitions = transitionCalculator.computeTransitions();
    RangeSet<Long> wholeRun = ImmutableRangeSet.of(measuredPeriod);
    Histogram starts = measurements.startLatencies.createHistogram(wholeRun);
    return new Figures(
        computeSeconds(0, run.measurementStartNanos()),
        findMaximum(transitions, Transition::takeoverSeconds),
        computeMedianOfFaults(transitions, Transition::takeoverSeconds),
        findMaximum(transitions, Transition::peakCallDelayMillis),
        computeMedianOfFaults(transitions, Transition::peakCallDelayMillis),
        computePhase("whole run", measuredPeriod),
        computeCallDelay(wholeRun),
        (double)
                starts.getCountBetweenValues(0, Math.min(START_TARGET_MICROS, starts.getMaxValue()))
            / starts.getTotalCount(),
        transitionCalculator.countStallsBeforeFaults(),
        stallFinder.describeStalls(),
        transitions,
        steadyPeriods.asRanges().stream()
            .map(period -> computePhase(transitionCalculator.describePhase(period), period))
            .toList(),
        IntStream.range(0, run.providers().size()).mapToObj(this::computeProvider).toList(),
        resourceUsage.describeProcesses(
            measuredPeriod, transitionCalculator.findLongestPeriodWithoutTransition()),
        result
            .streamRunEvents(SignalBurstStarted.class)
            .findFirst()
            .map(this::computeSignalBurst)
            .orElse(null),
        measurements.listMostDelayedTasks(),
        stallFinder.listLastOverdueCalls().stream().map(result.overdueCallDescriber()).toList(),
        computeSamples());
  }

  private static double findMaximum(
      List<Transition> transitions, ToDoubleFunction<Transition> figure) {
    return transitions.stream()
        .filter(transition -> !transition.quorumLost())
        .mapToDouble(figure)
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  private static double computeMedianOfFaults(
      List<Transition> transitions, ToDoubleFunction<Transition> figure) {
    double[] values =
        transitions.stream()
            .filter(transition -> !transition.quorumLost() && transition.exposure() != null)
            .mapToDouble(figure)
            .filter(value -> !Double.isNaN(value))
            .toArray();
    return values.length == 0 ? Double.NaN : Quantiles.median().compute(values);
  }

  private Phase computePhase(String description, Range<Long> period) {
    RangeSet<Long> steadyParts = steadyPeriods.subRangeSet(period);
    int callCount = countAppliedCalls(period.lowerEndpoint(), period.upperEndpoint());
    return new Phase(
        description,
        computeSeconds(run.measurementStartNanos(), period.lowerEndpoint()),
        computeSeconds(run.measurementStartNanos(), period.upperEndpoint()),
        callCount / computeSeconds(period.lowerEndpoint(), period.upperEndpoint()),
        callCount == 0
            ? Double.NaN
            : resourceUsage.computeClusterCpuNanos(period) / 1000 / callCount,
        callCount == 0
            ? Double.NaN
            : resourceUsage.computeMaxRegionWrittenBytes(period)
                / (callCount * measurements.payloadBytes.getAverage()),
        computeCallDelay(steadyParts),
        Latency.summarizeMicros(measurements.startLatencies.createHistogram(steadyParts)),
        Latency.summarizeMicros(measurements.readLatencies.createHistogram(steadyParts)));
  }

  private Figures.Provider computeProvider(int providerIndex) {
    ProviderMeasurements provider = measurements.providers.get(providerIndex);
    int cap = run.providers().get(providerIndex).statusQueriesPerSecond();
    LongToIntFunction queryCounts = provider.answeredQueries().computeCounts();
    int[] queryRates =
        streamIntervalEnds(SECOND)
            .mapToInt(
                endNanos ->
                    queryCounts.applyAsInt(endNanos) - queryCounts.applyAsInt(endNanos - SECOND))
            .toArray();
    return new Figures.Provider(
        run.providers().get(providerIndex).name(),
        Latency.summarizeMicros(provider.callDelays().createHistogram(steadyPeriods)),
        queryCounts.applyAsInt(Times.NEVER),
        cap,
        IntStream.of(queryRates)
            .filter(rate -> rate > 0 && 2 * rate >= cap)
            .average()
            .orElse(Double.NaN),
        IntStream.of(queryRates).reduce(0, Math::max),
        provider.queriesOverCap().computeCounts().applyAsInt(Times.NEVER));
  }

  private SignalBurst computeSignalBurst(SignalBurstStarted burst) {
    var recoveries = measurements.burstRecoveryNanos;
    return new SignalBurst(
        recoveries.getCount(),
        computeSeconds(burst.timeNanos(), Math.max(recoveries.getMax(), burst.timeNanos())));
  }

  private List<Sample> computeSamples() {
    NavigableMap<Long, Integer> listedCountsByNanos = new TreeMap<>();
    result
        .streamRunEvents(ListingRead.class)
        .forEach(listing -> listedCountsByNanos.put(listing.timeNanos(), listing.effectCount()));
    return streamIntervalEnds(SAMPLE_INTERVAL_NANOS)
        .mapToObj(
            endNanos -> {
              long startNanos = endNanos - SAMPLE_INTERVAL_NANOS;
              Map.Entry<Long, Integer> listing = listedCountsByNanos.floorEntry(endNanos);
              return new Sample(
                  computeSeconds(run.measurementStartNanos(), endNanos),
                  countAppliedCalls(startNanos, endNanos) / computeSeconds(startNanos, endNanos),
                  stallFinder.getLiveTaskCount(endNanos),
                  stallFinder.findPeakOverdueCount(startNanos, endNanos),
                  listing == null ? 0 : listing.getValue(),
                  Latency.summarizeMicros(
                      measurements.takeoverCallDelays.createHistogram(
                          ImmutableRangeSet.of(Range.closedOpen(startNanos, endNanos)))));
            })
        .toList();
  }

  private LongStream streamIntervalEnds(long intervalNanos) {
    return LongStream.iterate(
        run.measurementStartNanos() + intervalNanos,
        endNanos -> endNanos <= run.measurementEndNanos(),
        endNanos -> endNanos + intervalNanos);
  }

  private int countAppliedCalls(long fromNanos, long toNanos) {
    return appliedCallCounts.stream()
        .mapToInt(counts -> counts.applyAsInt(toNanos) - counts.applyAsInt(fromNanos))
        .sum();
  }

  private Latency computeCallDelay(RangeSet<Long> periods) {
    var total = new Histogram(3);
    measurements.providers.forEach(
        provider -> total.add(provider.callDelays().createHistogram(periods)));
    return Latency.summarizeMicros(total);
  }
}
