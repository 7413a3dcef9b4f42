package dev.baton.harness.check;

import static java.util.stream.Collectors.joining;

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
import dev.baton.harness.workload.TaskPlan;
import java.util.ArrayList;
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

  /** Omits each read that repeats the one before it, because a popular task has thousands. */
  List<String> formatEvents(List<Event> events) {
    List<String> lines = new ArrayList<>();
    StatusSummary previousSummary = null;
    for (Event event : events) {
      if (event instanceof StatusRead read) {
        if (read.summary().equals(previousSummary)) {
          continue;
        }
        previousSummary = read.summary();
      }
      lines.add(formatTime(event.timeNanos()) + " " + formatEvent(event));
    }
    return lines;
  }

  private String formatEvent(Event event) {
    return switch (event) {
      case TaskPlanned task -> task.origin() + " planned: " + formatPlan();
      case CallArrived call ->
          "%s arrived: region=%s epoch=%s key=%x %s %s"
              .formatted(
                  plan.getStepName(call.stepIndex()),
                  formatRegion(call.regionIndex()),
                  call.ownerEpoch(),
                  call.keyHash(),
                  call.disposition(),
                  call.statusCode());
      case CallEnded call ->
          "%s ended: region=%s %s"
              .formatted(
                  plan.getStepName(call.stepIndex()),
                  formatRegion(call.regionIndex()),
                  call.ending());
      case StatusQueried query ->
          "%s queried: region=%s %s"
              .formatted(
                  plan.getStepName(query.stepIndex()),
                  formatRegion(query.regionIndex()),
                  query.answer());
      case WriteAttempted write ->
          "%s%s: region=%s sent=%s %s"
              .formatted(
                  write.kind(),
                  write.kind() == WriteKind.START ? "" : " " + plan.getStepName(write.stepIndex()),
                  formatRegion(write.regionIndex()),
                  formatTime(write.sentNanos()),
                  write.code());
      case StatusRead read -> formatRead(read);
      case FinalStatusRead status ->
          "final "
              + formatRead(status.read())
              + " steps="
              + status.steps().stream().map(step -> step.stepIndex() + ":" + step.state()).toList();
      case ListingChanged change ->
          plan.getStepName(change.stepIndex()) + (change.listed() ? " listed" : " delisted");
      default -> event.toString();
    };
  }

  private String formatRead(StatusRead read) {
    StatusSummary summary = read.summary();
    return "read: region=%s sent=%s %s epoch=%s completed=%s unresolved=%s"
        .formatted(
            formatRegion(read.regionIndex()),
            formatTime(read.sentNanos()),
            summary.state(),
            summary.ownerEpoch(),
            BitSet.valueOf(new long[] {summary.completedMask()}),
            BitSet.valueOf(new long[] {summary.unresolvedMask()}));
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

  private String formatRegion(int regionIndex) {
    return regionIndex == Event.UNKNOWN_REGION ? "unknown" : run.regions().get(regionIndex);
  }
}
