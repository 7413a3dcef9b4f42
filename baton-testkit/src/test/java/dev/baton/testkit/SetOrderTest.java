package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.legacy.LegacyMapping;
import dev.baton.testsupport.ExpectedFailure;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays of requests that a worker with the lenient mapping built from its sets' hash order. */
class SetOrderTest extends EnvironmentFixture {
  record Shift(Set<DayOfWeek> days) {}

  /** The hash order of {@code rooms} is ascending. */
  record Booking(
      Set<DayOfWeek> days, Set<Shift> shifts, Set<Object> rooms, LinkedHashSet<Object> stops) {}

  private static final JsonPayload INPUT =
      createPayload(
          """
          {'days':['MONDAY','FRIDAY','SUNDAY'],'rooms':[3,1,2],'stops':[2,1],
           'shifts':[{'days':['MONDAY','TUESDAY']},{'days':['FRIDAY','SATURDAY']}]}""");

  @BeforeEach
  void beginTasksOnTheReleasedMapping() {
    recordReleasedMapping();
  }

  private static JsonPayload createPayload(String json) {
    return new JsonPayload(ByteString.copyFromUtf8(json.replace('\'', '"')));
  }

  private static String sendBodies(TaskContext context, Collection<?> bodies) {
    int index = 0;
    for (Object body : bodies) {
      context.runEffect("seat-" + index++, createCompensatedRequest("seat").withJsonBody(body));
    }
    context.awaitSignal("confirm", Void.class);
    return bodies.toString();
  }

  /** Records {@code bodies}, and then deploys code that derives its bodies from the input. */
  private TestTask recordAndDeploy(List<?> bodies, Function<Booking, Collection<?>> bodyFunction) {
    environment.deployTaskType(
        "test", 1, JsonPayload.class, (context, input) -> sendBodies(context, bodies));
    TestTask task = environment.startTask("task-1", "test", INPUT);
    environment.advanceTime(Duration.ofMinutes(1));
    environment.deployTaskType(
        "test",
        1,
        Booking.class,
        (context, booking) -> sendBodies(context, bodyFunction.apply(booking)));
    return task;
  }

  @Test
  void codeSeesTheRecordedOrderOfEachSet() {
    TestTask task =
        recordAndDeploy(
            List.of(
                createPayload("['SUNDAY','MONDAY','FRIDAY']"),
                createPayload("[{'days':['SATURDAY','FRIDAY']},{'days':['MONDAY','TUESDAY']}]")),
            booking -> List.of(booking.days(), List.copyOf(booking.shifts())));
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class))
        .isEqualTo(
            "[[SUNDAY, MONDAY, FRIDAY],"
                + " [Shift[days=[SATURDAY, FRIDAY]], Shift[days=[MONDAY, TUESDAY]]]]");
    assertThat(listAppliedEffects()).hasSize(2);
  }

  @Test
  void compensatesATaskThatSentASetInAnotherOrder() {
    TestTask task =
        recordAndDeploy(
            List.of(List.of("SUNDAY", "MONDAY", "FRIDAY")), booking -> List.of(booking.days()));
    task.cancel();

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void replaysStepsThatFollowAReproducibleHashOrder() {
    TestTask task = recordAndDeploy(List.of(1, 2, 3), Booking::rooms);
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class)).isEqualTo("[1, 2, 3]");
  }

  @Test
  void declaredOrderThatDiffersIsAMismatch() {
    TestTask task = recordAndDeploy(List.of(List.of(1, 2)), booking -> List.of(booking.stops()));
    task.sendSignal("confirm", true);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("\"seat-0\" was recorded with a different request body");
  }

  @Test
  void reasonNamesTheChangedStepThatFollowsASet() {
    TestTask task =
        recordAndDeploy(
            List.of(3, "original"),
            booking -> List.of(booking.rooms().iterator().next(), "changed"));
    task.sendSignal("confirm", true);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("\"seat-1\" was recorded with a different request body");
  }

  /** A hash set orders these by their identity, because they all have one hash code. */
  @Test
  void setOfCollidingRecordsKeepsTheOrderOfItsJson() {
    record Night(int room, int day) {}
    record Allotment(Set<Night> nights) {}
    List<Night> nights =
        IntStream.range(0, 40).mapToObj(room -> new Night(room, -31 * room)).toList();
    TestTask task = startTask((context, input) -> context.awaitSignal("rooms", Allotment.class));
    task.sendSignal("rooms", Map.of("nights", nights));

    assertThat(task.awaitResult(JsonPayload.class).bytes())
        .isEqualTo(JsonCodec.PAYLOAD.writeValue(Map.of("nights", nights)));
  }

  record Slot(int room, int day) {
    @JsonCreator
    static Slot parseKey(String key) {
      return new Slot(Integer.parseInt(key), -31 * Integer.parseInt(key));
    }
  }

  @Test
  void hashMapOfCollidingKeysKeepsTheOrderOfItsJson() {
    record Rates(HashMap<Slot, Integer> centsBySlot) {}
    List<Integer> rooms = IntStream.range(0, 40).boxed().toList();
    TestTask task =
        startTask(
            (context, input) -> context.awaitSignal("rates", Rates.class).centsBySlot().values());
    task.sendSignal("rates", Map.of("centsBySlot", Maps.toMap(rooms, room -> room)));

    assertThat(task.awaitResult(Integer[].class)).containsExactlyElementsOf(rooms);
  }

  @Test
  void hashMapWithoutCollisionsKeepsItsHashOrder() {
    record Rates(HashMap<LocalDate, Integer> centsByDate) {}
    ByteString json =
        createPayload("{'centsByDate':{'2030-01-03':3,'2030-01-01':1,'2030-01-02':2}}").bytes();

    assertThat(
            LegacyMapping.PROBED
                .createReader(set -> set)
                .readValue(json, Rates.class)
                .centsByDate())
        .isExactlyInstanceOf(HashMap.class)
        .containsExactlyEntriesOf(JsonCodec.PAYLOAD.readValue(json, Rates.class).centsByDate());
  }

  /** Elements that share a bin keep their insertion order, so equal sets can differ in order. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysEqualSetsThatWereRecordedInDifferentOrders(boolean usesOneBody) {
    List<List<String>> orders =
        List.of(
            List.of("SUNDAY", "MONDAY", "FRIDAY"),
            List.of("MONDAY", "FRIDAY", "SUNDAY"),
            List.of("FRIDAY", "SUNDAY", "MONDAY"),
            List.of("SUNDAY", "MONDAY", "FRIDAY"));
    List<?> bodies = orders.stream().map(days -> Map.of("days", days)).toList();
    environment.deployTaskType(
        "test",
        1,
        JsonPayload.class,
        (context, input) -> sendBodies(context, usesOneBody ? List.of(bodies) : bodies));
    TestTask task = environment.startTask("task-1", "test", Collections.nCopies(4, bodies.get(1)));
    environment.advanceTime(Duration.ofMinutes(1));
    environment.deployTaskType(
        "test",
        1,
        Shift[].class,
        (context, shifts) -> {
          sendBodies(context, usesOneBody ? List.of(List.of(shifts)) : List.of(shifts));
          return Arrays.stream(shifts).map(Shift::days).toList();
        });
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(Object.class)).isEqualTo(orders);
  }

  /** Like an enum's hash order in another JVM, this is neither the JSON's order nor this JVM's. */
  @Test
  @ExpectedFailure("N10")
  void replaysStepsThatFollowTheHashOrderOfAnotherJvm() {
    TestTask task = recordAndDeploy(List.of(2, 3, 1), Booking::rooms);
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class)).isEqualTo("[2, 3, 1]");
  }

  /** Like b04c882 with a large map and a set of enums, this mixes hash order and JSON order. */
  @Test
  @ExpectedFailure("N10")
  void replaysStepsThatFollowHashOrderAndJsonOrder() {
    record Floors(Set<Object> lower, Set<Object> upper) {}
    environment.deployTaskType(
        "test", 1, JsonPayload.class, (context, input) -> sendBodies(context, List.of(1, 6)));
    TestTask task =
        environment.startTask("task-1", "test", createPayload("{'lower':[3,1],'upper':[6,4]}"));
    environment.advanceTime(Duration.ofMinutes(1));
    environment.deployTaskType(
        "test",
        1,
        Floors.class,
        (context, floors) ->
            sendBodies(
                context,
                List.of(floors.lower().iterator().next(), floors.upper().iterator().next())));
    task.sendSignal("confirm", true);

    assertThat(task.awaitResult(String.class)).isEqualTo("[1, 6]");
  }
}
