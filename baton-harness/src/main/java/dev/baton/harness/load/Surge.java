package dev.baton.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.time.Duration;

/**
 * Requests in addition to the workload's.
 *
 * @param startMultiplier the total rate of starts, as a multiple of the workload's
 * @param readMultiplier the same for status reads
 * @param signalsPerSecond signals that no task awaits, each sent to a random live task
 * @param signalBytes the size of those signals
 * @param initialSleep how long each additional task sleeps before its first call
 * @param hasParallelCalls whether each additional task sends all its calls at once
 */
public record Surge(
    double startMultiplier,
    double readMultiplier,
    double signalsPerSecond,
    int signalBytes,
    Duration initialSleep,
    boolean hasParallelCalls) {
  public Surge {
    checkArgument(
        startMultiplier >= 1 && readMultiplier >= 1,
        "multiplier=%s and read_multiplier=%s must be at least 1",
        startMultiplier,
        readMultiplier);
    checkArgument(
        signalsPerSecond >= 0, "signals_per_second=%s must not be negative", signalsPerSecond);
    checkArgument(signalBytes >= 0, "signal_bytes=%s must not be negative", signalBytes);
    checkArgument(
        startMultiplier > 1 || readMultiplier > 1 || signalsPerSecond > 0,
        "overload needs a multiplier or read_multiplier above 1, or signals_per_second");
  }

  /** Returns the plan of an additional task, given one of the workload. */
  TaskPlan transformPlan(TaskPlan plan) {
    var result = new TaskPlan.Builder();
    if (initialSleep.isPositive()) {
      result.addStep(StepKind.SLEEP, (int) initialSleep.toMillis());
    }
    for (int index = 0; index < plan.getStepCount(); index++) {
      if (plan.isCall(index)) {
        StepKind kind =
            hasParallelCalls && index > 0 ? StepKind.PARALLEL_CALL : plan.getKind(index);
        result.addStep(kind, plan.getProviderIndex(index));
      } else if (!hasParallelCalls) {
        result.addStep(plan.getKind(index), plan.getWaitMillis(index));
      }
    }
    return result.build();
  }
}
