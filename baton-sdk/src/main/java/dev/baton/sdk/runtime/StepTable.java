package dev.baton.sdk.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskNotification;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which of an execution's steps are open or uncommitted. Guarded by the execution's monitor. */
final class StepTable {
  private static final int CAPACITY_INCREMENT = 16;

  /** By step index. A slot is null once its result is committed. */
  private @Nullable Step[] pendingSteps = new Step[CAPACITY_INCREMENT];

  /** No lower index has a pending step. */
  private int firstPendingIndex;

  private int stepCount;
  private int completedCount;
  private int uncommittedCount;

  Step addRecordedStep(StepDefinition definition) {
    if (stepCount == pendingSteps.length) {
      pendingSteps = Arrays.copyOf(pendingSteps, stepCount + CAPACITY_INCREMENT + stepCount / 4);
    }
    var step = new Step(definition, stepCount);
    pendingSteps[stepCount++] = step;
    return step;
  }

  Step addNewStep(StepDefinition definition) {
    int index = stepCount;
    Step step = addRecordedStep(definition);
    if (definition.getKind() == StepKind.STEP_KIND_LOCAL) {
      completeUncommitted(index, StepRules.buildLocalResult(definition));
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
      case LOCAL_PERMIT -> {
        LocalEffect effect = findLocalEffect(notification.getLocalPermit().getStepIndex());
        if (effect != null) {
          effect.isHeld = notification.getLocalPermit().getHeld();
          effect.isPermitted = notification.getLocalPermit().getGranted();
        }
        yield notification.getLocalPermit().getStepIndex() < stepCount;
      }
      case DEFERRED_STEP_INDEX -> {
        markDeferred(notification.getDeferredStepIndex());
        yield notification.getDeferredStepIndex() < stepCount;
      }
      default -> true;
    };
  }

  void applyProgress(EffectProgressed progress) {
    LocalEffect effect = findLocalEffect(progress.getStepIndex());
    if (effect != null) {
      effect.recordAttempt(progress.getAttempt());
      if (progress.hasResentBy()) {
        effect.recordResend();
      }
    }
    if (progress.getDeferred()) {
      markDeferred(progress.getStepIndex());
    }
  }

  /** Returns null unless {@code index} is that of a local effect without a committed result. */
  @Nullable LocalEffect findLocalEffect(int index) {
    Step step = findPendingStep(index);
    return step == null ? null : step.getLocalEffect();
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
    long remainingNanos = Long.MAX_VALUE;
    for (int index = firstPendingIndex; index < stepCount && remainingNanos > 0; index++) {
      Step step = pendingSteps[index];
      if (step != null && !step.isCompleted()) {
        remainingNanos = Math.min(remainingNanos, step.getEarliestEndNanos() - nowNanos);
      }
    }
    return remainingNanos == Long.MAX_VALUE ? 0 : Math.max(0, remainingNanos);
  }

  boolean isCommitted() {
    return uncommittedCount == 0;
  }

  /** Returns whether the counts of steps and results reveal every change of the history. */
  boolean isDescribedByCounts() {
    for (int index = firstPendingIndex; index < stepCount; index++) {
      Step step = pendingSteps[index];
      if (step != null && !step.changesOnlyByItsResult()) {
        return false;
      }
    }
    return isCommitted();
  }

  /** Returns the open steps other than sleeps and waits for signals or updates. */
  List<Step> listStepsInProgress() {
    return Arrays.stream(pendingSteps)
        .filter(step -> step != null && !step.isCompleted() && !step.isWait())
        .toList();
  }

  boolean hasOnlyPassiveSteps() {
    return Arrays.stream(pendingSteps, firstPendingIndex, stepCount)
        .allMatch(step -> step == null || step.isCompleted() || step.isPassive());
  }

  List<Step> listStepsWithRequiredOutcome() {
    return Arrays.stream(pendingSteps)
        .filter(step -> step != null && !step.isCompleted() && step.isOutcomeRequired())
        .toList();
  }

  List<Integer> listDetachedIndexes() {
    return IntStream.range(firstPendingIndex, stepCount)
        .filter(
            index -> {
              Step step = pendingSteps[index];
              return step != null && !step.isCompleted() && step.isDetachedEffect();
            })
        .boxed()
        .toList();
  }

  private void markDeferred(int index) {
    Step step = findPendingStep(index);
    if (step != null) {
      step.markDeferred();
    }
  }

  void completeUncommitted(int index, StepResult result) {
    Step step = findPendingStep(index);
    if (step != null && !step.isCompleted()) {
      step.complete(result, stepCount);
      completedCount++;
      uncommittedCount++;
    }
  }

  /** Returns false if this table lacks the step or its result. */
  @CanIgnoreReturnValue
  private boolean confirmStep(int index) {
    Step step = findPendingStep(index);
    if (step == null) {
      return index < stepCount;
    }
    if (!step.isCompleted()) {
      return false;
    }
    step.setCommitOrder(completedCount - uncommittedCount);
    pendingSteps[index] = null;
    uncommittedCount--;
    while (firstPendingIndex < stepCount && pendingSteps[firstPendingIndex] == null) {
      firstPendingIndex++;
    }
    return true;
  }

  private @Nullable Step findPendingStep(int index) {
    return index >= firstPendingIndex && index < stepCount ? pendingSteps[index] : null;
  }
}
