package com.example.booking;

import dev.baton.sdk.ChildTask;
import dev.baton.sdk.ChildTaskFailedException;
import dev.baton.sdk.Scope;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import dev.baton.sdk.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The legs of one booking. Each is a child task in a scope, so that it can be released alone. */
final class Itinerary {
  static final String CONFIRMATION_SIGNAL = "customer-confirmed";
  static final String CHANGE_UPDATE = "change-leg";
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(45);

  private record HeldLeg(Scope scope, StepFuture<LegHolds> holds) {}

  private final TaskContext context;
  private final List<HeldLeg> legs = new ArrayList<>();

  private Itinerary(TaskContext context) {
    this.context = context;
  }

  /** Holds all legs in parallel. */
  static Itinerary holdLegs(TaskContext context, Trip trip) {
    var itinerary = new Itinerary(context);
    for (Leg leg : trip.legs()) {
      itinerary.legs.add(itinerary.startLeg("leg-" + itinerary.legs.size(), leg));
    }
    context.awaitAll(itinerary.legs.stream().map(HeldLeg::holds).toList());
    return itinerary;
  }

  List<LegHolds> listHolds() {
    return legs.stream().map(leg -> leg.holds().get()).toList();
  }

  /** Answers the customer's changes until the confirmation. Baton rejects the later ones. */
  void awaitConfirmation() {
    StepFuture<Boolean> confirmation =
        context.startSignalWait(
            "confirmation", CONFIRMATION_SIGNAL, Boolean.class, CONFIRMATION_TIMEOUT);
    for (int round = 0; ; round++) {
      StepFuture<Update<LegChange>> change =
          context.startUpdateWait("change-" + round, CHANGE_UPDATE, LegChange.class, null);
      if (context.awaitAny(confirmation, change).equals(confirmation)) {
        break;
      }
      changeLeg("changed-leg-" + round, change.get());
    }
    if (!confirmation.get()) {
      throw new TaskFailedException("The customer rejected the offer");
    }
  }

  /** The former leg is released only once the new one is held. */
  private void changeLeg(String scopeName, Update<LegChange> update) {
    LegChange change = update.getValue();
    if (change.index() < 0 || change.index() >= legs.size()) {
      update.reject("The trip has no leg with index=" + change.index());
      return;
    }
    HeldLeg leg = startLeg(scopeName, change.leg());
    try {
      update.reply(leg.holds().get());
    } catch (ChildTaskFailedException e) {
      update.reject("The flight or the hotel is not available");
      return;
    }
    legs.set(change.index(), leg).scope().compensate();
  }

  private HeldLeg startLeg(String scopeName, Leg leg) {
    Scope scope = context.openScope(scopeName);
    return new HeldLeg(
        scope, scope.startChildTask("hold", ChildTask.of(HoldLeg.TYPE, leg, LegHolds.class)));
  }
}
