package com.example.booking;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;

/** Books a flight and a hotel. A decline, a timeout or a cancellation reverses what was booked. */
public final class BookTrip implements TaskDefinition<Trip, Confirmation> {
  static final String TYPE = "book-trip";
  static final String CONFIRMATION_SIGNAL = "customer-confirmed";
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(45);

  private static final RetryPolicy LEDGER_RETRY_POLICY =
      RetryPolicy.DEFAULT.withNonRetryable(AccessDeniedException.class);

  private final Ledger ledger;

  BookTrip(Ledger ledger) {
    this.ledger = ledger;
  }

  @Override
  public Confirmation run(TaskContext context, Trip trip) {
    var requests = new ProviderRequests(context.getTaskId(), trip);
    StepFuture<Receipt> seat = context.startEffect("hold-seat", requests.holdSeat());
    StepFuture<Receipt> room = context.startEffect("reserve-room", requests.reserveRoom());
    context.awaitAll(seat, room);
    context.putLabel("reservation", room.get().reference());

    // Bookings that an earlier release has run past these points continue without the new steps.
    if (context.getVersion("reminder", 1) == 1) {
      context.startEffect("email-reminder", requests.sendEmail("reminder")).detach();
    }
    if (context.getVersion("authorization", 1) == TaskContext.INITIAL_VERSION) {
      Confirmation confirmation =
          confirmBooking(context, requests, requests.capturePayment(), seat.get(), room.get());
      context.startEffect("email-itinerary", requests.sendEmail("itinerary")).detach();
      return confirmation;
    }
    try {
      context.runEffect("authorize", requests.authorizePayment());
      context.runLocalStep("record-sale", recordSale(context.getTaskId(), trip));
      // A captured payment is refunded, and its authorization is no longer voided.
      EffectRequest<Receipt> capture = requests.capturePayment().withSupersededStep("authorize");
      Confirmation confirmation =
          confirmBooking(context, requests, capture, seat.get(), room.get());
      // The last interruptible step: it throws for any earlier cancellation, and a later one is too
      // late.
      context.sleep("check-cancellation", Duration.ZERO);
      notifyCustomer(context, requests, "itinerary");
      return confirmation;
    } catch (TaskCancelledException e) {
      notifyCustomer(context, requests, "cancellation");
      throw e;
    }
  }

  private static void notifyCustomer(
      TaskContext context, ProviderRequests requests, String template) {
    context.runUninterruptibly(
        () -> context.startEffect("email-" + template, requests.sendEmail(template)).detach());
  }

  private static Confirmation confirmBooking(
      TaskContext context,
      ProviderRequests requests,
      EffectRequest<Receipt> capture,
      Receipt seat,
      Receipt room) {
    if (!context.awaitSignal(CONFIRMATION_SIGNAL, Boolean.class, CONFIRMATION_TIMEOUT)) {
      throw new TaskFailedException("The customer rejected the offer");
    }
    Receipt payment = context.runEffect("capture", capture);
    ProviderReply ticket = context.runEffect("issue-ticket", requests.issueTicket(seat));
    ticket
        .getHeader(ProviderRequests.REQUEST_ID_HEADER)
        .ifPresent(id -> context.putLabel("ticket-request", id));
    return new Confirmation(
        ticket.readBody(Receipt.class).reference(), room.reference(), payment.reference());
  }

  private LocalStep<Void> recordSale(String bookingId, Trip trip) {
    return addLedgerEntry(bookingId, "sale " + trip.price())
        .withCompensation(unused -> addLedgerEntry(bookingId, "reversal " + trip.price()));
  }

  private LocalStep<Void> addLedgerEntry(String bookingId, String text) {
    return LocalStep.ofAction(attempt -> ledger.putEntry(bookingId, attempt.idempotencyKey(), text))
        .withRetryPolicy(LEDGER_RETRY_POLICY);
  }
}
