package com.example.booking;

import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;

/** Books a flight and a hotel. A decline, a timeout or a cancellation reverses what was booked. */
public final class BookTrip implements TaskDefinition<Trip, Confirmation> {
  static final String TYPE = "book-trip";
  static final String CONFIRMATION_SIGNAL = "customer-confirmed";
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(45);

  @Override
  public Confirmation run(TaskContext context, Trip trip) {
    var requests = new ProviderRequests(context.getTaskId(), trip);
    StepFuture<Receipt> seat = context.startEffect("hold-seat", requests.holdSeat());
    StepFuture<Receipt> room = context.startEffect("reserve-room", requests.reserveRoom());
    context.awaitAll(seat, room);

    // Bookings that the previous release has run past this point continue without the reminder.
    if (context.getVersion("reminder", 1) == 1) {
      context.startEffect("email-reminder", requests.sendEmail("reminder")).detach();
    }
    if (!context.awaitSignal(CONFIRMATION_SIGNAL, Boolean.class, CONFIRMATION_TIMEOUT)) {
      throw new TaskFailedException("The customer rejected the offer");
    }

    Receipt payment = context.runEffect("capture", requests.capturePayment());
    Receipt ticket = context.runEffect("issue-ticket", requests.issueTicket(seat.get()));
    context.startEffect("email-itinerary", requests.sendEmail("itinerary")).detach();
    return new Confirmation(ticket.reference(), room.get().reference(), payment.reference());
  }
}
