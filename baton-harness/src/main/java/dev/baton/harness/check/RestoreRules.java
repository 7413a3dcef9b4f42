package dev.baton.harness.check;

import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary.State;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore may lose: the writes since the start of the last {@code backup}, and no others. A
 * task that the backup holds is judged by every rule.
 */
record RestoreRules(FaultEvent backup, FaultEvent restore) {
  /** Returns null for a run without a restore. */
  static @Nullable RestoreRules findRules(RunDescription run) {
    FaultEvent backup = null;
    for (FaultEvent fault : run.faults()) {
      if (fault.impact() == FaultImpact.BACKUP) {
        backup = fault;
      } else if (fault.impact() == FaultImpact.RESTORE && backup != null) {
        return new RestoreRules(backup, fault);
      }
    }
    return null;
  }

  /**
   * Drops the reads that may show lost writes. The providers' records deliver the outcome of each
   * earlier call to the restored cluster.
   */
  List<Event> adjustEvents(List<Event> events) {
    var adjusted = new ArrayList<Event>();
    for (Event event : events) {
      boolean isRead = event instanceof StatusRead || event instanceof FinalStatusRead;
      if (!isRead || event.timeNanos() < backup.startNanos() || isAfterRestore(event)) {
        adjusted.add(event);
      }
      if (event instanceof CallArrived call
          && call.disposition() == Disposition.APPLIED
          && !isAfterRestore(call)) {
        adjusted.add(
            new CallEnded(
                call.taskIndex(),
                call.stepIndex(),
                restore.healNanos(),
                Event.UNKNOWN_REGION,
                Times.BEFORE_RUN,
                Ending.OUTCOME_SENT));
      }
    }
    return adjusted;
  }

  /** Returns whether the other checks apply to {@code task}. */
  boolean checkTask(TaskHistory task, Findings findings) {
    FinalStatusRead status = task.finalStatus;
    if (task.savedNanos >= restore.healNanos() || status == null) {
      return true;
    }
    State state = status.read().summary().state();
    boolean isStartedAgain =
        task.writes.stream()
            .anyMatch(
                write ->
                    write.kind() == WriteKind.START
                        && write.code() == ReplyCode.CREATED
                        && isAfterRestore(write));
    if (task.savedNanos >= backup.startNanos() && (state == State.NOT_FOUND || isStartedAgain)) {
      findings.countIf(Counter.TASKS_LOST_IN_RESTORE, true);
      findings.countIf(Counter.LOST_TASKS_STARTED_AGAIN, isStartedAgain);
      if (!isStartedAgain) {
        new DuplicateCheck().checkTask(task, findings);
      }
      return false;
    }
    findings.countIf(
        Counter.RESTORED_TASKS_WITH_LOST_CALLS,
        task.calls.stream()
            .anyMatch(
                call ->
                    call.getFirstArrivalNanos() > backup.injectedNanos()
                        && call.getFirstArrivalNanos() < restore.healNanos()));
    findings.judgeRule(
        Rule.RESTORED_TASK_COMPLETES,
        state == State.COMPLETED && isAfterRestore(status),
        task,
        () -> "has state=%s at %s".formatted(state, task.formatTime(status.timeNanos())));
    return true;
  }

  private boolean isAfterRestore(Event event) {
    return event.timeNanos() >= restore.healNanos();
  }
}
