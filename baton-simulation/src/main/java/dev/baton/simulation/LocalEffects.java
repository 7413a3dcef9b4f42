package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import java.util.HashSet;
import java.util.Set;

/** The system to which local steps write. It is idempotent, and it answers status queries. */
final class LocalEffects {
  private record StepKey(String taskId, int stepIndex) {}

  private record AttemptKey(StepKey step, int attempt) {}

  private final Set<AttemptKey> attempts = new HashSet<>();
  private final Set<StepKey> appliedSteps = new HashSet<>();
  private final Set<StepKey> fencedSteps = new HashSet<>();
  private final Cluster cluster;

  LocalEffects(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns false if the attempt throws, which it may do before or after its write. */
  boolean runAttempt(String taskId, int stepIndex, int attempt) {
    var step = new StepKey(taskId, stepIndex);
    Invariant.LOCAL_ATTEMPT.check(
        attempts.add(new AttemptKey(step, attempt)), "attempt=%d of %s ran twice", attempt, step);
    Invariant.LOCAL_ATTEMPT.check(
        cluster.committedLog.readTask(taskId).getEventsList().stream()
            .anyMatch(event -> savesAttempt(event, stepIndex, attempt)),
        "attempt=%d of %s ran before its commit",
        attempt,
        step);
    if (fencedSteps.contains(step) || cluster.scheduler.drawBoolean(0.2)) {
      return false;
    }
    appliedSteps.add(step);
    return cluster.scheduler.drawBoolean(0.7);
  }

  /** Returns the number of attempts that have followed an unknown outcome. */
  long countRepeatedAttempts() {
    return attempts.stream().filter(key -> key.attempt() > 1).count();
  }

  Outcome getOutcome(String taskId, int stepIndex) {
    return appliedSteps.contains(new StepKey(taskId, stepIndex))
        ? OUTCOME_SUCCEEDED
        : OUTCOME_NOT_APPLIED;
  }

  /** Refuses the step's later writes, as an operator must before stating that it did not apply. */
  Outcome fenceStep(String taskId, int stepIndex) {
    fencedSteps.add(new StepKey(taskId, stepIndex));
    return getOutcome(taskId, stepIndex);
  }

  private static boolean savesAttempt(HistoryEvent event, int stepIndex, int attempt) {
    return attempt == 1
        ? event.hasStepScheduled() && event.getStepScheduled().getStepIndex() == stepIndex
        : event.getEffectProgressed().getStepIndex() == stepIndex
            && event.getEffectProgressed().getAttempt() == attempt;
  }
}
