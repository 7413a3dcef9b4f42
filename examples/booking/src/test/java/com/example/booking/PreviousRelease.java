package com.example.booking;

import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;

/**
 * {@link BookTrip} before the reminder and the authorization were added, for tests of the
 * deployment.
 */
public final class PreviousRelease implements TaskDefinition<Trip, Confirmation> {
  public static void main(String[] arguments) throws InterruptedException {
    BookingWorker.runWorker(arguments, ledger -> new PreviousRelease());
  }

  @Override
  public Confirmation run(TaskContext context, Trip trip) {
    var requests = new ProviderRequests(context.getTaskId(), trip);
    StepFuture<Receipt> seat = context.startEffect("hold-seat", requests.holdSeat());
    StepFuture<Receipt> room = context.startEffect("reserve-room", requests.reserveRoom());
    context.awaitAll(seat, room);
    if (!context.awaitSignal(
        BookTrip.CONFIRMATION_SIGNAL, Boolean.class, BookTrip.CONFIRMATION_TIMEOUT)) {
      throw new TaskFailedException("The customer rejected the offer");
    }
    Receipt payment = context.runEffect("capture", requests.capturePayment());
    Receipt ticket =
        context.runEffect("issue-ticket", requests.issueTicket(seat.get())).readBody(Receipt.class);
    context.startEffect("email-itinerary", requests.sendEmail("itinerary")).detach();
    return new Confirmation(ticket.reference(), room.get().reference(), payment.reference());
  }
}
