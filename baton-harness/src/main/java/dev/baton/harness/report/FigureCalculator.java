package dev.baton.harness.report;

import static dev.baton.harness.check.Times.SECOND;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.harness.check.FaultEffects;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.Measurements;
import dev.baton.harness.check.Measurements.ProviderMeasurements;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.check.Times;
import dev.baton.harness.record.Event.ListingRead;
import dev.baton.harness.record.Event.SignalBurstStarted;
import dev.baton.harness.report.Figures.Exposure;
import dev.baton.harness.report.Figures.Latency;
import dev.baton.harness.report.Figures.Phase;
import dev.baton.harness.report.Figures.Sample;
import dev.baton.harness.report.Figures.SignalBurst;
import dev.baton.harness.report.Figures.Transition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Reduces the checker's measurements to figures. */
final class FigureCalculator {
  private static final long START_TARGET_MICROS = 15_000_000;
  private static final long SAMPLE_INTERVAL_NANOS = SECOND / 2;
  // A call is overdue only after 1 s, so transitions closer than this share their takeover.
  private static final long MIN_TRANSITION_GAP_NANOS = 3 * SECOND / 2;
  // A call that became ready this long before a fault can still be delayed by it.
  private static final long TAKEOVER_LEAD_NANOS = SECOND / 2;

  private final RunDescription run;
  private final HistoryChecker.Result result;
  private final Measurements measurements;
  private final Range<Long> measuredPeriod;
  private final TakeoverFinder takeoverFinder;
  private final ResourceUsage resourceUsage;
  private final List<LongToIntFunction> appliedCallCounts;
  private final NavigableMap<Long, String> descriptionsByTransitionNanos = new TreeMap<>();
  private final RangeSet<Long> steadyPeriods = TreeRangeSet.create();

  FigureCalculator(RunDescription run, HistoryChecker.Result result) {
    this.run = run;
    this.result = result;
    measurements = result.measurements();
    measuredPeriod = Range.closedOpen(run.measurementStartNanos(), run.measurementEndNanos());
    takeoverFinder = new TakeoverFinder(measurements);
    resourceUsage = new ResourceUsage(run.resourceSamples());
    appliedCallCounts =
        measurements.providers.stream()
            .map(provider -> provider.appliedCalls().computeCounts())
            .toList();
    for (FaultEvent fault : run.faults()) {
      descriptionsByTransitionNanos.put(fault.startNanos(), fault.description());
      if (isHealMeasured(fault)) {
        descriptionsByTransitionNanos.put(fault.healNanos(), describeHeal(fault));
      }
    }
    steadyPeriods.add(measuredPeriod);
    for (long timeNanos : descriptionsByTransitionNanos.keySet()) {
      steadyPeriods.remove(
          Range.closedOpen(timeNanos - TAKEOVER_LEAD_NANOS, findTakeoverEnd(timeNanos)));
    }
  }

  Figures computeFigures() {
    List<Transition> transitions = computeTransitions();
    RangeSet<Long> wholeRun = ImmutableRangeSet.of(measuredPeriod);
    Histogram starts = measurements.startLatencies.createHistogram(wholeRun);
    return new Figures(
        transitions.stream()
            .filter(transition -> !transition.quorumLost())
            .mapToDouble(Transition::takeoverSeconds)
            .max()
            .orElse(Double.NaN),
        computePhase("whole run", measuredPeriod),
        computeCallDelay(wholeRun),
        (double)
                starts.getCountBetweenValues(0, Math.min(START_TARGET_MICROS, starts.getMaxValue()))
            / starts.getTotalCount(),
        takeoverFinder
            .findStallEnds(
                run.measurementStartNanos(), findNextTransition(run.measurementStartNanos()))
            .size(),
        transitions,
        steadyPeriods.asRanges().stream()
            .map(period -> computePhase(describePhase(period), period))
            .toList(),
        IntStream.range(0, run.providers().size()).mapToObj(this::computeProvider).toList(),
        resourceUsage.describeProcesses(measuredPeriod),
        result
            .streamRunEvents(SignalBurstStarted.class)
            .findFirst()
            .map(this::computeSignalBurst)
            .orElse(null),
        measurements.listMostDelayedTasks(),
        computeSamples());
  }

  private List<Transition> computeTransitions() {
    List<Transition> transitions = new ArrayList<>();
    for (FaultEvent fault : run.faults()) {
      if (fault.impact() == FaultImpact.QUORUM_LOSS) {
        continue;
      }
      transitions.add(
          computeTransition(fault.description(), fault.startNanos(), computeExposure(fault)));
      if (isHealMeasured(fault)) {
        transitions.add(computeTransition(describeHeal(fault), fault.healNanos(), null));
      }
    }
    transitions.sort(Comparator.comparingDouble(Transition::timeSeconds));
    return transitions;
  }

  private Transition computeTransition(
      String description, long timeNanos, @Nullable Exposure exposure) {
    long endNanos = findTakeoverEnd(timeNanos);
    return new Transition(
        description,
        computeSeconds(run.measurementStartNanos(), timeNanos),
        computeSeconds(timeNanos, endNanos),
        findStallEnds(timeNanos).stream()
            .map(stallEndNanos -> computeSeconds(timeNanos, stallEndNanos))
            .toList(),
        result.quorumLosses().intersects(Range.closed(timeNanos, endNanos)),
        exposure);
  }

  private Exposure computeExposure(FaultEvent fault) {
    FaultEffects effects = measurements.getEffects(fault);
    long resolvedNanos =
        effects.unresolvedCount() > 0
            ? Times.NEVER
            : Math.max(effects.resolvedNanos(), fault.startNanos());
    return new Exposure(
        computeSeconds(fault.startNanos(), resolvedNanos),
        effects.reconciledCount(),
        effects.operatorCount(),
        effects.unresolvedCount());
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
                  takeoverFinder.liveTaskCounts().applyAsInt(endNanos),
                  takeoverFinder.findPeakOverdueCount(startNanos, endNanos),
                  listing == null ? 0 : listing.getValue());
            })
        .toList();
  }

  private LongStream streamIntervalEnds(long intervalNanos) {
    return LongStream.iterate(
        run.measurementStartNanos() + intervalNanos,
        endNanos -> endNanos <= run.measurementEndNanos(),
        endNanos -> endNanos + intervalNanos);
  }

  private long findTakeoverEnd(long transitionNanos) {
    List<Long> stallEnds = findStallEnds(transitionNanos);
    return stallEnds.isEmpty() ? transitionNanos : stallEnds.getLast();
  }

  private List<Long> findStallEnds(long transitionNanos) {
    return takeoverFinder.findStallEnds(
        transitionNanos, findNextTransition(transitionNanos + MIN_TRANSITION_GAP_NANOS));
  }

  private long findNextTransition(long timeNanos) {
    Long nextNanos = descriptionsByTransitionNanos.ceilingKey(timeNanos);
    return nextNanos == null ? run.measurementEndNanos() : nextNanos;
  }

  private boolean isHealMeasured(FaultEvent fault) {
    return fault.healNanos() < run.measurementEndNanos();
  }

  private static String describeHeal(FaultEvent fault) {
    return "heal of " + fault.description();
  }

  private String describePhase(Range<Long> period) {
    Map.Entry<Long, String> transition =
        descriptionsByTransitionNanos.floorEntry(period.lowerEndpoint());
    return transition == null ? "before any fault" : "after " + transition.getValue();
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

  private static double computeSeconds(long fromNanos, long toNanos) {
    return Times.hasHappened(toNanos)
        ? (double) (toNanos - fromNanos) / SECOND
        : Double.POSITIVE_INFINITY;
  }
}
