package dev.baton.cli.booking;

import static dev.baton.cli.booking.BookingProviders.createReference;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.TaskStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;

/** Runs one booking as a client, and checks its final status against the providers' record. */
record Customer(
    BatonClient client,
    BookingProviders providers,
    LedgerFiles ledger,
    String bookingId,
    boolean cancelsDuringCapture,
    boolean hasLedgerOutage) {
  private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(4);
  private static final Duration DISCLOSURE_DELAY = Duration.ofSeconds(4);
  private static final Map<String, Object> TRIP =
      Map.of(
          "flight",
          "ZM12",
          "hotel",
          "Harbor Inn",
          "price",
          new BigDecimal("419.90"),
          "cardToken",
          "card-1",
          "email",
          "ada@example.com");

  /** Confirms the offer once {@code confirmationGate} is open, and returns the final status. */
  TaskStatus runBooking(CountDownLatch confirmationGate) throws IOException, InterruptedException {
    if (cancelsDuringCapture) {
      providers.withholdCapture(bookingId);
    }
    if (hasLedgerOutage) {
      ledger.blockWrites(bookingId);
    }
    client.startTask(bookingId, "book-trip", TRIP);
    Thread.sleep(CONFIRMATION_DELAY);
    if (hasLedgerOutage) {
      ledger.unblockWrites(bookingId);
    }
    confirmationGate.await();
    client.signalTask(bookingId, "customer-confirmed", true);
    if (cancelsDuringCapture) {
      awaitStatus(
          status ->
              getStepState(status, "capture").equals("unresolved")
                  && providers.listEffects(bookingId).contains("POST /captures"));
      client.cancelTask(bookingId);
      Thread.sleep(DISCLOSURE_DELAY);
      providers.discloseCapture(bookingId);
    }
    return awaitStatus(
        status ->
            !Set.of("running", "compensating").contains(status.state())
                && status.steps().stream().noneMatch(step -> step.state().equals("pending")));
  }

  void checkBooking(TaskStatus status) throws IOException {
    List<String> effects = providers.listEffects(bookingId);
    String description = status + " with effects " + effects;
    for (String template : List.of("reminder", "itinerary", "cancellation")) {
      Set<Integer> expectedCounts =
          switch (getStepState(status, "email-" + template)) {
            case "completed" -> Set.of(1);
            case "unresolved" -> Set.of(0, 1);
            default -> Set.of(0);
          };
      assertThat(Collections.frequency(effects, "POST /messages/" + template))
          .as(description)
          .isIn(expectedCounts);
    }
    List<String> bookingEffects =
        effects.stream().filter(effect -> !effect.contains("/messages/")).toList();
    assertThat(status.state())
        .as(description)
        .isEqualTo(cancelsDuringCapture ? "cancelled" : "completed");
    assertThat(bookingEffects.stream().limit(2))
        .as(description)
        .containsExactlyInAnyOrder("POST /holds", "POST /reservations");
    assertThat(bookingEffects.stream().skip(2))
        .as(description)
        .containsExactlyElementsOf(listExpectedEffectsAfterHolds(status));
    checkStepsOfNewRelease(status, description);
    if (!cancelsDuringCapture) {
      assertThat(status.result().path("payment").asText())
          .as(description)
          .isEqualTo(createReference("captures", bookingId));
    }
  }

  /** Returns an empty string if the task has no such step. */
  static String getStepState(TaskStatus status, String stepName) {
    return status.steps().stream()
        .filter(step -> step.name().equals(stepName))
        .map(TaskStatus.StepStatus::state)
        .findFirst()
        .orElse("");
  }

  private void checkStepsOfNewRelease(TaskStatus status, String description) throws IOException {
    if (!hasAuthorization(status)) {
      assertThat(ledger.listEntries(bookingId)).as(description).isEmpty();
      return;
    }
    assertThat(ledger.listEntries(bookingId))
        .as(description)
        .containsExactlyInAnyOrderElementsOf(
            cancelsDuringCapture
                ? List.of("sale 419.90", "reversal 419.90")
                : List.of("sale 419.90"));
    assertThat(getStepState(status, "email-cancellation"))
        .as(description)
        .isIn(cancelsDuringCapture ? List.of("completed", "unresolved") : List.of(""));
    assertThat(status.labels())
        .as(description)
        .containsEntry("reservation", createReference("reservations", bookingId));
  }

  private static boolean hasAuthorization(TaskStatus status) {
    return !getStepState(status, "baton:version:authorization").isEmpty();
  }

  /** Every booking reaches its capture, so no authorization may be voided. */
  private List<String> listExpectedEffectsAfterHolds(TaskStatus status) {
    List<String> effects = new ArrayList<>(listExpectedEffectsAfterConfirmation());
    if (hasAuthorization(status)) {
      effects.addFirst("POST /authorizations");
    }
    return effects;
  }

  private List<String> listExpectedEffectsAfterConfirmation() {
    if (!cancelsDuringCapture) {
      return List.of("POST /captures", "POST /tickets");
    }
    return List.of(
        "POST /captures",
        BookingProviders.CAPTURE_DISCLOSED,
        "POST /refunds",
        "DELETE /reservations/" + createReference("reservations", bookingId),
        "DELETE /holds/" + createReference("holds", bookingId));
  }

  private TaskStatus awaitStatus(Predicate<TaskStatus> condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      TaskStatus status = client.getStatus(bookingId);
      if (condition.test(status)) {
        return status;
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("%s", status)
          .isLessThan(STATUS_TIMEOUT);
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
