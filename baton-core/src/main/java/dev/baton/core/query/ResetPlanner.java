package dev.baton.core.query;

import static dev.baton.protocol.Interruption.INTERRUPTION_NONE;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ResetPlan;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.StepsDiscarded;
import dev.baton.protocol.TaskSummary;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks in a task's history that a reset repeats no effect and drops no signal by accident. */
public final class ResetPlanner {
  /** The result of {@link #planReset}. */
  public sealed interface Decision {}

  /** Apply still checks the task's state and its open steps. */
  public record Planned(ResetPlan plan) implements Decision {}

  /** The task was resumed by this same reset. */
  public record Repeated() implements Decision {}

  public record Refused(String reason) implements Decision {}

  private record Step(String name, StepKind kind, boolean isCompensable) {}

  private final String stepName;
  private final boolean discardsSignals;
  private final Attribution attribution;

  /** The steps that no earlier reset has discarded. */
  private final NavigableMap<Integer, Step> stepsByIndex = new TreeMap<>();

  /** The steps that must not be discarded, with the cause. */
  private final NavigableMap<Integer, String> refusalsByIndex = new TreeMap<>();

  private int eventCount;
  private boolean isRepeated;

  public ResetPlanner(String stepName, boolean discardsSignals, Attribution attribution) {
    this.stepName = stepName;
    this.discardsSignals = discardsSignals;
    this.attribution = attribution;
  }

  /** Must receive every event of the history, in order. No payload is retained. */
  public void addEvent(HistoryEvent event) {
    eventCount++;
    switch (event.getKindCase()) {
      case STEP_SCHEDULED -> {
        StepDefinition definition = event.getStepScheduled().getDefinition();
        stepsByIndex.put(
            event.getStepScheduled().getStepIndex(),
            new Step(
                definition.getName(),
                definition.getCompensation()
                    ? STEP_KIND_EFFECT
                    : StepRules.getPublicKind(definition),
                definition.getCompensable()));
        if (!definition.getTargetTaskId().isEmpty()) {
          refusalsByIndex.put(
              event.getStepScheduled().getStepIndex(),
              "step \"%s\" has reached another task".formatted(definition.getName()));
        }
      }
      case STEP_COMPLETED -> addCompletion(event.getStepCompleted());
      case STEPS_DISCARDED -> addReset(event.getStepsDiscarded());
      case EFFECT_CONFLICTED -> addConflict(event.getEffectConflicted().getStepIndex());
      case WAIT_WITHDRAWN -> refusalsByIndex.remove(event.getWaitWithdrawn().getStepIndex());
      default -> {}
    }
  }

  public Decision planReset(TaskSummary task) {
    if (task.getState() != TASK_STATE_SUSPENDED) {
      return isRepeated ? new Repeated() : new Refused("it is not suspended");
    }
    Integer firstIndex =
        Iterables.getFirst(
            Maps.filterValues(stepsByIndex, step -> step.name().equals(stepName)).keySet(), null);
    if (firstIndex == null) {
      return isRepeated
          ? new Repeated()
          : new Refused("it has no step \"%s\" that is not discarded".formatted(stepName));
    }
    if (refusalsByIndex.ceilingKey(firstIndex) == null) {
      return new Planned(
          ResetPlan.newBuilder()
              .setInstance(task.getInstance())
              .setEventCount(eventCount)
              .setFirstStepIndex(firstIndex)
              .build());
    }
    Map.Entry<Integer, Step> nextStep = stepsByIndex.higherEntry(refusalsByIndex.lastKey());
    return new Refused(
        refusalsByIndex.lastEntry().getValue()
            + (nextStep == null
                ? ". No step follows it"
                : ". The step after it is \"%s\"".formatted(nextStep.getValue().name())));
  }

  private void addCompletion(StepCompleted completion) {
    Step step = requireNonNull(stepsByIndex.get(completion.getStepIndex()));
    // An operator or a webhook can complete an effect that has had no attempt.
    if (step.kind() == STEP_KIND_EFFECT
        && (completion.getAttemptCount() > 0
            || completion.getResult().getInterruption() == INTERRUPTION_NONE)) {
      refusalsByIndex.put(
          completion.getStepIndex(),
          "effect \"%s\" was sent or may have been".formatted(step.name()));
    } else if (step.isCompensable() && completion.getResult().getOutcome() == OUTCOME_SUCCEEDED) {
      refusalsByIndex.put(
          completion.getStepIndex(),
          "local step \"%s\" has succeeded, and its compensation would be lost"
              .formatted(step.name()));
    } else if (StepRules.consumesSignal(step.kind())
        && completion.getResult().getOutcome() == OUTCOME_SUCCEEDED
        && !discardsSignals) {
      refusalsByIndex.put(
          completion.getStepIndex(),
          "step \"%s\" consumed a signal, and discard_signals is not set".formatted(step.name()));
    }
  }

  /** An operator or a webhook can report a success for an effect that has had no attempt. */
  private void addConflict(int stepIndex) {
    Step step = stepsByIndex.get(stepIndex);
    if (step != null) {
      refusalsByIndex.put(
          stepIndex, "effect \"%s\" has had a conflicting outcome".formatted(step.name()));
    }
  }

  private void addReset(StepsDiscarded reset) {
    int firstIndex = reset.getFirstStepIndex();
    isRepeated =
        requireNonNull(stepsByIndex.get(firstIndex)).name().equals(stepName)
            && reset.getAttribution().equals(attribution);
    stepsByIndex.tailMap(firstIndex).clear();
    refusalsByIndex.tailMap(firstIndex).clear();
  }
}
