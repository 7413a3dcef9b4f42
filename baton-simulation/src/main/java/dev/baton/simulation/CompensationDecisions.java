package dev.baton.simulation;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;

import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.HistoryEvent;
import java.util.BitSet;
import java.util.List;

/**
 * What operators have decided about a task's only compensation.
 *
 * @param maxAttempts the number of its steps that their retries and skips allow
 */
record CompensationDecisions(int maxAttempts, boolean isSkipped) {
  static final CompensationDecisions NONE = new CompensationDecisions(1, false);

  static CompensationDecisions readDecisions(List<HistoryEvent> events) {
    BitSet discardedIndexes = DiscardedSteps.findStepIndexes(events);
    CompensationDecisions decisions = NONE;
    int attemptCount = 0;
    boolean awaitsRetry = false;
    for (HistoryEvent event : events) {
      if (event.getStepScheduled().getDefinition().getCompensation()
          && !discardedIndexes.get(event.getStepScheduled().getStepIndex())) {
        attemptCount++;
      } else if (event.hasCompensationSkipped()) {
        return new CompensationDecisions(attemptCount, true);
      } else if (event.hasStateChanged()) {
        if (awaitsRetry) {
          decisions = new CompensationDecisions(attemptCount + 1, false);
        }
        awaitsRetry = event.getStateChanged().getState() == TASK_STATE_COMPENSATION_FAILED;
      }
    }
    return decisions;
  }
}
