package dev.baton.harness.check;

import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.TaskPlan.StepKind;

/**
 * A call and the period in which it was overdue.
 *
 * @param regionIndex the region that sent it in the end, if one did
 */
public record OverdueCall(
    CallId id, long startNanos, long endNanos, int regionIndex, Trigger trigger) {
  /** What made a call ready. */
  public enum Trigger {
    START,
    CALL,
    SLEEP,
    SIGNAL;

    static Trigger findTrigger(TaskPlan plan, int stepIndex) {
      if (stepIndex == 0) {
        return START;
      }
      if (plan.getKind(stepIndex) == StepKind.PARALLEL_CALL) {
        return findTrigger(plan, stepIndex - 1);
      }
      return switch (plan.getKind(stepIndex - 1)) {
        case CALL, PARALLEL_CALL -> CALL;
        case SLEEP -> SLEEP;
        case SIGNAL -> SIGNAL;
      };
    }
  }
}
