package com.example.booking;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import java.time.Duration;
import java.util.Map;

/** The provider calls of one booking, each with the call that reverses it. */
record ProviderRequests(String bookingId, Trip trip) {
  static final String REQUEST_ID_HEADER = "Request-Id";

  EffectRequest<Receipt> holdSeat() {
    return createRequest("airline", "/holds", Map.of("flight", trip.flight()))
        .withCompensation(hold -> createDeletion("airline", "/holds/{id}", hold));
  }

  EffectRequest<Receipt> reserveRoom() {
    return createRequest("hotel", "/reservations", Map.of("hotel", trip.hotel()))
        .withCompensation(room -> createDeletion("hotel", "/reservations/{id}", room));
  }

  EffectRequest<Receipt> authorizePayment() {
    return createRequest(
            "card", "/authorizations", Map.of("amount", trip.price(), "card", trip.cardToken()))
        .withCompensation(
            authorization -> createDeletion("card", "/authorizations/{id}", authorization));
  }

  EffectRequest<Receipt> capturePayment() {
    return createRequest(
            "card", "/captures", Map.of("amount", trip.price(), "card", trip.cardToken()))
        .withTimeout(Duration.ofMinutes(5))
        .withCompensation(
            capture -> createRequest("card", "/refunds", Map.of("capture", capture.reference())));
  }

  EffectRequest<ProviderReply> issueTicket(Receipt hold) {
    return EffectRequest.post(
            "airline", "/tickets", Map.of("hold", hold.reference()), ProviderReply.class)
        .withHeader("Booking-Id", bookingId)
        .withReplyHeader(REQUEST_ID_HEADER)
        .withCompensation(
            ticket -> createDeletion("airline", "/tickets/{id}", ticket.readBody(Receipt.class)));
  }

  EffectRequest<Receipt> sendEmail(String template) {
    return createRequest("email", "/messages/" + template, Map.of("to", trip.email()));
  }

  private EffectRequest<?> createDeletion(String provider, String path, Receipt receipt) {
    return EffectRequest.delete(provider, path, receipt.reference())
        .withHeader("Booking-Id", bookingId);
  }

  private EffectRequest<Receipt> createRequest(String provider, String path, Map<String, ?> body) {
    return EffectRequest.post(provider, path, body, Receipt.class)
        .withHeader("Booking-Id", bookingId);
  }
}
