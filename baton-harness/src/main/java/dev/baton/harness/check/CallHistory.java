package dev.baton.harness.check;

import static dev.baton.harness.check.Times.BEFORE_RUN;
import static dev.baton.harness.check.Times.NEVER;

import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.workload.ProviderSettings;
import java.util.ArrayList;
import java.util.List;

/** Everything that was observed about one planned call. The lists are in time order. */
final class CallHistory {
  /** The outcome was sent: as a reply, as the answer to a status query, or by the operator. */
  record Delivery(long timeNanos, int regionIndex) {}

  final int stepIndex;
  final ProviderSettings provider;
  final List<CallArrived> arrivals = new ArrayList<>(1);
  final List<CallEnded> endings = new ArrayList<>(1);
  final List<Delivery> deliveries = new ArrayList<>(1);

  /** The calls of the preceding stage of calls. */
  List<CallHistory> predecessors = List.of();

  /** The duration of the sleep between the predecessors and this call. */
  long sleepNanos;

  /** When the signal between the predecessors and this call was acknowledged, if there is one. */
  long signalNanos = BEFORE_RUN;

  /** The ready time of the definitions, which depends on acknowledgements. */
  long readyNanos = NEVER;

  /** When the last request or reply that this call depends on was sent. It cannot precede that. */
  long causeNanos = NEVER;

  /** When an operator first sent a decision that may have been saved without an answer. */
  long unansweredDecisionNanos = NEVER;

  /** When a client first saw the call as unresolved, and last saw it leave the listing. */
  long listedNanos = NEVER;

  long delistedNanos = NEVER;

  /** The reason in the latest listing. Status reads do not record one. */
  String listingReason = "unknown";

  /** When a read or a later call first showed that the outcome had been saved. */
  long knownSavedNanos = NEVER;

  CallHistory(int stepIndex, ProviderSettings provider) {
    this.stepIndex = stepIndex;
    this.provider = provider;
  }

  boolean wasListed() {
    return Times.hasHappened(listedNanos);
  }

  long getFirstArrivalNanos() {
    return arrivals.isEmpty() ? NEVER : arrivals.getFirst().timeNanos();
  }

  long getFirstDeliveryNanos() {
    return deliveries.isEmpty() ? NEVER : deliveries.getFirst().timeNanos();
  }

  List<CallArrived> findApplications() {
    List<CallArrived> applications = new ArrayList<>(arrivals);
    applications.removeIf(arrival -> arrival.disposition() != Disposition.APPLIED);
    return applications;
  }

  boolean wasAppliedBefore(long timeNanos) {
    List<CallArrived> applications = findApplications();
    return !applications.isEmpty() && applications.getFirst().timeNanos() < timeNanos;
  }

  long findEndNanos(CallArrived arrival) {
    for (CallEnded ending : endings) {
      if (ending.arrivalNanos() == arrival.timeNanos()) {
        return ending.timeNanos();
      }
    }
    return NEVER;
  }

  /** Returns when the provider had the outcome, whether or not its reply reached a server. */
  long findFinishNanos() {
    List<CallArrived> applications = findApplications();
    return applications.isEmpty() ? getFirstDeliveryNanos() : findEndNanos(applications.getFirst());
  }

  boolean hasLostReply() {
    for (CallEnded ending : endings) {
      if (ending.ending() == Ending.REPLY_LOST) {
        return true;
      }
    }
    return false;
  }

  /** Returns when the provider last dealt with the call, as of {@code timeNanos}. */
  long findLastActivityNanos(long timeNanos) {
    long activityNanos = delistedNanos <= timeNanos ? delistedNanos : BEFORE_RUN;
    for (CallArrived arrival : arrivals) {
      if (arrival.timeNanos() <= timeNanos) {
        activityNanos = Math.max(activityNanos, Math.min(timeNanos, findEndNanos(arrival)));
      }
    }
    for (Delivery delivery : deliveries) {
      if (delivery.timeNanos() <= timeNanos) {
        activityNanos = Math.max(activityNanos, delivery.timeNanos());
      }
    }
    return activityNanos;
  }
}
