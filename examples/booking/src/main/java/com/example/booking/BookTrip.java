package com.example.booking;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.nio.file.AccessDeniedException;
import java.time.Duration;

/**
 * Books a trip of several legs. A decline, a timeout or a cancellation reverses what was booked.
 */
public final class BookTrip implements TaskDefinition<Trip, Confirmation> {
  static final String TYPE = "book-trip";

  private static final RetryPolicy LEDGER_RETRY_POLICY =
      RetryPolicy.DEFAULT.withNonRetryable(AccessDeniedException.class);

  private final Ledger ledger;

  BookTrip(Ledger ledger) {
    this.ledger = ledger;
  }

  @Override
  public Confirmation run(TaskContext context, Trip trip) {
    var requests = new ProviderRequests(context.getTaskId());
    Itinerary itinerary = Itinerary.holdLegs(context, trip);
    context.putLabel("reservation", itinerary.listHolds().getFirst().room());

    // Bookings that an earlier release has run past these points continue without the new steps.
    if (context.getVersion("reminder", 1) == 1) {
      context.startEffect("email-reminder", requests.sendEmail(trip, "reminder")).detach();
    }
    if (context.getVersion("authorization", 1) == TaskContext.INITIAL_VERSION) {
      Confirmation confirmation =
          confirmBooking(context, requests, requests.capturePayment(trip), itinerary);
      context.startEffect("email-itinerary", requests.sendEmail(trip, "itinerary")).detach();
      return confirmation;
    }
    try {
      context.runEffect("authorize", requests.authorizePayment(trip));
      context.runLocalStep("record-sale", recordSale(context.getTaskId(), trip));
      // A captured payment is refunded, and its authorization is no longer voided.
      EffectRequest<Receipt> capture =
          requests.capturePayment(trip).withSupersededStep("authorize");
      Confirmation confirmation = confirmBooking(context, requests, capture, itinerary);
      // The last interruptible step: it throws for any earlier cancellation, and a later one is too
      // late.
      context.sleep("check-cancellation", Duration.ZERO);
      notifyCustomer(context, "email-itinerary", requests.sendEmail(trip, "itinerary"));
      return confirmation;
    } catch (TaskCancelledException e) {
      notifyCustomer(context, "email-cancellation", requests.sendEmail(trip, "cancellation"));
      throw e;
    }
  }

  private static void notifyCustomer(
      TaskContext context, String stepName, EffectRequest<Receipt> email) {
    context.runUninterruptibly(() -> context.startEffect(stepName, email).detach());
  }

  private static Confirmation confirmBooking(
      TaskContext context,
      ProviderRequests requests,
      EffectRequest<Receipt> capture,
      Itinerary itinerary) {
    itinerary.awaitConfirmation();
    Receipt payment = context.runEffect("capture", capture);
    ProviderReply ticket =
        context.runEffect("issue-ticket", requests.issueTicket(itinerary.listHolds()));
    ticket
        .getHeader(ProviderRequests.REQUEST_ID_HEADER)
        .ifPresent(id -> context.putLabel("ticket-request", id));
    return new Confirmation(
        ticket.readBody(Receipt.class).reference(), itinerary.listHolds(), payment.reference());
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
