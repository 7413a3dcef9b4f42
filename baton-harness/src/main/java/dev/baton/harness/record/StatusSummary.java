package dev.baton.harness.record;

import java.util.List;

/**
 * A task's status in constant size. Bit i of a mask stands for step i.
 *
 * @param resultChecksum the sum of the hashes of the completed steps' results, which can be
 *     computed again from any later status
 */
public record StatusSummary(
    State state, long ownerEpoch, long completedMask, long unresolvedMask, long resultChecksum) {

  public static final StatusSummary NOT_FOUND = new StatusSummary(State.NOT_FOUND, 0, 0, 0, 0);

  /** {@code FAILED} stands for every state in which a task has stopped without completing. */
  public enum State {
    NOT_FOUND,
    RUNNING,
    COMPLETED,
    FAILED
  }

  public static StatusSummary summarizeSteps(State state, long ownerEpoch, List<StepStatus> steps) {
    long completedMask = 0;
    long unresolvedMask = 0;
    for (StepStatus step : steps) {
      if (step.state().isCompleted()) {
        completedMask |= 1L << step.stepIndex();
      } else if (step.state() == StepStatus.State.UNRESOLVED) {
        unresolvedMask |= 1L << step.stepIndex();
      }
    }
    return new StatusSummary(
        state, ownerEpoch, completedMask, unresolvedMask, computeChecksum(steps, completedMask));
  }

  /** Returns the result checksum of those {@code steps} that are in {@code stepMask}. */
  public static long computeChecksum(List<StepStatus> steps, long stepMask) {
    long checksum = 0;
    for (StepStatus step : steps) {
      if (containsStep(stepMask, step.stepIndex())) {
        checksum += step.hashResult();
      }
    }
    return checksum;
  }

  public static boolean containsStep(long stepMask, int stepIndex) {
    return (stepMask & (1L << stepIndex)) != 0;
  }
}
