package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_TASK_RESET;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import dev.baton.core.state.DataLosses;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Progress;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ResetPlan;
import dev.baton.protocol.StepsDiscarded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Discards the last steps of a suspended task.
 *
 * <p>Invariant: no discarded effect has had a send permit. A local step keeps its key. {@link
 * dev.baton.core.query.ResetPlanner} checks the completed steps in the history, which is unchanged
 * if its event count is. A permit adds no event, so the open steps are checked here.
 */
record ResetApplier(ShardState state, StepTransitions steps) {
  CommandResult discardSteps(Task task, ResetPlan plan, Attribution attribution) {
    List<OpenStep> openSteps =
        task.getOpenSteps().stream()
            .filter(step -> step.getIndex() >= plan.getFirstStepIndex())
            .toList();
    String refusal = findRefusal(task, plan, openSteps);
    if (refusal != null) {
      return CommandResults.buildRejection(
          RESULT_CODE_INVALID_TASK_STATE,
          "Cannot reset the task with id=%s: %s.",
          task.getId(),
          refusal);
    }
    for (OpenStep step : openSteps) {
      steps.completeStep(step, StepTransitions.buildInterruptedResult(INTERRUPTION_TASK_RESET));
    }
    state.appendEvent(
        task,
        HistoryEvent.newBuilder()
            .setStepsDiscarded(
                StepsDiscarded.newBuilder()
                    .setFirstStepIndex(plan.getFirstStepIndex())
                    .setEndStepIndex(task.getProgress().getStepCount())
                    .setAttribution(attribution)));
    return CommandResults.OK;
  }

  private @Nullable String findRefusal(Task task, ResetPlan plan, List<OpenStep> openSteps) {
    Progress progress = task.getProgress();
    if (task.getInstance() != plan.getInstance()
        || progress.getEventCount() != plan.getEventCount()) {
      return "its history changed during the request. Check its status, and repeat the request";
    }
    if (progress.getState() != TASK_STATE_SUSPENDED) {
      return "it is not suspended";
    }
    if (progress.getCompensating()) {
      return "it has started to compensate";
    }
    // A reset changes the indexes of later effects, and so their keys.
    if (!DataLosses.listLosses(state, task, STEP_KIND_EFFECT).isEmpty()) {
      return "any of its effects may have been sent in writes that are lost";
    }
    for (OpenStep step : openSteps) {
      OpenStepRecord record = step.getRecord();
      boolean isRepeatable =
          record.getLocal() && !record.getCompensable() && !record.getCompensation();
      if (record.getKind() == STEP_KIND_EFFECT && record.getAttemptCount() > 0 && !isRepeatable) {
        return "effect \"" + step.getRecord().getName() + "\" may have been sent";
      }
    }
    return null;
  }
}
