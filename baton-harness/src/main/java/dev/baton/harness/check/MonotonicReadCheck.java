package dev.baton.harness.check;

import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StatusSummary.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** P4: a read shows at least what any client or provider had seen before the read was sent. */
final class MonotonicReadCheck implements TaskCheck {
  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    List<StatusRead> readsBySendTime = new ArrayList<>(task.reads);
    readsBySendTime.sort(Comparator.comparingLong(StatusRead::sentNanos));
    int eventIndex = 0;
    var seen = new SeenState();
    for (StatusRead read : readsBySendTime) {
      while (task.events.get(eventIndex).timeNanos() < read.sentNanos()) {
        seen.addEvent(task.events.get(eventIndex++));
      }
      if (task.savedNanos < read.sentNanos()) {
        boolean held =
            read.summary().state() == State.NOT_FOUND
                ? task.mayHaveExpired(read.timeNanos())
                : seen.isIncludedIn(read.summary());
        findings.judgeRule(
            Rule.MONOTONIC_READ,
            held,
            task,
            () ->
                "the read sent at %s shows less than had been seen before"
                    .formatted(task.formatTime(read.sentNanos())));
      }
      checkResults(task, read, findings);
    }
  }

  private static void checkResults(TaskHistory task, StatusRead read, Findings findings) {
    FinalStatusRead status = task.finalStatus;
    long completedMask = read.summary().completedMask();
    if (status != null
        && !read.equals(status.read())
        && completedMask != 0
        && isSubset(completedMask, status.read().summary().completedMask())) {
      findings.judgeRule(
          Rule.STABLE_RESULT,
          read.summary().resultChecksum()
              == StatusSummary.computeChecksum(status.steps(), completedMask),
          task,
          () ->
              "the results read at %s differ from the final ones"
                  .formatted(task.formatTime(read.timeNanos())));
    }
  }

  private static boolean isSubset(long mask, long otherMask) {
    return (mask & ~otherMask) == 0;
  }

  private static final class SeenState {
    private long ownerEpoch;
    private long completedMask;
    private boolean completed;

    void addEvent(Event event) {
      ownerEpoch = Math.max(ownerEpoch, FencingCheck.findObservedEpoch(event));
      if (event instanceof FinalStatusRead status) {
        addEvent(status.read());
      } else if (event instanceof StatusRead read) {
        completedMask |= read.summary().completedMask();
        completed |= read.summary().state() == State.COMPLETED;
      }
    }

    boolean isIncludedIn(StatusSummary summary) {
      return summary.ownerEpoch() >= ownerEpoch
          && isSubset(completedMask, summary.completedMask())
          && (!completed || summary.state() == State.COMPLETED);
    }
  }
}
