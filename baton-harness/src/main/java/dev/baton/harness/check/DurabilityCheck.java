package dev.baton.harness.check;

import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** P1: the final status neither omits nor contradicts an acknowledgement or a provider's record. */
final class DurabilityCheck implements TaskCheck {
  @Override
  public void checkTask(TaskHistory task, Findings findings) {
    checkWrites(task, findings);
    task.calls.forEach(call -> checkOrder(task, call, findings));
    FinalStatusRead status = task.finalStatus;
    boolean found =
        status != null && status.read().summary().state() != StatusSummary.State.NOT_FOUND;
    if (status == null || (!found && task.mayHaveExpired(status.timeNanos()))) {
      findings.countIf(Counter.UNJUDGED_TASKS, true);
      return;
    }
    boolean completed = status.read().summary().state() == StatusSummary.State.COMPLETED;
    findings.countIf(Counter.SAVED_TASKS, found);
    findings.countIf(Counter.COMPLETED_TASKS, completed);
    if (task.savedNanos < task.getFinalReadNanos()) {
      findings.judgeRule(
          Rule.START_KEPT,
          found,
          task,
          () ->
              "saved at %s, but the final read did not find it"
                  .formatted(task.formatTime(task.savedNanos)));
    }
    for (CallHistory call : task.calls) {
      checkCall(task, call, completed, findings);
    }
  }

  private static void checkWrites(TaskHistory task, Findings findings) {
    int acknowledgedStartCount = 0;
    int creationCount = 0;
    for (WriteAttempted write : task.writes) {
      ReplyCode code = write.code();
      boolean isDecision = write.kind() == WriteKind.OPERATOR_DECISION;
      findings.countIf(
          Counter.OVERLOAD_REFUSALS,
          code == ReplyCode.OVERLOADED && task.isAfterWarmUp(write.sentNanos()));
      findings.countIf(Counter.OPERATOR_DECISIONS, isDecision && code.isSuccess());
      findings.countIf(
          Counter.UNEXPECTED_REPLIES,
          code == ReplyCode.UNEXPECTED
              || ((code == ReplyCode.CONFLICT || code == ReplyCode.CALL_IN_FLIGHT) && !isDecision));
      if (write.kind() == WriteKind.START) {
        acknowledgedStartCount += code.isSuccess() ? 1 : 0;
        creationCount += code == ReplyCode.CREATED ? 1 : 0;
      } else if (code == ReplyCode.NOT_FOUND && !isDecision) {
        findings.judgeRule(
            Rule.START_KEPT,
            task.mayHaveExpired(write.timeNanos()),
            task,
            () -> "a signal did not find the saved task at " + task.formatTime(write.timeNanos()));
      }
    }
    if (acknowledgedStartCount > 1) {
      findings.judgeRule(
          Rule.STARTED_ONCE,
          creationCount <= 1,
          task,
          () -> "several starts were answered as created");
    }
  }

  private static void checkOrder(TaskHistory task, CallHistory call, Findings findings) {
    if (!call.arrivals.isEmpty()) {
      findings.judgeRule(
          Rule.STEP_ORDER,
          call.getFirstArrivalNanos() >= call.causeNanos,
          task,
          () ->
              "%s arrived at %s, but the outcome or signal before it was sent at %s"
                  .formatted(
                      task.getStepName(call),
                      task.formatTime(call.getFirstArrivalNanos()),
                      task.formatTime(call.causeNanos)));
    }
  }

  private static void checkCall(
      TaskHistory task, CallHistory call, boolean taskCompleted, Findings findings) {
    StepStatus step = task.findFinalStep(call.stepIndex);
    if (call.getFirstArrivalNanos() < task.getFinalReadNanos()) {
      findings.judgeRule(
          Rule.CALL_KEPT,
          step != null && step.keyHash() == call.arrivals.getFirst().keyHash(),
          task,
          () ->
              task.getStepName(call) + " reached its provider, but the final status lacks its key");
    }
    List<CallArrived> applications = call.findApplications();
    if (taskCompleted || (step != null && step.state().isCompleted())) {
      findings.judgeRule(
          Rule.CORRECT_OUTCOME,
          matchesProvider(step, applications),
          task,
          () ->
              "%s is saved as %s, but its provider applied statusCodes=%s"
                  .formatted(
                      task.getStepName(call),
                      step,
                      applications.stream().map(CallArrived::statusCode).toList()));
    }
    if (step != null && step.receipt() != 0) {
      findings.judgeRule(
          Rule.CORRECT_BODY,
          applications.stream().anyMatch(application -> application.receipt() == step.receipt()),
          task,
          () -> task.getStepName(call) + " has a body that its provider did not send");
    }
  }

  private static boolean matchesProvider(
      @Nullable StepStatus step, List<CallArrived> applications) {
    if (step == null || applications.isEmpty()) {
      return step != null && step.state() == StepStatus.State.NOT_APPLIED;
    }
    int statusCode = applications.getFirst().statusCode();
    return step.statusCode() == statusCode
        && step.state()
            == (statusCode == 200 ? StepStatus.State.SUCCEEDED : StepStatus.State.DECLINED);
  }
}
