package dev.baton.core.query;

import dev.baton.core.state.Task;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.CompensationSkipped;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.SkipCompensation;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSummary;

/** Checks in a task's history that a compensation has failed, and that no attempt of it is open. */
public final class SkipPlanner {
  /** The result of {@link #planSkip}. */
  public sealed interface Decision {}

  /** Apply refuses the command if the history has changed. */
  public record Planned(SkipCompensation command) implements Decision {}

  /** The compensation is already skipped. */
  public record Repeated() implements Decision {}

  public record Refused(String reason) implements Decision {}

  private enum Status {
    NOT_STARTED,
    OPEN,
    FAILED,
    SUCCEEDED,
    SKIPPED
  }

  private final String stepName;
  private Status status = Status.NOT_STARTED;
  private int attemptIndex = -1;
  private int attemptCount;
  private int eventCount;

  /** {@code stepName} names the step that the compensation reverses. */
  public SkipPlanner(String stepName) {
    this.stepName = stepName;
  }

  /** Must receive every event of the history, in order. */
  public void addEvent(HistoryEvent event) {
    eventCount++;
    if (isAttempt(event.getStepScheduled().getDefinition())) {
      attemptIndex = event.getStepScheduled().getStepIndex();
      attemptCount++;
      status = Status.OPEN;
    } else if (event.hasStepCompleted()
        && event.getStepCompleted().getStepIndex() == attemptIndex) {
      boolean hasSucceeded =
          event.getStepCompleted().getResult().getOutcome() == Outcome.OUTCOME_SUCCEEDED;
      status = hasSucceeded ? Status.SUCCEEDED : Status.FAILED;
    } else if (event.getStateChanged().getUncompensatedStepNamesList().contains(stepName)) {
      status = Status.FAILED; // Also a request that could not be built, which has no step.
    } else if (event.hasStepsDiscarded()
        && event.getStepsDiscarded().getFirstStepIndex() <= attemptIndex
        && status == Status.FAILED) {
      status = Status.NOT_STARTED; // A reset discards only an attempt that was never sent.
    } else if (event.hasCompensationSkipped()
        && event.getCompensationSkipped().getStepName().equals(stepName)) {
      status = Status.SKIPPED;
    }
  }

  public Decision planSkip(TaskSummary task, Attribution attribution) {
    return switch (status) {
      case SKIPPED -> new Repeated();
      case NOT_STARTED -> new Refused("no compensation of a step with that name has failed");
      case OPEN -> new Refused("its outcome is not known. Resolve that effect instead");
      case SUCCEEDED -> new Refused("it has succeeded");
      case FAILED ->
          Task.isFinalState(task.getState())
              ? new Refused("the task has finished")
              : new Planned(
                  SkipCompensation.newBuilder()
                      .setTaskId(task.getTaskId())
                      .setInstance(task.getInstance())
                      .setEventCount(eventCount)
                      .setSkip(
                          CompensationSkipped.newBuilder()
                              .setStepName(stepName)
                              .setAttribution(attribution))
                      .build());
    };
  }

  /** The oldest workers linked an attempt to its step only by its name. */
  private boolean isAttempt(StepDefinition step) {
    return step.getCompensation()
        && (step.getCompensatedStepName().isEmpty()
            ? step.getName().equals(StepRules.deriveCompensationName(stepName, attemptCount + 1))
            : step.getCompensatedStepName().equals(stepName));
  }
}
