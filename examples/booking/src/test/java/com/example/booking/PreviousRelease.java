package com.example.booking;

import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;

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
    var requests = new ProviderRequests(context.getTaskId());
    Itinerary itinerary = Itinerary.holdLegs(context, trip);
    itinerary.awaitConfirmation();
    Receipt payment = context.runEffect("capture", requests.capturePayment(trip));
    Receipt ticket =
        context
            .runEffect("issue-ticket", requests.issueTicket(itinerary.listHolds()))
            .readBody(Receipt.class);
    context.startEffect("email-itinerary", requests.sendEmail(trip, "itinerary")).detach();
    return new Confirmation(ticket.reference(), itinerary.listHolds(), payment.reference());
  }
}
