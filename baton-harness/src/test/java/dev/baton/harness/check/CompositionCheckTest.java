package dev.baton.harness.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.harness.record.CompositionRecord;
import dev.baton.harness.record.CompositionRecord.Booking;
import dev.baton.harness.record.CompositionRecord.Schedule;
import dev.baton.harness.record.CompositionRecord.Update;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test changes one fact of a correct run, and expects the rule that covers it. */
class CompositionCheckTest {
  private static final long FINISHED_NANOS = 1_000;
  private static final String RUN_ID = "report-19700101T000012Z-0";

  private final Map<String, JsonNode> statuses = new HashMap<>();
  private final Map<String, Long> appliedNanosByKey = new HashMap<>();
  private final List<String> legIds = new ArrayList<>(List.of("leg-a", "leg-b", "leg-c"));
  private final List<String> runIds = new ArrayList<>(List.of(RUN_ID));
  private final List<String> answers = new ArrayList<>(List.of("change-0", "change-0"));

  @BeforeEach
  void recordCorrectRun() throws IOException {
    putStatus(
        "booked",
        """
        {"state": "completed", "steps": [
          {"kind": "child", "child_task_id": "leg-a", "result": {"child_state": "completed", "value": 1}},
          {"kind": "child", "child_task_id": "leg-b", "result": {"child_state": "completed", "value": 1}},
          {"kind": "signal", "result": {"value": "leg-0"}},
          {"kind": "signal", "result": {"value": "leg-1"}},
          {"kind": "update", "result": {"value": "change-0"}},
          {"kind": "update", "result": {"value": "change-1"}}]}
        """);
    putStatus(
        "dropped",
        """
        {"state": "cancelled", "steps": [
          {"kind": "child", "child_task_id": "leg-c", "result": {"child_state": "completed"}},
          {"kind": "child", "child_task_id": "leg-d", "result": {"interruption": "task_stopping"}}]}
        """);
    putTask("leg-a", "booked", "completed", "hold", "ticket");
    putTask("leg-b", "booked", "completed", "hold", "ticket");
    putTask("leg-c", "dropped", "cancelled", "hold", "release");
    editStatus("leg-c", "/steps/1").put("compensation", true).put("compensated_step", "hold");
    putTask(RUN_ID, "", "completed", "report");
  }

  @Test
  void acceptsACorrectRun() {
    Findings findings = checkRun();

    for (Rule rule : Rule.values()) {
      assertThat(findings.getViolationCount(rule)).as("%s", rule).isZero();
      assertThat(findings.getJudgedCount(rule) > 0 || !rule.needsComposition())
          .as("%s", rule)
          .isTrue();
    }
  }

  @Test
  void findsALostChild() {
    statuses.remove("leg-a");
    assertViolation(Rule.CHILD_RUNS_ONCE);
  }

  @Test
  void findsASecondChild() {
    legIds.add("leg-a2");
    assertViolation(Rule.CHILD_RUNS_ONCE);
  }

  @Test
  void findsAChildThatStartedDespiteAnInterruptedStep() {
    legIds.add("leg-d");
    assertViolation(Rule.CHILD_RUNS_ONCE);
  }

  @Test
  void findsAWrongResult() {
    editStatus("booked", "/steps/0/result").put("value", 2);
    assertViolation(Rule.CHILD_RUNS_ONCE);
  }

  @Test
  void findsTheCallOfAHiddenTask() {
    appliedNanosByKey.put("hidden/hold", 0L);
    assertViolation(Rule.CALL_OF_EXPECTED_TASK);
  }

  @Test
  void findsACallThatTheProviderLacks() {
    appliedNanosByKey.remove(RUN_ID + "/report");
    assertViolation(Rule.CORRECT_OUTCOME);
  }

  @Test
  void findsACompensationAfterTheParentsEnd() {
    appliedNanosByKey.put("leg-c/release", FINISHED_NANOS + 1);
    assertViolation(Rule.CHILD_COMPENSATED);
  }

  @Test
  void findsAMissingCompensation() {
    appliedNanosByKey.remove("leg-c/release");
    assertViolation(Rule.CHILD_COMPENSATED);
  }

  @Test
  void findsARepeatedSignal() {
    editStatus("booked", "/steps/3/result").put("value", "leg-0");
    assertViolation(Rule.TASK_SIGNAL_ONCE);
  }

  @Test
  void findsARepeatedUpdate() {
    editStatus("booked", "/steps/5/result").put("value", "change-0");
    assertViolation(Rule.UPDATE_ONCE);
  }

  @Test
  void findsAChangedAnswer() {
    answers.set(1, "UPDATE_REJECTED");
    assertViolation(Rule.UPDATE_ONCE);
  }

  @Test
  void findsALostRun() {
    runIds.clear();
    assertViolation(Rule.SCHEDULE_RUNS_ONCE);
  }

  @Test
  void findsASecondRun() {
    runIds.add(RUN_ID + "1");
    assertViolation(Rule.SCHEDULE_RUNS_ONCE);
  }

  @Test
  void findsAParentThatStillWaits() {
    editStatus("dropped", "").put("state", "compensating");
    assertViolation(Rule.TASK_PROGRESSES);
  }

  private void assertViolation(Rule rule) {
    assertThat(checkRun().getViolationCount(rule)).isPositive();
  }

  private Findings checkRun() {
    List<Event> events = new ArrayList<>();
    appliedNanosByKey.forEach(
        (key, timeNanos) ->
            events.add(
                new CallArrived(
                    Event.NO_TASK,
                    0,
                    timeNanos,
                    0,
                    1,
                    Event.hashKey(key),
                    0,
                    Disposition.APPLIED,
                    200,
                    0,
                    0)));
    List<Booking> bookings =
        List.of(
            new Booking("booked", false, List.of(new Update("change-0", answers)), FINISHED_NANOS),
            new Booking("dropped", true, List.of(), FINISHED_NANOS));
    var findings = new Findings();
    CompositionCheck.checkRecord(
        new CompositionRecord(
            2, bookings, List.of(new Schedule("report", 10, 14, runIds)), legIds, statuses),
        events,
        findings);
    return findings;
  }

  private void putStatus(String taskId, String json) throws IOException {
    statuses.put(taskId, new ObjectMapper().readTree(json));
  }

  private void putTask(String taskId, String parentTaskId, String state, String... effectNames) {
    ObjectNode status =
        new ObjectMapper()
            .createObjectNode()
            .put("state", state)
            .put("parent_task_id", parentTaskId)
            .put("result", 1);
    for (String name : effectNames) {
      String key = taskId + "/" + name;
      status
          .withArray("steps")
          .addObject()
          .put("name", name)
          .put("kind", "effect")
          .put("effect_key", key)
          .putObject("result")
          .put("outcome", "succeeded");
      appliedNanosByKey.put(key, 0L);
    }
    statuses.put(taskId, status);
  }

  private ObjectNode editStatus(String taskId, String pointer) {
    return (ObjectNode) requireNonNull(statuses.get(taskId)).at(pointer);
  }
}
