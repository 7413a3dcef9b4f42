package dev.baton.harness.check;

import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;

/** P2: a step takes effect at most once, under any key. */
final class DuplicateCheck implements TaskCheck {
  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    for (CallHistory call : task.calls) {
      if (!call.arrivals.isEmpty()) {
        checkCall(task, call, findings);
      }
    }
  }

  private static void checkCall(TaskHistory task, CallHistory call, Findings findings) {
    int applicationCount = call.findApplications().size();
    findings.countIf(Counter.LOST_REPLIES, call.hasLostReply());
    findings.judgeRule(
        Rule.APPLIED_ONCE,
        applicationCount <= 1,
        task,
        () ->
            "provider=%s applied %s %s times"
                .formatted(call.provider.name(), task.getStepName(call), applicationCount));
    CallArrived first = call.arrivals.getFirst();
    for (CallArrived resend : call.arrivals.subList(1, call.arrivals.size())) {
      findings.countIf(
          Counter.DEDUPLICATED_RESENDS, resend.disposition() == Disposition.DEDUPLICATED);
      findings.judgeRule(
          Rule.IDENTICAL_RESEND,
          resend.keyHash() == first.keyHash() && resend.bodyChecksum() == first.bodyChecksum(),
          task,
          () ->
              "%s arrived with another key or body at %s"
                  .formatted(task.getStepName(call), task.formatTime(resend.timeNanos())));
    }
  }
}
