package dev.baton.harness.check;

import static dev.baton.harness.check.Times.BEFORE_RUN;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import dev.baton.harness.workload.ProviderSettings;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The injected faults, and the losses of quorum that follow where they overlap. */
final class FaultTimeline {
  private static final Set<FaultImpact> REGION_LOSSES =
      EnumSet.of(FaultImpact.SERVER_CRASH, FaultImpact.SERVER_PAUSE, FaultImpact.ISOLATION);

  private final List<String> regions;
  private final List<FaultEvent> faults;

  FaultTimeline(RunDescription run) {
    regions = run.regions();
    faults = new ArrayList<>(run.faults());
    for (FaultEvent loss : run.faults()) {
      for (FaultEvent other : run.faults()) {
        long startNanos = Math.max(loss.startNanos(), other.startNanos());
        long healNanos = Math.min(findHealOrRemoval(loss), findHealOrRemoval(other));
        if (startNanos < healNanos && preventQuorum(loss, other)) {
          faults.add(
              new FaultEvent(
                  "no quorum",
                  FaultImpact.QUORUM_LOSS,
                  Set.copyOf(regions),
                  null,
                  startNanos,
                  startNanos,
                  healNanos));
        }
      }
    }
  }

  List<FaultEvent> getFaults() {
    return faults;
  }

  RangeSet<Long> findQuorumLosses() {
    return ImmutableRangeSet.unionOf(
        faults.stream()
            .filter(fault -> fault.impact() == FaultImpact.QUORUM_LOSS)
            .map(fault -> Range.closedOpen(fault.startNanos(), fault.healNanos()))
            .toList());
  }

  boolean affectsRegion(FaultEvent fault, int regionIndex) {
    return fault.impact() == FaultImpact.QUORUM_LOSS
        || (regionIndex >= 0 && fault.regions().contains(regions.get(regionIndex)));
  }

  /** Returns the end of the latest loss of quorum that began before {@code timeNanos}. */
  long findQuorumLossEnd(long timeNanos) {
    return findLatestHeal(timeNanos, fault -> fault.impact() == FaultImpact.QUORUM_LOSS);
  }

  /** Returns the end of the provider's latest outage that began before {@code timeNanos}. */
  long findProviderOutageEnd(ProviderSettings provider, long timeNanos) {
    return findLatestHeal(
        timeNanos,
        fault ->
            provider.name().equals(fault.provider())
                || (fault.impact() == FaultImpact.PROVIDER_CUT
                    && fault.regions().containsAll(regions)));
  }

  private long findLatestHeal(long timeNanos, Predicate<FaultEvent> filter) {
    long healNanos = BEFORE_RUN;
    for (FaultEvent fault : faults) {
      if (fault.startNanos() <= timeNanos && filter.test(fault)) {
        healNanos = Math.max(healNanos, fault.healNanos());
      }
    }
    return healNanos;
  }

  private long findHealOrRemoval(FaultEvent fault) {
    return faults.stream()
        .filter(
            removal ->
                removal.impact() == FaultImpact.SERVER_REMOVAL
                    && removal.startNanos() > fault.startNanos()
                    && removal.regions().containsAll(fault.regions()))
        .mapToLong(FaultEvent::injectedNanos)
        .reduce(fault.healNanos(), Math::min);
  }

  private boolean preventQuorum(FaultEvent loss, FaultEvent other) {
    if (!REGION_LOSSES.contains(loss.impact())) {
      return false;
    }
    int affectedCount = Sets.union(loss.regions(), other.regions()).size();
    return other.impact() == FaultImpact.LINK_CUT
        ? affectedCount == regions.size()
        : REGION_LOSSES.contains(other.impact()) && 2 * affectedCount >= regions.size();
  }
}
