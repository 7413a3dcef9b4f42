package dev.baton.simulation;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSnapshot;
import java.util.HashSet;
import java.util.Set;

/** Derives from a task's history which of its effects a data loss has held. */
final class HoldChecker {
  private HoldChecker() {}

  static void checkHistory(CommittedLog log, String taskId) {
    TaskSnapshot snapshot = log.readTask(taskId);
    Set<Integer> heldIndexes = new HashSet<>();
    boolean isHeld = false;
    for (HistoryEvent event : snapshot.getEventsList()) {
      isHeld = (isHeld || log.followsLoss(taskId, event.getSequence())) && !event.hasTaskReleased();
      StepCompleted completion = event.getStepCompleted();
      StepDefinition step = event.getStepScheduled().getDefinition();
      if (isHeld && (step.hasRequest() || step.getLocal())) {
        heldIndexes.add(event.getStepScheduled().getStepIndex());
      } else if (event.getEffectProgressed().hasResentBy()) {
        heldIndexes.remove(event.getEffectProgressed().getStepIndex());
      } else if (event.hasStepCompleted() && heldIndexes.contains(completion.getStepIndex())) {
        Invariant.HOLD_UNTIL_RELEASE.check(
            completion.getAttemptCount() == 0,
            "step_index=%d was sent in %s",
            completion.getStepIndex(),
            snapshot);
      }
    }
  }
}
