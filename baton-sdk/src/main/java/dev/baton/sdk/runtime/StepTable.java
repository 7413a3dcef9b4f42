package dev.baton.sdk.runtime;

import com.google.common.collect.Maps;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskNotification;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which of an execution's steps are open or uncommitted. Guarded by the execution's monitor. */
final class StepTable {
  private final Map<Integer, Step> openStepsByIndex = HashMap.newHashMap(1);
  private final Map<Integer, Step> uncommittedStepsByIndex = HashMap.newHashMap(1);
  private int stepCount;
  private int completedCount;
  private int committedCount;

  Step addRecordedStep(StepDefinition definition) {
    var step = new Step(definition);
    openStepsByIndex.put(stepCount++, step);
    return step;
  }

  Step addNewStep(StepDefinition definition) {
    int index = stepCount;
    Step step = addRecordedStep(definition);
    if (definition.getKind() == StepKind.STEP_KIND_LOCAL) {
      completeUncommitted(
          index,
          StepResult.newBuilder()
              .setOutcome(Outcome.OUTCOME_SUCCEEDED)
              .setValue(definition.getLocalValue())
              .build());
    }
    return step;
  }

  /** Returns false if the notification concerns a step or result that this table lacks. */
  boolean applyNotification(TaskNotification notification) {
    return switch (notification.getKindCase()) {
      case COMPLETED -> {
        StepCompleted completed = notification.getCompleted();
        completeStep(completed.getStepIndex(), completed.getResult());
        yield completed.getStepIndex() < stepCount;
      }
      case SPECULATIVE -> {
        StepCompleted speculative = notification.getSpeculative();
        completeUncommitted(speculative.getStepIndex(), speculative.getResult());
        yield speculative.getStepIndex() < stepCount;
      }
      case CONFIRMED_STEP_INDEX -> confirmStep(notification.getConfirmedStepIndex());
      default -> true;
    };
  }

  /** Ignores a repeated result, since a history overlaps the notifications around its load. */
  void completeStep(int index, StepResult result) {
    completeUncommitted(index, result);
    confirmStep(index);
  }

  int getStepCount() {
    return stepCount;
  }

  int getCompletedCount() {
    return completedCount;
  }

  /** Returns the time until the first open step can end, which is 0 unless all are sleeps. */
  long estimateRemainingSleepNanos(long nowNanos) {
    long remainingNanos = openStepsByIndex.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Step step : openStepsByIndex.values()) {
      remainingNanos = Math.min(remainingNanos, step.getEarliestEndNanos() - nowNanos);
    }
    return Math.max(0, remainingNanos);
  }

  boolean isCommitted() {
    return uncommittedStepsByIndex.isEmpty();
  }

  List<Step> listStepsWithRequiredOutcome() {
    return openStepsByIndex.values().stream().filter(Step::isOutcomeRequired).toList();
  }

  List<Integer> listDetachedIndexes() {
    return List.copyOf(Maps.filterValues(openStepsByIndex, Step::isDetachedEffect).keySet());
  }

  private void completeUncommitted(int index, StepResult result) {
    Step step = openStepsByIndex.remove(index);
    if (step != null) {
      uncommittedStepsByIndex.put(index, step);
      completedCount++;
      step.complete(result);
    }
  }

  private boolean confirmStep(int index) {
    Step step = uncommittedStepsByIndex.remove(index);
    if (step != null) {
      step.setCommitOrder(committedCount++);
    }
    return index < stepCount && !openStepsByIndex.containsKey(index);
  }
}
