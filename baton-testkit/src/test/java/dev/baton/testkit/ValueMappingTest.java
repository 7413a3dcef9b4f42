package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.protobuf.ByteString;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StepsDiscarded;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.ProviderReply;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import dev.baton.sdk.plan.PlanTask;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueMappingTest extends EnvironmentFixture {
  record Schedule(Set<DayOfWeek> days, HashSet<Shift> shifts, HashMap<DayOfWeek, Integer> rates) {}

  record Shift(DayOfWeek day) {}

  record Payment(long amount) {}

  static class WriteOnlyPayment {
    private long amount;

    public void setAmount(long amount) {
      this.amount = amount;
    }
  }

  static class UncheckablePayment {
    long cents;

    public void setAmount(long amount) {
      cents = amount;
    }
  }

  private static JsonPayload createPayload(String json) {
    return new JsonPayload(ByteString.copyFromUtf8(json));
  }

  @Test
  void setsAndMapsOfEnumsKeepTheOrderOfTheirJson() {
    JsonPayload schedule =
        createPayload(
            """
        {"days":["SUNDAY","MONDAY","FRIDAY","TUESDAY","SATURDAY"],\
        "shifts":[{"day":"SUNDAY"},{"day":"MONDAY"},{"day":"FRIDAY"},{"day":"TUESDAY"}],\
        "rates":{"SUNDAY":1,"MONDAY":2,"FRIDAY":3,"TUESDAY":4,"SATURDAY":5}}""");
    TestTask task = startTask((context, input) -> context.awaitSignal("schedule", Schedule.class));
    task.sendSignal("schedule", schedule);

    assertThat(task.awaitResult(JsonPayload.class)).isEqualTo(schedule);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"amount\":null}", "{\"amount\":\"\"}"})
  void missingAmountSuspendsTheTask(String json) {
    TestTask task = startTask((context, input) -> context.awaitSignal("payment", Payment.class));
    task.sendSignal("payment", createPayload(json));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("/amount");
  }

  @Test
  void zonedDateTimeKeepsItsZoneExceptInARequest() {
    var departure = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");
    TestTask task =
        startTask(
            (context, input) -> {
              ZonedDateTime arrival =
                  context
                      .runLocalStep("departure", ZonedDateTime.class, () -> departure)
                      .plusDays(1);
              context.runEffect("seat", createRequest("seat").withJsonBody(arrival));
              return List.of(arrival.toString(), arrival);
            });

    assertThat(task.awaitResult(String[].class))
        .containsExactly(
            "2030-03-31T12:00+02:00[Europe/Zurich]", "2030-03-31T12:00:00+02:00[Europe/Zurich]");
    assertThat(provider.getReceivedCalls().getFirst().readBody(String.class))
        .isEqualTo("2030-03-31T12:00:00+02:00");
  }

  @Test
  void localStepOmitsAZoneThatItsTypeCannotRead() {
    record Trip(@JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ssXXX") ZonedDateTime at) {}
    var time = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");
    TestTask task =
        startTask(
            (context, input) ->
                List.of(
                    context.runLocalStep("map", Map.class, () -> Map.of("at", time)),
                    context.runLocalStep("pattern", Trip.class, () -> new Trip(time))));

    Map<String, String> expected = Map.of("at", "2030-03-30T12:00:00+01:00");
    assertThat(task.awaitResult(Object.class)).isEqualTo(List.of(expected, expected));
  }

  record Visit(ZonedDateTime checkIn) {
    public ZonedDateTime getCheckOut() {
      return checkIn.plusDays(3);
    }
  }

  @Test
  void localStepKeepsTheZoneBesideADerivedGetterAndInASet() {
    record Flight(int number, ZonedDateTime departure) {}
    record Timetable(Set<Flight> flights) {}
    var time = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");
    var timetable = new Timetable(new HashSet<>());
    for (int number = 0; number < 20; number++) {
      timetable.flights().add(new Flight(number, time.plusMinutes(number)));
    }
    TestTask task =
        startTask(
            (context, input) ->
                List.of(
                    context.runLocalStep("visit", Visit.class, () -> new Visit(time)).getCheckOut(),
                    context
                        .runLocalStep("flights", Timetable.class, () -> timetable)
                        .equals(timetable)));

    assertThat(task.awaitResult(Object.class))
        .isEqualTo(List.of("2030-04-02T12:00:00+02:00[Europe/Zurich]", true));
  }

  /** The previous SDK rewrote a number that preceded the type property of a polymorphic value. */
  @Test
  void replaysANumberThatWasRecordedInAnotherNotation() {
    TestTask task = recordRequest("task-1", "[1.2345678E7]", "[12345678]");
    TaskDefinition<JsonPayload, ?> code =
        (context, input) -> context.runEffect("seat", createRequest("seat").withJsonBody(input));

    HistoryReplayer.replayHistory(task.exportHistory(), JsonPayload.class, code);

    byte[] otherHistory = recordRequest("task-2", "[1.2345678E7]", "[12345679]").exportHistory();
    assertThatThrownBy(() -> HistoryReplayer.replayHistory(otherHistory, JsonPayload.class, code))
        .hasMessageContaining("different request body");
  }

  @Test
  void typesWithoutAZoneReadAZonedInput() {
    record Times(OffsetDateTime offset, Instant instant, Map<ZonedDateTime, String> names) {}
    environment.deployTaskType("relay", 1, Times.class, (context, input) -> input);
    var time = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");
    Map<ZonedDateTime, String> names = Map.of(time, "departure");

    TestTask task =
        environment.startTask(
            "task-1", "relay", Map.of("offset", time, "instant", time, "names", names));

    assertThat(task.awaitResult(Times.class))
        .isEqualTo(new Times(time.toOffsetDateTime(), time.toInstant(), names));
  }

  @Test
  void planSendsAZonedTimeAsRfc3339() {
    environment.deployTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask());
    var time = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");
    var effect = Map.of("provider", "shop", "path", "/seat", "body", time);

    environment
        .startTask(
            "task-1",
            Plan.TASK_TYPE,
            Map.of("steps", List.of(Map.of("name", "seat", "effect", effect))))
        .awaitStop();

    assertThat(provider.getReceivedCalls().getFirst().readBody(String.class))
        .isEqualTo("2030-03-30T12:00:00+01:00");
  }

  @Test
  void stepsThatFollowTheOrderOfSetsReplayInTheOrderOfTheJson() {
    record Booking(Set<String> rooms, Set<DayOfWeek> days, HashMap<String, Integer> rates) {}
    environment.forceTakeoverAtEveryStep();
    environment.deployTaskType(
        "test",
        1,
        Booking.class,
        (context, booking) -> {
          Stream.of(booking.rooms(), booking.days(), booking.rates().keySet())
              .flatMap(Set::stream)
              .forEach(element -> context.runEffect(element.toString(), createRequest("seat")));
          return true;
        });
    TestTask task =
        environment.startTask(
            "task-1",
            "test",
            createPayload(
                "{'rooms':['c','a','b'],'days':['SUNDAY','MONDAY'],'rates':{'z':1,'y':2}}"
                    .replace('\'', '"')));

    assertThat(task.awaitResult(Boolean.class)).isTrue();
    assertThat(task.getStepNames()).containsExactly("c", "a", "b", "SUNDAY", "MONDAY", "z", "y");
  }

  @Test
  void refusesAReplyTypeBeforeTheEffectIsSent() {
    record Reply(List<UncheckablePayment> payments) {}
    TestTask task =
        startTask(
            (context, input) ->
                context.runEffect("seat", EffectRequest.post("shop", "/seat", 1, Reply.class)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason())
        .contains("UncheckablePayment", "amount", "Give the class a getter");
    assertThat(provider.getReceivedCalls()).isEmpty();
  }

  @Test
  void zonedInputKeepsItsZone() {
    environment.deployTaskType(
        "zone", 1, ZonedDateTime.class, (context, input) -> input.getZone().getId());
    var departure = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");

    assertThat(environment.startTask("task-1", "zone", departure).awaitResult(String.class))
        .isEqualTo("Europe/Zurich");
  }

  @Test
  void zonedSignalKeepsItsZone() {
    TestTask task =
        startTask(
            (context, input) ->
                context
                    .awaitSignal("departure", ZonedDateTime.class, Duration.ofHours(1))
                    .getZone()
                    .getId());

    task.sendSignal("departure", ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]"));

    assertThat(task.awaitResult(String.class)).isEqualTo("Europe/Zurich");
  }

  @Test
  void zonedResultKeepsItsZone() {
    var departure = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");

    TestTask task = startTask((context, input) -> departure);

    assertThat(task.awaitResult(ZonedDateTime.class).getZone()).isEqualTo(departure.getZone());
  }

  @Test
  void annotatedPropertyKeepsItsZoneInAnInput() {
    record Trip(
        @JsonFormat(with = JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID) ZonedDateTime departure) {}
    environment.deployTaskType(
        "zone", 1, Trip.class, (context, trip) -> trip.departure().getZone().getId());
    var trip = new Trip(ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]"));

    assertThat(environment.startTask("task-1", "zone", trip).awaitResult(String.class))
        .isEqualTo("Europe/Zurich");
  }

  @Test
  void historyWithoutTheCheckOfHiddenPrimitivesReplaysWithoutIt() throws Exception {
    TestTask task = recordRequest("task-1", "{}", "0");
    TaskDefinition<WriteOnlyPayment, ?> code =
        (context, payment) ->
            context.runEffect("seat", createRequest("seat").withJsonBody(payment.amount));
    TaskSnapshot.Builder snapshot = TaskSnapshot.parseFrom(task.exportHistory()).toBuilder();
    snapshot
        .getEventsBuilder(1)
        .getStepScheduledBuilder()
        .getDefinitionBuilder()
        .clearChecksHiddenPrimitives();

    HistoryReplayer.replayHistory(snapshot.build().toByteArray(), WriteOnlyPayment.class, code);

    assertThatThrownBy(
            () -> HistoryReplayer.replayHistory(task.exportHistory(), WriteOnlyPayment.class, code))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void historyWithoutTheProbeOfMissingPropertiesReplaysWithoutIt() throws Exception {
    record Refund(long cents) {}
    record Order(
        long cents,
        @JsonTypeInfo(
                use = JsonTypeInfo.Id.NAME,
                include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
                property = "type")
            @JsonSubTypes(@JsonSubTypes.Type(value = Refund.class, name = "refund"))
            Object details) {}
    TestTask task =
        recordRequest(
            "task-1", "{\"type\":\"refund\",\"cents\":199,\"details\":{}}", "{\"cents\":0}");
    TaskDefinition<Order, ?> code =
        (context, order) ->
            context.runEffect("seat", createRequest("seat").withJsonBody(order.details()));
    TaskSnapshot.Builder snapshot = TaskSnapshot.parseFrom(task.exportHistory()).toBuilder();
    snapshot
        .getEventsBuilder(1)
        .getStepScheduledBuilder()
        .getDefinitionBuilder()
        .clearProbesMissingProperties();

    HistoryReplayer.replayHistory(snapshot.build().toByteArray(), Order.class, code);

    assertThatThrownBy(() -> HistoryReplayer.replayHistory(task.exportHistory(), Order.class, code))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void localStepReadsItsValueWithAnIgnoredPrimitive() {
    record Quote(String id, @JsonIgnore long cachedAtNanos) {}
    TestTask task =
        startTask(
            (context, input) ->
                context.runLocalStep("quote", Quote.class, () -> new Quote("q", 7)));

    assertThat(task.awaitResult(Quote.class)).isEqualTo(new Quote("q", 0));
  }

  @Test
  void unreadOmittedReplyPreventsNeitherProgressNorCompensation() {
    provider.stubReply(
        "POST /seat",
        StubReply.succeedWith(new ProviderReply(200, "text/xml", ByteString.EMPTY, true)));
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect(
                  "seat",
                  EffectRequest.post("shop", "/seat", 1, JsonPayload.class)
                      .withCompensation(reply -> EffectRequest.delete("shop", "/seat-1")));
              throw new TaskFailedException("sold out");
            });

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  /** During a rolling upgrade, the previous SDK adds steps to a task with the strict mapping. */
  @Test
  void strictMappingReplaysASetThatTheLenientOneSent() {
    record Seat(int row, List<String> letters, Set<Seat> neighbors) {}
    record Booking(Set<String> rooms, Set<Long> ids, Set<Seat> seats) {}
    String input =
        """
        {"rooms":["12C","12A","12B"],"ids":[3,1,2],"seats":[{"row":3},{"row":1},{"row":2}]}""";
    Booking booking = JsonCodec.PAYLOAD.readValue(ByteString.copyFromUtf8(input), Booking.class);
    TestTask task =
        recordRequest("task-1", input, JsonCodec.PAYLOAD.writeValue(booking).toStringUtf8());
    TaskDefinition<Booking, ?> code =
        (context, value) -> context.runEffect("seat", createRequest("seat").withJsonBody(value));

    assertThatCode(() -> HistoryReplayer.replayHistory(task.exportHistory(), Booking.class, code))
        .doesNotThrowAnyException();
  }

  @Test
  void strictMappingReplaysASetOfObjectsThatTheLenientOneSent() {
    record Booking(Set<Object> rooms) {}
    TestTask task = recordRequest("task-1", "{\"rooms\":[2,1]}", "{\"rooms\":[1,2]}");

    HistoryReplayer.replayHistory(
        task.exportHistory(),
        Booking.class,
        (context, value) -> context.runEffect("seat", createRequest("seat").withJsonBody(value)));
  }

  @Test
  void omittedReplyIsNotAnEmptyPayload() {
    provider.stubReply(
        "GET /file",
        StubReply.succeedWith(new ProviderReply(200, "text/xml", ByteString.EMPTY, true)));
    TestTask task =
        startTask(
            (context, input) ->
                context.runQuery("file", EffectRequest.get("shop", "/file", JsonPayload.class)));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("\"file\"", "too large");
  }

  @Test
  void declineWithoutAStatusCodeNamesNone() {
    provider.stubReply("POST /seat", StubReply.declineWith(0, Map.of()));
    TestTask task = startTask((context, input) -> context.runEffect("seat", createRequest("seat")));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    assertThat(task.getReason()).isEqualTo("Step \"seat\" was declined");
  }

  @Test
  void historyWithoutTheStrictMappingReplaysWithTheLenientOne() throws Exception {
    record Stay(Set<String> rooms, long amount) {}
    TestTask task =
        recordRequest(
            "task-1", "{\"rooms\":[\"b\",\"a\"]}", "{\"rooms\":[\"a\",\"b\"],\"amount\":0}");
    TaskDefinition<Stay, ?> code =
        (context, stay) -> context.runEffect("seat", createRequest("seat").withJsonBody(stay));

    HistoryReplayer.replayHistory(exportWithoutStrictMapping(task), Stay.class, code);

    assertThatThrownBy(() -> HistoryReplayer.replayHistory(task.exportHistory(), Stay.class, code))
        .hasMessageContaining("/amount");
  }

  /** The step that follows a reset has no mapping flags, whichever mapping the task has. */
  @Test
  void discardedFirstStepStillSelectsTheMapping() throws Exception {
    record Stay(long amount) {}
    recordReleasedMapping();
    environment.deployTaskType(
        "test",
        1,
        JsonPayload.class,
        (context, input) -> {
          context.generateUuid();
          return context.awaitSignal("kept", Void.class);
        });
    TestTask task = environment.startTask("task-1", "test", createPayload("{}"));
    TaskDefinition<Stay, ?> code = (context, stay) -> context.awaitSignal("kept", Void.class);
    byte[] strictHistory = discardFirstStep(task.exportHistory());

    HistoryReplayer.replayHistory(
        discardFirstStep(exportWithoutStrictMapping(task)), Stay.class, code);

    assertThatThrownBy(() -> HistoryReplayer.replayHistory(strictHistory, Stay.class, code))
        .hasMessageContaining("/amount");
  }

  /** The previous SDK recorded either order, depending on the JVM, so both have to replay. */
  @Test
  void replaysEnumSetOfHistoryWithoutTheStrictMapping() throws Exception {
    record Week(Set<DayOfWeek> days) {}
    String input = "{\"days\":[\"MONDAY\",\"FRIDAY\"]}";
    String reversedInput = "{\"days\":[\"FRIDAY\",\"MONDAY\"]}";
    List<byte[]> histories =
        List.of(
            exportWithoutStrictMapping(recordRequest("same", input, input)),
            exportWithoutStrictMapping(recordRequest("reversed", input, reversedInput)));
    TaskDefinition<Week, ?> code =
        (context, week) -> context.runEffect("seat", createRequest("seat").withJsonBody(week));

    assertThat(histories)
        .allSatisfy(
            history ->
                assertThatCode(() -> HistoryReplayer.replayHistory(history, Week.class, code))
                    .doesNotThrowAnyException());
  }

  /**
   * With the mapping of 0.1.0, runs a task whose ID and type are {@code name}, and whose only
   * effect has {@code bodyJson}.
   */
  private TestTask recordRequest(String name, String inputJson, String bodyJson) {
    recordReleasedMapping();
    var request = createRequest("seat").withJsonBody(createPayload(bodyJson));
    environment.deployTaskType(
        name, 1, JsonPayload.class, (context, input) -> context.runEffect("seat", request));
    return environment.startTask(name, name, createPayload(inputJson));
  }

  private static byte[] discardFirstStep(byte[] history) throws Exception {
    return TaskSnapshot.parseFrom(history).toBuilder()
        .addEvents(
            HistoryEvent.newBuilder()
                .setStepsDiscarded(StepsDiscarded.newBuilder().setEndStepIndex(1)))
        .build()
        .toByteArray();
  }

  private static byte[] exportWithoutStrictMapping(TestTask task) throws Exception {
    TaskSnapshot.Builder snapshot = TaskSnapshot.parseFrom(task.exportHistory()).toBuilder();
    snapshot
        .getEventsBuilder(1)
        .getStepScheduledBuilder()
        .getDefinitionBuilder()
        .clearUsesStrictMapping();
    return snapshot.build().toByteArray();
  }
}
