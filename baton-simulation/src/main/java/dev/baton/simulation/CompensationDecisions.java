package dev.baton.simulation;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;

import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.HistoryEvent;
import java.util.BitSet;
import java.util.List;

/**
 * What operators have decided about a task's only compensation.
 *
 * @param maxAttempts the number of its steps that their retries and skips allow
 * @param isCompensatedByParent the task has completed, and then had to compensate
 */
record CompensationDecisions(int maxAttempts, boolean isSkipped, boolean isCompensatedByParent) {
  static final CompensationDecisions NONE = new CompensationDecisions(1, false, false);

  static CompensationDecisions readDecisions(List<HistoryEvent> events) {
    BitSet discardedIndexes = DiscardedSteps.findStepIndexes(events);
    boolean isCompensatedByParent =
        events.stream()
            .map(event -> event.getStateChanged().getState())
            .dropWhile(state -> state != TASK_STATE_COMPLETED)
            .anyMatch(state -> state == TASK_STATE_COMPENSATING);
    var decisions = new CompensationDecisions(1, false, isCompensatedByParent);
    int attemptCount = 0;
    boolean awaitsRetry = false;
    for (HistoryEvent event : events) {
      if (event.getStepScheduled().getDefinition().getCompensation()
          && event.getStepScheduled().getDefinition().getKind() == STEP_KIND_EFFECT
          && !discardedIndexes.get(event.getStepScheduled().getStepIndex())) {
        attemptCount++;
      } else if (event.hasCompensationSkipped()) {
        return new CompensationDecisions(attemptCount, true, isCompensatedByParent);
      } else if (event.hasStateChanged()) {
        if (awaitsRetry) {
          decisions = new CompensationDecisions(attemptCount + 1, false, isCompensatedByParent);
        }
        awaitsRetry = event.getStateChanged().getState() == TASK_STATE_COMPENSATION_FAILED;
      }
    }
    return decisions;
  }
}
