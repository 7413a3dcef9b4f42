package dev.baton.harness.check;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.ListingChanged;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.workload.TaskPlan;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Formats a task's events for the report of a violation. */
record EventFormatter(RunDescription run, TaskPlan plan) {

  /** Returns the seconds since the start of the measurement. */
  String formatTime(long timeNanos) {
    return Times.hasHappened(timeNanos)
        ? String.format(Locale.ROOT, "%.3f s", (timeNanos - run.measurementStartNanos()) / 1e9)
        : "never";
  }

  /**
   * Adds the faults and heals that precede the last event. Omits each read that repeats the one
   * before it, because a popular task has thousands.
   */
  List<String> formatEvents(List<Event> events) {
    ListMultimap<Long, String> linesByNanos = MultimapBuilder.treeKeys().arrayListValues().build();
    for (FaultEvent fault : run.faults()) {
      linesByNanos.put(fault.startNanos(), "FAULT: " + fault.description());
      linesByNanos.put(fault.healNanos(), "HEAL: " + fault.description());
    }
    linesByNanos.keySet().removeIf(timeNanos -> timeNanos > events.getLast().timeNanos());
    StatusSummary previousSummary = null;
    for (Event event : events) {
      if (event instanceof StatusRead read) {
        if (read.summary().equals(previousSummary)) {
          continue;
        }
        previousSummary = read.summary();
      }
      linesByNanos.put(event.timeNanos(), formatEvent(event));
    }
    return linesByNanos.entries().stream()
        .map(line -> formatTime(line.getKey()) + " " + line.getValue())
        .toList();
  }

  private String formatEvent(Event event) {
    return switch (event) {
      case TaskPlanned task -> task.origin() + " planned: " + formatPlan();
      case CallArrived call ->
          "%s arrived: region=%s epoch=%s key=%x %s %s receipt=%x"
              .formatted(
                  plan.getStepName(call.stepIndex()),
                  run.getRegionName(call.regionIndex()),
                  call.ownerEpoch(),
                  call.keyHash(),
                  call.disposition(),
                  call.statusCode(),
                  call.receipt());
      case CallEnded call ->
          "%s ended: region=%s %s"
              .formatted(
                  plan.getStepName(call.stepIndex()),
                  run.getRegionName(call.regionIndex()),
                  call.ending());
      case StatusQueried query ->
          "%s queried: region=%s %s"
              .formatted(
                  plan.getStepName(query.stepIndex()),
                  run.getRegionName(query.regionIndex()),
                  query.answer());
      case WriteAttempted write ->
          "%s%s: region=%s sent=%s %s"
              .formatted(
                  write.kind(),
                  write.kind() == WriteKind.START ? "" : " " + plan.getStepName(write.stepIndex()),
                  run.getRegionName(write.regionIndex()),
                  formatTime(write.sentNanos()),
                  write.code());
      case StatusRead read -> formatRead(read);
      case FinalStatusRead status ->
          "final "
              + formatRead(status.read())
              + " steps="
              + status.steps().stream().map(EventFormatter::formatStepStatus).toList();
      case ListingChanged change ->
          plan.getStepName(change.stepIndex())
              + (change.listed() ? " listed: reason=" + change.reason() : " delisted");
      default -> event.toString();
    };
  }

  private String formatRead(StatusRead read) {
    StatusSummary summary = read.summary();
    return "read: region=%s sent=%s %s epoch=%s completed=%s unresolved=%s"
        .formatted(
            run.getRegionName(read.regionIndex()),
            formatTime(read.sentNanos()),
            summary.state(),
            summary.ownerEpoch(),
            BitSet.valueOf(new long[] {summary.completedMask()}),
            BitSet.valueOf(new long[] {summary.unresolvedMask()}));
  }

  private static String formatStepStatus(StepStatus step) {
    return step.stepIndex()
        + ":"
        + step.state()
        + (step.keyHash() == 0
            ? ""
            : " key=%x %s receipt=%x".formatted(step.keyHash(), step.statusCode(), step.receipt()));
  }

  private String formatPlan() {
    return IntStream.range(0, plan.getStepCount()).mapToObj(this::formatStep).collect(joining(" "));
  }

  private String formatStep(int stepIndex) {
    String argument =
        plan.isCall(stepIndex)
            ? run.providers().get(plan.getProviderIndex(stepIndex)).name()
            : plan.getWaitMillis(stepIndex) + " ms";
    return plan.getStepName(stepIndex) + "(" + argument + ")";
  }
}
