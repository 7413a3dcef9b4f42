package dev.baton.harness.check;

import static dev.baton.harness.check.Times.SECOND;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.StatusRead;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * P3: no call arrives with an epoch that a client or provider had already seen superseded.
 *
 * @param providerStalls when the provider process did not run, so that it timed arrivals late
 */
record FencingCheck(FaultTimeline timeline, RangeSet<Long> providerStalls) implements TaskCheck {
  private static final Set<FaultImpact> IMPACTS_THAT_DELAY_CALLS =
      EnumSet.of(FaultImpact.SERVER_PAUSE, FaultImpact.PROVIDER_CUT, FaultImpact.CALL_DELAY);

  /** Returns the owner epoch that an event shows, or 0. */
  static long findObservedEpoch(Event event) {
    return switch (event) {
      case CallArrived arrival -> arrival.ownerEpoch();
      case StatusRead read -> read.summary().ownerEpoch();
      case FinalStatusRead status -> status.read().summary().ownerEpoch();
      default -> 0;
    };
  }

  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    NavigableMap<Long, Long> firstSeenNanosByEpoch = new TreeMap<>();
    long highestEpoch = 0;
    long firstMeasuredEpoch = 0;
    boolean ownerChanged = false;
    var delayedSteps = new BitSet();
    for (Event event : task.events) {
      long epoch = findObservedEpoch(event);
      if (epoch > highestEpoch) {
        highestEpoch = epoch;
        firstSeenNanosByEpoch.put(epoch, event.timeNanos());
      }
      if (epoch != 0 && task.isMeasured(event.timeNanos())) {
        firstMeasuredEpoch = firstMeasuredEpoch == 0 ? epoch : firstMeasuredEpoch;
        ownerChanged |= epoch > firstMeasuredEpoch;
      }
      if (event instanceof CallArrived arrival) {
        Map.Entry<Long, Long> successor =
            epoch == highestEpoch ? null : firstSeenNanosByEpoch.higherEntry(epoch);
        findings.judgeRule(
            Rule.CURRENT_EPOCH,
            successor == null || isExempt(arrival, successor.getValue(), delayedSteps, findings),
            task,
            () ->
                "%s arrived at %s with the superseded ownerEpoch=%s"
                    .formatted(
                        task.plan.getStepName(arrival.stepIndex()),
                        task.formatTime(arrival.timeNanos()),
                        epoch));
      }
    }
    findings.countIf(Counter.TASKS_WITH_NEW_OWNER, ownerChanged);
  }

  private boolean isExempt(
      CallArrived arrival, long supersededNanos, BitSet delayedSteps, Findings findings) {
    if (!delayedSteps.get(arrival.stepIndex()) && wasDelayedByFault(arrival, supersededNanos)) {
      delayedSteps.set(arrival.stepIndex());
      findings.countIf(Counter.DELAYED_STALE_CALLS, true);
      return true;
    }
    boolean inconclusive =
        providerStalls.encloses(Range.closed(supersededNanos, arrival.timeNanos()));
    findings.countIf(Counter.INCONCLUSIVE_STALE_CALLS, inconclusive);
    return inconclusive;
  }

  /** After a cut, TCP's backoff can delay a retransmission by as long as the cut had lasted. */
  private boolean wasDelayedByFault(CallArrived arrival, long supersededNanos) {
    for (FaultEvent fault : timeline.getFaults()) {
      long durationNanos = fault.healNanos() - fault.startNanos();
      if (IMPACTS_THAT_DELAY_CALLS.contains(fault.impact())
          && timeline.affectsRegion(fault, arrival.regionIndex())
          && fault.startNanos() < supersededNanos
          && (fault.impact() == FaultImpact.CALL_DELAY || arrival.timeNanos() >= fault.healNanos())
          && arrival.timeNanos() - fault.healNanos() <= durationNanos + SECOND) {
        return true;
      }
    }
    return false;
  }
}
