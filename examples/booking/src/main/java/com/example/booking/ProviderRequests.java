package com.example.booking;

import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The provider calls of one booking, each with the call that reverses it. */
record ProviderRequests(String bookingId) {
  static final String REQUEST_ID_HEADER = "Request-Id";

  EffectRequest<Receipt> holdSeat(Leg leg) {
    return createRequest("airline", "/flights/{flight}/holds", Map.of(), leg.flight())
        .withCompensation(hold -> createDeletion("airline", "/holds/{id}", hold));
  }

  EffectRequest<Receipt> reserveRoom(Leg leg) {
    return createRequest("hotel", "/hotels/{hotel}/reservations", Map.of(), leg.hotel())
        .withCompensation(room -> createDeletion("hotel", "/reservations/{id}", room));
  }

  EffectRequest<Receipt> authorizePayment(Trip trip) {
    return createRequest(
            "card", "/authorizations", Map.of("amount", trip.price(), "card", trip.cardToken()))
        .withCompensation(
            authorization -> createDeletion("card", "/authorizations/{id}", authorization));
  }

  EffectRequest<Receipt> capturePayment(Trip trip) {
    return createRequest(
            "card", "/captures", Map.of("amount", trip.price(), "card", trip.cardToken()))
        .withTimeout(Duration.ofMinutes(5))
        .withCompensation(
            capture -> createRequest("card", "/refunds", Map.of("capture", capture.reference())));
  }

  EffectRequest<ProviderReply> issueTicket(List<LegHolds> legs) {
    return EffectRequest.post(
            "airline",
            "/tickets",
            Map.of("holds", legs.stream().map(LegHolds::seat).toList()),
            ProviderReply.class)
        .withHeader("Booking-Id", bookingId)
        .withReplyHeader(REQUEST_ID_HEADER)
        .withCompensation(
            ticket -> createDeletion("airline", "/tickets/{id}", ticket.readBody(Receipt.class)));
  }

  EffectRequest<Receipt> settlePayments(String currency) {
    return createRequest("card", "/settlements", Map.of("currency", currency));
  }

  EffectRequest<Receipt> sendEmail(Trip trip, String template) {
    return createRequest("email", "/messages/" + template, Map.of("to", trip.email()));
  }

  private EffectRequest<?> createDeletion(String provider, String path, Receipt receipt) {
    return EffectRequest.delete(provider, path, receipt.reference())
        .withHeader("Booking-Id", bookingId);
  }

  private EffectRequest<Receipt> createRequest(
      String provider, String path, Map<String, ?> body, String... pathValues) {
    return EffectRequest.post(provider, path, body, Receipt.class, pathValues)
        .withHeader("Booking-Id", bookingId);
  }
}
