package com.example.booking;

import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;

/** A child of a booking. It releases its seat and its room when the booking compensates it. */
final class HoldLeg implements TaskDefinition<Leg, LegHolds> {
  static final String TYPE = "hold-leg";

  @Override
  public LegHolds run(TaskContext context, Leg leg) {
    var requests = new ProviderRequests(context.getParentTaskId());
    StepFuture<Receipt> seat = context.startEffect("hold-seat", requests.holdSeat(leg));
    StepFuture<Receipt> room = context.startEffect("reserve-room", requests.reserveRoom(leg));
    context.awaitAll(seat, room);
    return new LegHolds(seat.get().reference(), room.get().reference());
  }
}
