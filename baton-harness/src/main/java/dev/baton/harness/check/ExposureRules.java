package dev.baton.harness.check;

import static dev.baton.harness.check.Times.NEVER;
import static dev.baton.harness.check.Times.SECOND;

import dev.baton.harness.check.CallHistory.Delivery;
import dev.baton.harness.record.Event.CallArrived;
import java.util.function.Predicate;

/** Decides which calls a fault exposed, and when each was resolved. */
record ExposureRules(FaultTimeline timeline) {
  /** How far "around the fault" extends: a reply this old may not have been committed yet. */
  static final long MARGIN_NANOS = SECOND;

  boolean isExposed(CallHistory call, FaultEvent fault) {
    if (!canExpose(call, fault) || wasSavedInTime(call, fault)) {
      return false;
    }
    return wasOpen(call, fault, fault.injectedNanos() + MARGIN_NANOS)
        || (wasListedAfter(call, fault)
            && (wasOpen(call, fault, findExposureEnd(fault))
                || (!call.provider.deduplicates() && mayHaveBeenUnsent(call, fault))));
  }

  /**
   * Returns whether a listed call had a reason to be listed. The survivors cannot tell a call that
   * the failed region was about to send from one that it sent, so both may be listed at any
   * provider.
   */
  boolean permitsListing(CallHistory call) {
    Predicate<FaultEvent> explainsListing =
        fault ->
            canExpose(call, fault)
                && wasListedAfter(call, fault)
                && (wasOpen(call, fault, findExposureEnd(fault)) || mayHaveBeenUnsent(call, fault));
    return call.hasLostReply()
        || timeline.findProviderOutageEnd(call.provider, call.listedNanos) >= call.causeNanos
        || timeline.getFaults().stream().anyMatch(explainsListing);
  }

  /** Returns whether neither a resend nor a status query could settle an exposed call. */
  static boolean needsOperator(CallHistory call) {
    return !call.provider.deduplicates()
        && call.wasListed()
        && !(call.provider.answersStatusQueries() && call.wasAppliedBefore(call.listedNanos));
  }

  /** Returns when an exposed call had its outcome, or was listed for the operator. */
  long findResolutionNanos(CallHistory call, FaultEvent fault) {
    if (needsOperator(call)) {
      return call.listedNanos;
    }
    long reconciledNanos = NEVER;
    for (Delivery delivery : call.deliveries) {
      boolean toSurvivor = !timeline.affectsRegion(fault, delivery.regionIndex());
      if (delivery.timeNanos() > (toSurvivor ? fault.startNanos() : fault.healNanos())) {
        reconciledNanos = Math.min(reconciledNanos, delivery.timeNanos());
      }
    }
    if (call.wasListed()
        || Times.hasHappened(reconciledNanos)
        || !Times.hasHappened(call.knownSavedNanos)) {
      return Math.min(reconciledNanos, Math.min(call.delistedNanos, call.knownSavedNanos));
    }
    // It was saved without being listed or asked for again, so its own region saved the reply.
    return Math.min(call.getFirstDeliveryNanos(), call.knownSavedNanos);
  }

  private static boolean canExpose(CallHistory call, FaultEvent fault) {
    return fault.impact() != FaultImpact.NO_EXPOSURE
        && fault.impact() != FaultImpact.OVERLOAD
        && fault.impact() != FaultImpact.BACKUP
        && fault.impact() != FaultImpact.CALL_DELAY
        && fault.impact() != FaultImpact.SERVER_REMOVAL
        && fault.impact() != FaultImpact.PROVIDER_FAULT
        && (call.knownSavedNanos > fault.startNanos() || wasListedAfter(call, fault));
  }

  /** Returns whether a reply from just before the fault was saved without any reconciliation. */
  private static boolean wasSavedInTime(CallHistory call, FaultEvent fault) {
    return call.deliveries.size() == 1
        && call.getFirstDeliveryNanos() < fault.startNanos()
        && !call.wasListed()
        && Times.hasHappened(call.knownSavedNanos);
  }

  private static boolean wasListedAfter(CallHistory call, FaultEvent fault) {
    return call.wasListed() && call.listedNanos >= fault.startNanos();
  }

  /**
   * A region that is partly cut off keeps admitting calls, so it can expose them until the heal.
   */
  private static long findExposureEnd(FaultEvent fault) {
    return MARGIN_NANOS
        + switch (fault.impact()) {
          case LINK_CUT, PROVIDER_CUT, QUORUM_LOSS -> fault.healNanos();
          default -> fault.injectedNanos();
        };
  }

  private boolean wasOpen(CallHistory call, FaultEvent fault, long toNanos) {
    long fromNanos = fault.startNanos() - MARGIN_NANOS;
    for (CallArrived arrival : call.arrivals) {
      if (arrival.timeNanos() <= toNanos
          && call.findEndNanos(arrival) >= fromNanos
          && timeline.affectsRegion(fault, arrival.regionIndex())) {
        return true;
      }
    }
    for (Delivery delivery : call.deliveries) {
      if (fromNanos <= delivery.timeNanos()
          && delivery.timeNanos() <= toNanos
          && timeline.affectsRegion(fault, delivery.regionIndex())) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHaveBeenUnsent(CallHistory call, FaultEvent fault) {
    return call.causeNanos + call.sleepNanos <= findExposureEnd(fault)
        && !call.wasAppliedBefore(fault.startNanos());
  }
}
