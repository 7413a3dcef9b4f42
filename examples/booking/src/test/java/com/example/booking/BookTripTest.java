package com.example.booking;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.baton.protocol.TaskState;
import dev.baton.sdk.UpdateRejectedException;
import dev.baton.testkit.HistoryReplayer;
import dev.baton.testkit.ProviderGuarantee;
import dev.baton.testkit.StubCall;
import dev.baton.testkit.StubProvider;
import dev.baton.testkit.StubReply;
import dev.baton.testkit.TaskTestEnvironment;
import dev.baton.testkit.TestTask;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BookTripTest {
  private static final Trip TRIP =
      new Trip(
          List.of(createLeg(1), createLeg(2)),
          new BigDecimal("419.90"),
          "card-1",
          "ada@example.com");
  private static final Confirmation CONFIRMATION =
      new Confirmation("t1", List.of(createHolds(1), createHolds(2)), "c1");

  private final TaskTestEnvironment environment = new TaskTestEnvironment();
  private final StubProvider card = environment.addProvider("card", ProviderGuarantee.STATUS_QUERY);
  private final StubProvider airline = environment.addProvider("airline");
  private final StubProvider hotel = environment.addProvider("hotel");
  private final Map<String, String> ledgerEntriesByKey = new LinkedHashMap<>();
  private final BookTrip bookTrip = new BookTrip(this::putLedgerEntry);
  private int remainingLedgerFailures;

  @BeforeEach
  void stubProviders() {
    for (int number = 1; number <= 3; number++) {
      airline
          .stubReply("POST /flights/ZM" + number + "/holds", createReply("h" + number))
          .stubReply("DELETE /holds/h" + number, createReply("h" + number));
      hotel
          .stubReply("POST /hotels/inn-" + number + "/reservations", createReply("r" + number))
          .stubReply("DELETE /reservations/r" + number, createReply("r" + number));
    }
    airline
        .stubReply(
            "POST /tickets",
            createReply("t1").withHeader("Request-Id", "q7").withLatency(Duration.ofSeconds(30)))
        .stubReply("DELETE /tickets/t1", createReply("t1"));

    environment
        .addProvider("email", ProviderGuarantee.NONE)
        .stubReply("POST /messages/reminder", createReply("m1"))
        .stubReply("POST /messages/itinerary", createReply("m2"))
        .stubReply("POST /messages/cancellation", createReply("m3"));
    card.stubReply("POST /authorizations", createReply("a1"))
        .stubReply("DELETE /authorizations/a1", createReply("a1"))
        .stubReply("POST /captures", createReply("c1"))
        .stubReply("POST /refunds", createReply("f1"));
    environment.deployTaskType(HoldLeg.TYPE, 1, Leg.class, new HoldLeg());
    environment.deployTaskType(BookTrip.TYPE, 1, Trip.class, bookTrip);
  }

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void booksOnceDespiteATakeoverAndAnUnknownOutcomeAtEveryStep() {
    environment.forceTakeoverAtEveryStep();
    environment.forceUnknownOutcomeAtEveryEffect();
    TestTask booking = startWaitingBooking();

    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);

    assertEquals(CONFIRMATION, booking.awaitResult(Confirmation.class));
    environment.advanceTime(Duration.ofMinutes(1));
    assertEquals(
        List.of(
            "POST /flights/ZM1/holds",
            "POST /flights/ZM2/holds",
            "POST /hotels/inn-1/reservations",
            "POST /hotels/inn-2/reservations"),
        listAppliedEffects().stream().limit(4).sorted().toList());
    assertEquals(
        List.of(
            "POST /messages/reminder",
            "POST /authorizations",
            "POST /captures",
            "POST /tickets",
            "POST /messages/itinerary"),
        listAppliedEffects().stream().skip(4).toList());
    assertEquals(List.of("email-reminder", "email-itinerary"), booking.getUnresolvedStepNames());
  }

  @Test
  void releasesEveryLegIfTheCustomerDoesNotConfirm() {
    assertEquals(TaskState.TASK_STATE_FAILED, startWaitingBooking().awaitStop());
    assertEquals(
        List.of(
            "DELETE /authorizations/a1",
            "DELETE /reservations/r2",
            "DELETE /reservations/r1",
            "DELETE /holds/h2",
            "DELETE /holds/h1"),
        listEffectsAfterTheAuthorization());
  }

  @Test
  void refundsNothingIfTheCardIsDeclined() {
    card.stubReply("POST /captures", StubReply.declineWith(402, Map.of("code", "expired_card")));
    TestTask booking = startWaitingBooking();

    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);

    assertEquals(TaskState.TASK_STATE_FAILED, booking.awaitStop());
    assertEquals(
        List.of(
            "DELETE /authorizations/a1",
            "DELETE /reservations/r2",
            "DELETE /reservations/r1",
            "DELETE /holds/h2",
            "DELETE /holds/h1"),
        listEffectsAfterTheAuthorization());
  }

  @Test
  void refundsACaptureWhoseOutcomeWasNotKnownAtTheCancellation() {
    card.stubReply(
        "POST /captures", createReply("c1").withLatency(Duration.ofSeconds(30)).withLostReply());
    TestTask booking = startWaitingBooking();
    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);

    booking.cancel();

    assertEquals(TaskState.TASK_STATE_CANCELLED, booking.awaitStop());
    assertEquals(
        List.of(
            "POST /captures",
            "POST /messages/cancellation",
            "POST /refunds",
            "DELETE /reservations/r2",
            "DELETE /reservations/r1",
            "DELETE /holds/h2",
            "DELETE /holds/h1"),
        listEffectsAfterTheAuthorization());
  }

  @Test
  void voidsATicketThatWasBeingIssuedAtTheCancellation() {
    TestTask booking = startWaitingBooking();
    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);
    environment.advanceTime(Duration.ofSeconds(10));

    booking.cancel();

    assertEquals(TaskState.TASK_STATE_CANCELLED, booking.awaitStop());
    assertEquals(
        List.of(
            "POST /captures",
            "POST /tickets",
            "POST /messages/cancellation",
            "DELETE /tickets/t1",
            "POST /refunds",
            "DELETE /reservations/r2",
            "DELETE /reservations/r1",
            "DELETE /holds/h2",
            "DELETE /holds/h1"),
        listEffectsAfterTheAuthorization());
  }

  @Test
  void labelsTheBookingWithTheProvidersReferences() {
    TestTask booking = startWaitingBooking();

    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);
    booking.awaitStop();

    assertEquals(Map.of("reservation", "r1", "ticket-request", "q7"), booking.getLabels());
  }

  @Test
  void recordsOneSaleAndOneReversalDespiteLostAcknowledgements() {
    environment.forceTakeoverAtEveryStep();
    remainingLedgerFailures = 2;
    TestTask booking = startWaitingBooking();
    remainingLedgerFailures = 2;

    booking.cancel();

    assertEquals(TaskState.TASK_STATE_CANCELLED, booking.awaitStop());
    assertEquals(
        List.of("sale 419.90", "reversal 419.90"), List.copyOf(ledgerEntriesByKey.values()));
  }

  @Test
  void continuesABookingOfThePreviousRelease() {
    environment.deployTaskType(BookTrip.TYPE, 1, Trip.class, new PreviousRelease());
    TestTask booking = startWaitingBooking();
    HistoryReplayer.replayHistory(booking.exportHistory(), Trip.class, bookTrip);

    environment.deployTaskType(BookTrip.TYPE, 1, Trip.class, bookTrip);
    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);

    assertEquals(CONFIRMATION, booking.awaitResult(Confirmation.class));
    assertFalse(booking.getStepNames().contains("email-reminder"));
  }

  @Test
  void replacesALegAndAnswersWithItsHolds() {
    environment.forceTakeoverAtEveryStep();
    TestTask booking = startWaitingBooking();

    assertEquals(createHolds(3), changeLeg(booking, new LegChange(0, createLeg(3))));
    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);

    assertEquals(
        List.of(createHolds(3), createHolds(2)), booking.awaitResult(Confirmation.class).legs());
    assertEquals(
        List.of(
            "POST /flights/ZM3/holds",
            "POST /hotels/inn-3/reservations",
            "DELETE /reservations/r1",
            "DELETE /holds/h1",
            "POST /captures"),
        listEffectsAfterTheAuthorization().subList(0, 5));
  }

  @Test
  void keepsTheTripAfterUnavailableMalformedAndLateChanges() {
    airline.stubReply("POST /flights/ZM3/holds", StubReply.declineWith(402, Map.of()));
    TestTask booking = startWaitingBooking();

    for (Object change :
        List.of(
            new LegChange(0, createLeg(3)), new LegChange(2, createLeg(1)), Map.of("index", 0))) {
      assertThrows(UpdateRejectedException.class, () -> changeLeg(booking, change));
    }
    booking.sendSignal(Itinerary.CONFIRMATION_SIGNAL, true);
    assertThrows(
        UpdateRejectedException.class, () -> changeLeg(booking, new LegChange(1, createLeg(1))));

    assertEquals(CONFIRMATION, booking.awaitResult(Confirmation.class));
    assertEquals(
        List.of("POST /hotels/inn-3/reservations", "DELETE /reservations/r3", "POST /captures"),
        listEffectsAfterTheAuthorization().subList(0, 3));
  }

  @Test
  void releasesTheOtherLegIfOneIsDeclined() {
    hotel.stubReply("POST /hotels/inn-2/reservations", StubReply.declineWith(402, Map.of()));

    assertEquals(TaskState.TASK_STATE_FAILED, startWaitingBooking().awaitStop());

    assertEquals(
        List.of("DELETE /holds/h2", "DELETE /reservations/r1", "DELETE /holds/h1"),
        listAppliedEffects().stream().skip(3).toList());
  }

  @Test
  void settlesThePaymentsOnceEachNight() {
    card.stubReply("POST /settlements", createReply("s1"));
    environment.deployTaskType(SettlePayments.TYPE, 1, String.class, new SettlePayments());
    environment.forceUnknownOutcomeAtEveryEffect();
    environment.putSchedule("nightly", SettlePayments.NIGHTLY, SettlePayments.TYPE, "EUR");

    environment.advanceTime(Duration.ofDays(2));

    assertEquals(List.of("POST /settlements", "POST /settlements"), listAppliedEffects());
  }

  private static LegHolds changeLeg(TestTask booking, Object change) {
    return booking.sendUpdate(Itinerary.CHANGE_UPDATE, change).awaitResult(LegHolds.class);
  }

  private static Leg createLeg(int number) {
    return new Leg("ZM" + number, "inn-" + number);
  }

  private static LegHolds createHolds(int number) {
    return new LegHolds("h" + number, "r" + number);
  }

  /** Fails after the write, as when a connection is lost during a commit. */
  private void putLedgerEntry(String bookingId, String entryKey, String text) throws IOException {
    ledgerEntriesByKey.put(entryKey, text);
    if (remainingLedgerFailures > 0) {
      remainingLedgerFailures--;
      throw new IOException("Connection reset");
    }
  }

  private TestTask startWaitingBooking() {
    TestTask booking = environment.startTask("trip-42", BookTrip.TYPE, TRIP);
    environment.advanceTime(Duration.ofMinutes(40));
    return booking;
  }

  private List<String> listAppliedEffects() {
    return environment.getAppliedEffects().stream().map(StubCall::getRequestLine).toList();
  }

  private List<String> listEffectsAfterTheAuthorization() {
    List<String> effects = listAppliedEffects();
    return effects.subList(effects.indexOf("POST /authorizations") + 1, effects.size());
  }

  private static StubReply createReply(String reference) {
    return StubReply.succeedWith(new Receipt(reference));
  }
}
