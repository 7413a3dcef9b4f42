package dev.baton.harness.check;

import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import java.util.List;

/** P5: an isolated region acknowledges no write and admits no call, and a refusal is truthful. */
record MinorityCheck(FaultTimeline timeline) implements TaskCheck {
  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    checkRefusedStart(task, findings);
    for (FaultEvent fault : timeline.getFaults()) {
      if (fault.impact() == FaultImpact.ISOLATION) {
        task.writes.forEach(write -> checkWrite(task, write, fault, findings));
        task.calls.forEach(call -> checkCall(task, call, fault, findings));
      }
    }
  }

  private static void checkRefusedStart(TaskHistory task, Findings findings) {
    List<WriteAttempted> starts =
        task.writes.stream().filter(write -> write.kind() == WriteKind.START).toList();
    if (!starts.isEmpty() && starts.stream().allMatch(start -> start.code().isCertainRefusal())) {

      findings.judgeRule(
          Rule.REFUSAL_IS_FINAL,
          !Times.hasHappened(task.savedNanos),
          task,
          () ->
              "every start was refused, but the task existed at "
                  + task.formatTime(task.savedNanos));
    }
  }

  private void checkWrite(
      TaskHistory task, WriteAttempted write, FaultEvent fault, Findings findings) {
    if (timeline.affectsRegion(fault, write.regionIndex())
        && isWithin(fault, write.sentNanos(), write.timeNanos())) {
      findings.countIf(Counter.MINORITY_REFUSED_WRITES, write.code().isRefusal());
      findings.judgeRule(
          Rule.MINORITY_REFUSES_WRITE,
          !write.code().isSuccess(),
          task,
          () ->
              "the isolated region acknowledged a %s at %s"
                  .formatted(write.kind(), task.formatTime(write.timeNanos())));
    }
  }

  /** Judges each attempt that cannot have been admitted before the isolation. */
  private void checkCall(TaskHistory task, CallHistory call, FaultEvent fault, Findings findings) {
    // A timer may fire a little early by our clock, because Baton's has whole milliseconds.
    long admissibleNanos = call.causeNanos + Math.max(0, call.sleepNanos - 2 * Times.MILLISECOND);
    for (CallArrived arrival : call.arrivals) {
      if (isWithin(fault, admissibleNanos, arrival.timeNanos())) {
        findings.judgeRule(
            Rule.MINORITY_ADMITS_NO_CALL,
            !timeline.affectsRegion(fault, arrival.regionIndex()),
            task,
            () ->
                "the isolated region sent %s at %s"
                    .formatted(task.getStepName(call), task.formatTime(arrival.timeNanos())));
      }
      admissibleNanos = arrival.timeNanos();
    }
    if (isWithin(fault, call.readyNanos, call.readyNanos) && call.sleepNanos == 0) {
      findings.countIf(Counter.MINORITY_WITHHELD_CALLS, wasWithheld(call, fault));
    }
  }

  private boolean wasWithheld(CallHistory call, FaultEvent fault) {
    return call.predecessors.stream()
            .flatMap(predecessor -> predecessor.deliveries.stream())
            .anyMatch(
                delivery ->
                    delivery.timeNanos() == call.readyNanos
                        && timeline.affectsRegion(fault, delivery.regionIndex()))
        && call.arrivals.stream()
            .noneMatch(
                arrival ->
                    arrival.timeNanos() < fault.healNanos()
                        && timeline.affectsRegion(fault, arrival.regionIndex()));
  }

  private static boolean isWithin(FaultEvent fault, long fromNanos, long toNanos) {
    return fault.injectedNanos() < fromNanos && fromNanos <= toNanos && toNanos < fault.healNanos();
  }
}
