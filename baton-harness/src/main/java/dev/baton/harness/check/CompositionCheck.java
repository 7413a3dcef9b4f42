package dev.baton.harness.check;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.baton.harness.record.CompositionRecord;
import dev.baton.harness.record.CompositionRecord.Booking;
import dev.baton.harness.record.CompositionRecord.Schedule;
import dev.baton.harness.record.CompositionRecord.Update;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges children, signals, updates and schedules. Each call that the provider has applied must be
 * one step of an expected task, so a task that has run twice shows even if the cluster hides it.
 */
final class CompositionCheck {
  private static final Pattern DUE_TIME = Pattern.compile("\\d{8}T\\d{6}Z");
  private static final DateTimeFormatter DUE_TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX", Locale.ROOT);

  /** A due time this close to a schedule's creation or deletion need not have a task. */
  private static final int SCHEDULE_MARGIN_SECONDS = 2;

  private final CompositionRecord record;
  private final Findings findings;
  private final ListMultimap<Long, CallArrived> applicationsByKeyHash = ArrayListMultimap.create();
  private final Set<Long> expectedKeyHashes = new HashSet<>();
  private final Set<String> expectedLegIds = new HashSet<>();

  private CompositionCheck(CompositionRecord record, Findings findings) {
    this.record = record;
    this.findings = findings;
  }

  /** {@code runEvents} has the calls that are no part of the planned workload. */
  static void checkRecord(CompositionRecord record, List<Event> runEvents, Findings findings) {
    var check = new CompositionCheck(record, findings);
    for (Event event : runEvents) {
      if (event instanceof CallArrived call && call.disposition() == Disposition.APPLIED) {
        check.applicationsByKeyHash.put(call.keyHash(), call);
      }
    }
    record.bookings().forEach(check::checkBooking);
    record.schedules().forEach(check::checkSchedule);
    for (String legId : record.listedLegIds()) {
      check.judgeRule(
          Rule.CHILD_RUNS_ONCE,
          check.expectedLegIds.contains(legId),
          legId,
          "no step of a booking has started it");
    }
    check
        .applicationsByKeyHash
        .asMap()
        .forEach(
            (keyHash, calls) ->
                check.judgeRule(
                    Rule.CALL_OF_EXPECTED_TASK,
                    calls.size() == 1 && check.expectedKeyHashes.contains(keyHash),
                    "keyHash=" + keyHash,
                    "was applied twice, or is no step of an expected task"));
  }

  private void checkBooking(Booking booking) {
    String taskId = booking.taskId();
    String expectedState = booking.isCancelled() ? "cancelled" : "completed";
    JsonNode status = getStatus(taskId);
    judgeRule(Rule.START_KEPT, !status.isMissingNode(), taskId, "the final read did not find it");
    judgeRule(
        Rule.TASK_PROGRESSES,
        booking.finishedNanos() != null && hasState(status, expectedState),
        taskId,
        "did not end as " + expectedState);
    checkEffects(taskId);
    List<JsonNode> legSteps =
        listSteps(status, "child").stream().filter(step -> !step.has("compensation")).toList();
    legSteps.forEach(step -> checkLeg(booking, step));
    if (hasState(status, "completed")) {
      List<String> signals = listValues(status, "signal");
      judgeRule(Rule.CHILD_RUNS_ONCE, legSteps.size() == record.legCount(), taskId, "lacks a leg");
      judgeRule(
          Rule.TASK_SIGNAL_ONCE,
          Set.copyOf(signals).size() == record.legCount(),
          taskId,
          "received signals=" + signals);
    }
    List<String> updateValues = listValues(status, "update");
    for (Update update : booking.updates()) {
      judgeRule(
          Rule.UPDATE_ONCE,
          Collections.frequency(updateValues, update.updateId()) == 1
              && update.results().stream().allMatch(update.updateId()::equals),
          taskId,
          "consumed updates=%s, and its client got %s".formatted(updateValues, update));
    }
  }

  private void checkLeg(Booking booking, JsonNode step) {
    String legId = step.path("child_task_id").asText();
    JsonNode leg = getStatus(legId);
    JsonNode result = step.path("result");
    if (result.has("interruption") && !result.has("child_state")) {
      return; // The cancellation preceded the step, so it has no child.
    }
    expectedLegIds.add(legId);
    checkEffects(legId);
    judgeRule(
        Rule.CHILD_RUNS_ONCE,
        leg.path("parent_task_id").asText().equals(booking.taskId()),
        legId,
        "does not exist as a child of " + booking.taskId());
    if (booking.finishedNanos() == null) {
      return;
    }
    if (booking.isCancelled()) {
      judgeRule(
          Rule.CHILD_COMPENSATED,
          hasState(leg, "cancelled") && isCompensatedBefore(leg, booking.finishedNanos()),
          legId,
          "was not compensated when its parent had ended");
    } else {
      long callCount =
          listSteps(leg, "effect").stream()
              .filter(effect -> findApplication(effect) != null)
              .count();
      judgeRule(
          Rule.CHILD_RUNS_ONCE,
          hasState(leg, "completed")
              && callCount == 2
              && leg.path("result").equals(result.path("value")),
          legId,
          "has not made its two calls, or its parent has another result");
    }
  }

  /** Returns whether the provider has applied one compensation for each other call, in time. */
  private boolean isCompensatedBefore(JsonNode leg, long finishedNanos) {
    Multiset<String> appliedNames = HashMultiset.create();
    Multiset<String> compensatedNames = HashMultiset.create();
    for (JsonNode effect : listSteps(leg, "effect")) {
      CallArrived application = findApplication(effect);
      if (application != null && !effect.has("compensation")) {
        appliedNames.add(effect.path("name").asText());
      } else if (application != null && application.timeNanos() < finishedNanos) {
        compensatedNames.add(effect.path("compensated_step").asText());
      }
    }
    return appliedNames.equals(compensatedNames);
  }

  private void checkSchedule(Schedule schedule) {
    Multiset<Long> dueSeconds = HashMultiset.create();
    for (String taskId : schedule.taskIds()) {
      Matcher dueTime = DUE_TIME.matcher(taskId);
      checkState(dueTime.find(), "The ID of the scheduled task %s has no due time", taskId);
      dueSeconds.add(OffsetDateTime.parse(dueTime.group(), DUE_TIME_FORMAT).toEpochSecond());
      judgeRule(
          Rule.TASK_PROGRESSES,
          hasState(getStatus(taskId), "completed"),
          taskId,
          "did not complete");
      checkEffects(taskId);
    }
    Set<Long> expectedSeconds = new TreeSet<>(dueSeconds.elementSet());
    LongStream.rangeClosed(
            schedule.createdSeconds() + SCHEDULE_MARGIN_SECONDS,
            schedule.deletedSeconds() - SCHEDULE_MARGIN_SECONDS)
        .forEach(expectedSeconds::add);
    for (long seconds : expectedSeconds) {
      judgeRule(
          Rule.SCHEDULE_RUNS_ONCE,
          dueSeconds.count(seconds) == 1,
          schedule.scheduleId(),
          "started %d tasks for %s"
              .formatted(dueSeconds.count(seconds), Instant.ofEpochSecond(seconds)));
    }
  }

  private void checkEffects(String taskId) {
    for (JsonNode effect : listSteps(getStatus(taskId), "effect")) {
      expectedKeyHashes.add(hashKey(effect));
      if (effect.has("result")) {
        boolean hasSucceeded = effect.at("/result/outcome").asText().equals("succeeded");
        judgeRule(
            Rule.CORRECT_OUTCOME,
            hasSucceeded == (findApplication(effect) != null),
            taskId,
            "the provider's record contradicts step " + effect.path("name"));
      }
    }
  }

  private @Nullable CallArrived findApplication(JsonNode effect) {
    return Iterables.getFirst(applicationsByKeyHash.get(hashKey(effect)), null);
  }

  private JsonNode getStatus(String taskId) {
    return record.statusesByTaskId().getOrDefault(taskId, MissingNode.getInstance());
  }

  private void judgeRule(Rule rule, boolean held, String subject, String message) {
    findings.judgeRule(
        rule,
        held,
        () -> new TaskExample(subject + ": " + message, List.of(getStatus(subject).toString())));
  }

  private static long hashKey(JsonNode effect) {
    return Event.hashKey(effect.path("effect_key").asText());
  }

  private static boolean hasState(JsonNode status, String state) {
    return status.path("state").asText().equals(state);
  }

  private static List<JsonNode> listSteps(JsonNode status, String kind) {
    return Streams.stream(status.path("steps"))
        .filter(step -> step.path("kind").asText().equals(kind))
        .toList();
  }

  private static List<String> listValues(JsonNode status, String kind) {
    return listSteps(status, kind).stream().map(step -> step.at("/result/value").asText()).toList();
  }
}
