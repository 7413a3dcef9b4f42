package dev.baton.harness.report;

import static dev.baton.harness.check.Times.SECOND;
import static dev.baton.harness.check.Times.computeSeconds;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.harness.check.FaultEffects;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.LatencySamples;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.check.Times;
import dev.baton.harness.report.Figures.Exposure;
import dev.baton.harness.report.Figures.Latency;
import dev.baton.harness.report.Figures.Transition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Attributes stalls and exposed calls to the faults and heals of a run. */
final class TransitionCalculator {
  // A call is overdue only after 1 s, so transitions closer than this share their takeover.
  private static final long MIN_TRANSITION_GAP_NANOS = 3 * SECOND / 2;
  // A call that became ready this long before a fault can still be delayed by it.
  private static final long TAKEOVER_LEAD_NANOS = SECOND / 2;

  private static final long PEAK_WINDOW_NANOS = 2 * SECOND;

  private final RunDescription run;
  private final HistoryChecker.Result result;
  private final StallFinder stallFinder;
  private final NavigableMap<Long, String> descriptionsByTransitionNanos = new TreeMap<>();

  TransitionCalculator(RunDescription run, HistoryChecker.Result result, StallFinder stallFinder) {
    this.run = run;
    this.result = result;
    this.stallFinder = stallFinder;
    for (FaultEvent fault : run.faults()) {
      descriptionsByTransitionNanos.put(fault.startNanos(), fault.description());
      if (isHealMeasured(fault)) {
        descriptionsByTransitionNanos.put(fault.healNanos(), describeHeal(fault));
      }
    }
  }

  /** Returns the parts of {@code period} that belong to no takeover. */
  RangeSet<Long> excludeTakeovers(Range<Long> period) {
    RangeSet<Long> parts = TreeRangeSet.create(List.of(period));
    for (long timeNanos : descriptionsByTransitionNanos.keySet()) {
      parts.remove(Range.closedOpen(timeNanos - TAKEOVER_LEAD_NANOS, findTakeoverEnd(timeNanos)));
    }
    return parts;
  }

  Range<Long> findLongestPeriodWithoutTransition() {
    return Stream.concat(
            Stream.of(run.measurementStartNanos()),
            descriptionsByTransitionNanos.headMap(run.measurementEndNanos()).keySet().stream())
        .map(startNanos -> Range.closedOpen(startNanos, findNextTransition(startNanos + 1)))
        .max(Comparator.comparingLong(period -> period.upperEndpoint() - period.lowerEndpoint()))
        .orElseThrow();
  }

  int countStallsBeforeFaults() {
    long startNanos = run.measurementStartNanos();
    return stallFinder.findStalls(startNanos, findNextTransition(startNanos)).size();
  }

  List<Transition> computeTransitions() {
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

  String describePhase(Range<Long> period) {
    Map.Entry<Long, String> transition =
        descriptionsByTransitionNanos.floorEntry(period.lowerEndpoint());
    return transition == null ? "before any fault" : "after " + transition.getValue();
  }

  private Transition computeTransition(
      String description, long timeNanos, @Nullable Exposure exposure) {
    long endNanos = findTakeoverEnd(timeNanos);
    return new Transition(
        description,
        computeSeconds(run.measurementStartNanos(), timeNanos),
        computeSeconds(timeNanos, endNanos),
        computePeakCallDelayMillis(result.measurements().takeoverCallDelays, timeNanos),
        computePeakCallDelaysByOrigin(timeNanos),
        findStallEnds(timeNanos).stream()
            .map(stallEndNanos -> computeSeconds(timeNanos, stallEndNanos))
            .toList(),
        result.quorumLosses().intersects(Range.closed(timeNanos, endNanos)),
        exposure);
  }

  private Map<String, Double> computePeakCallDelaysByOrigin(long transitionNanos) {
    var peaksByOrigin = new TreeMap<String, Double>();
    result
        .measurements()
        .takeoverCallDelaysByOrigin
        .forEach(
            (origin, delays) ->
                peaksByOrigin.put(
                    run.getRegionName(origin.regionIndex())
                        + "/"
                        + Ascii.toLowerCase(origin.trigger().name()),
                    computePeakCallDelayMillis(delays, transitionNanos)));
    peaksByOrigin.values().removeIf(millis -> millis.isNaN());
    return peaksByOrigin;
  }

  /** The calls that became ready just before a transition count toward it, not the one before. */
  private double computePeakCallDelayMillis(LatencySamples delays, long transitionNanos) {
    long nextNanos = findNextTransition(transitionNanos + MIN_TRANSITION_GAP_NANOS);
    long endNanos =
        nextNanos == run.measurementEndNanos() ? nextNanos : nextNanos - TAKEOVER_LEAD_NANOS;
    long startNanos = Math.min(transitionNanos - TAKEOVER_LEAD_NANOS, endNanos);
    return delays
        .streamWindows(Range.closedOpen(startNanos, endNanos), PEAK_WINDOW_NANOS)
        .filter(window -> window.getTotalCount() > 0)
        .mapToDouble(window -> Latency.summarizeMicros(window).p999Millis())
        .max()
        .orElse(Double.NaN);
  }

  private Exposure computeExposure(FaultEvent fault) {
    FaultEffects effects = result.measurements().getEffects(fault);
    long resolvedNanos =
        effects.unresolvedCount() > 0
            ? Times.NEVER
            : Math.max(effects.resolvedNanos(), fault.startNanos());
    Histogram deduplicatedDelays =
        result.measurements().createExposedCallHistogram(fault, /* areDeduplicated= */ true);
    Histogram delays =
        result.measurements().createExposedCallHistogram(fault, /* areDeduplicated= */ false);
    delays.add(deduplicatedDelays);
    return new Exposure(
        computeSeconds(fault.startNanos(), resolvedNanos),
        effects.reconciledCount(),
        effects.operatorCount(),
        effects.unresolvedCount(),
        Latency.summarizeMicros(delays),
        Latency.summarizeMicros(deduplicatedDelays));
  }

  private long findTakeoverEnd(long transitionNanos) {
    List<Long> stallEnds = findStallEnds(transitionNanos);
    return stallEnds.isEmpty() ? transitionNanos : stallEnds.getLast();
  }

  private List<Long> findStallEnds(long transitionNanos) {
    return stallFinder
        .findStalls(transitionNanos, findNextTransition(transitionNanos + MIN_TRANSITION_GAP_NANOS))
        .stream()
        .map(Range::upperEndpoint)
        .toList();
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
}
