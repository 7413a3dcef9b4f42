package dev.baton.cli.booking;

import static dev.baton.cli.booking.BookingProviders.createReference;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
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
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs one booking as a client, and checks its final status against the providers' record. */
record Customer(
    BatonClient client,
    BookingProviders providers,
    LedgerFiles ledger,
    String bookingId,
    boolean cancelsDuringCapture,
    boolean hasLedgerOutage,
    boolean changesLeg) {
  private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(4);
  private static final Duration DISCLOSURE_DELAY = Duration.ofSeconds(4);
  private static final Map<String, Object> TRIP =
      Map.of(
          "legs",
          List.of(createLeg(1), createLeg(2)),
          "price",
          new BigDecimal("419.90"),
          "cardToken",
          "card-1",
          "email",
          "ada@example.com");

  /** Confirms the offer once {@code confirmationGate} is open, and returns the final status. */
  TaskStatus runBooking(CountDownLatch confirmationGate)
      throws IOException, InterruptedException, TimeoutException {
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
    if (changesLeg) {
      changeLeg();
    }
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

  /**
   * Replaces the first leg. A repeat must get the same answer, also after the booking has ended.
   */
  private void changeLeg() throws InterruptedException, TimeoutException {
    Map<String, Object> change = Map.of("index", 0, "leg", createLeg(3));
    assertThat(
            client
                .updateTask(
                    bookingId, "change-leg", "first", change, JsonNode.class, STATUS_TIMEOUT)
                .path("seat")
                .asText())
        .isEqualTo(createReference("flights/ZM3/holds", bookingId));
  }

  private static Map<String, String> createLeg(int number) {
    return Map.of("flight", "ZM" + number, "hotel", "inn-" + number);
  }

  private static List<String> listHolds(int legNumber) {
    return List.of(
        "POST /flights/ZM" + legNumber + "/holds",
        "POST /hotels/inn-" + legNumber + "/reservations");
  }

  private List<String> listReleases(int legNumber) {
    return List.of(
        "DELETE /reservations/"
            + createReference("hotels/inn-" + legNumber + "/reservations", bookingId),
        "DELETE /holds/" + createReference("flights/ZM" + legNumber + "/holds", bookingId));
  }

  void checkBooking(TaskStatus status) throws IOException, InterruptedException, TimeoutException {
    if (changesLeg) {
      changeLeg();
    }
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
    checkEffectOrder(bookingEffects, status, description);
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
        .containsEntry("reservation", createReference("hotels/inn-1/reservations", bookingId));
  }

  private static boolean hasAuthorization(TaskStatus status) {
    return !getStepState(status, "baton:version:authorization").isEmpty();
  }

  /** Every booking reaches its capture, so no authorization may be voided. */
  private void checkEffectOrder(List<String> effects, TaskStatus status, String description) {
    // The effects of one stage are parallel.
    List<List<String>> stages = new ArrayList<>();
    Consumer<List<String>> addInOrder = lines -> stages.addAll(Lists.partition(lines, 1));
    stages.add(Stream.concat(listHolds(1).stream(), listHolds(2).stream()).toList());
    if (hasAuthorization(status)) {
      stages.add(List.of("POST /authorizations"));
    }
    if (changesLeg) {
      stages.add(listHolds(3));
      addInOrder.accept(listReleases(1));
    }
    if (cancelsDuringCapture) {
      addInOrder.accept(
          List.of("POST /captures", BookingProviders.CAPTURE_DISCLOSED, "POST /refunds"));
      List<String> firstLegReleases = listReleases(changesLeg ? 3 : 1);
      stages.add(Stream.concat(firstLegReleases.stream(), listReleases(2).stream()).toList());
      assertThat(effects)
          .as(description)
          .containsSubsequence(firstLegReleases)
          .containsSubsequence(listReleases(2));
    } else {
      addInOrder.accept(List.of("POST /captures", "POST /tickets"));
    }
    assertThat(effects).as(description).hasSize(stages.stream().mapToInt(List::size).sum());
    int startIndex = 0;
    for (List<String> stage : stages) {
      assertThat(effects.subList(startIndex, startIndex + stage.size()))
          .as(description)
          .containsExactlyInAnyOrderElementsOf(stage);
      startIndex += stage.size();
    }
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
