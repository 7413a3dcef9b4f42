package dev.baton.sdk.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import org.jspecify.annotations.Nullable;

/** A scheduled step. Once its result is committed, only futures and compensations retain it. */
final class Step {
  private final String name;
  private final int index;
  private final long earliestEndNanos;
  private final boolean isLocal;
  private volatile @Nullable StepResult result;
  private @Nullable StepResult lateSuccess;
  private volatile int commitOrder = Integer.MAX_VALUE;
  private final boolean isForwardEffect;
  private final boolean isCompensation;
  private final boolean isWait;
  private boolean isCompensable;
  private int stepCountAtCompletion = Integer.MAX_VALUE;
  private boolean isWithdrawn;
  private volatile boolean isDetached;
  private volatile boolean isDeferred;
  private final @Nullable LocalEffect localEffect;
  private final @Nullable String childTaskId;

  Step(StepDefinition definition, int index) {
    name = definition.getName();
    this.index = index;
    isLocal = definition.getKind() == StepKind.STEP_KIND_LOCAL || definition.getLocal();
    localEffect = definition.getLocal() ? new LocalEffect(index) : null;
    long sleepMillis =
        definition.getKind() == StepKind.STEP_KIND_SLEEP ? definition.getDurationMillis() : 0;
    earliestEndNanos = System.nanoTime() + MILLISECONDS.toNanos(sleepMillis);
    isCompensation = definition.getCompensation();
    isWait =
        definition.getKind() == StepKind.STEP_KIND_SLEEP
            || StepRules.consumesSignal(definition.getKind());
    childTaskId =
        definition.getKind() == StepKind.STEP_KIND_CHILD ? definition.getTargetTaskId() : null;
    isForwardEffect =
        (definition.getKind() == StepKind.STEP_KIND_EFFECT || childTaskId != null)
            && !isCompensation;
  }

  String getName() {
    return name;
  }

  /** Returns null unless the step starts or compensates a child task. */
  @Nullable String getChildTaskId() {
    return childTaskId;
  }

  int getIndex() {
    return index;
  }

  /** During a replay, the withdrawal may follow the code's position. */
  boolean isWithdrawn() {
    return isWithdrawn;
  }

  void markWithdrawn() {
    isWithdrawn = true;
  }

  /** An estimate for eviction only: a replayed sleep counts from its replay. */
  long getEarliestEndNanos() {
    return earliestEndNanos;
  }

  boolean isWait() {
    return isWait;
  }

  /** Returns whether the step waits for a time or a client, or the code does not wait for it. */
  boolean isPassive() {
    return isWait || isDetachedEffect();
  }

  boolean isLocal() {
    return isLocal;
  }

  /** A compensation can also be deferred, and a local effect permitted or resent. */
  boolean changesOnlyByItsResult() {
    return !isLocal && !isCompensation;
  }

  /** Returns null unless the step is an effect that the worker runs. */
  @Nullable LocalEffect getLocalEffect() {
    return localEffect;
  }

  /** Returns whether the remaining compensations no longer wait for this one. */
  boolean isDeferred() {
    return isDeferred;
  }

  void markDeferred() {
    isDeferred = true;
  }

  boolean isCompleted() {
    return result != null;
  }

  boolean hasSucceeded() {
    return isCompleted() && getResult().getOutcome() == Outcome.OUTCOME_SUCCEEDED;
  }

  /** Returns whether the step has taken effect, although its code may have seen "not applied". */
  boolean hasApplied() {
    return lateSuccess != null || hasSucceeded();
  }

  @Nullable StepResult getLateSuccess() {
    return lateSuccess;
  }

  /** Must be called before the task's code runs. */
  void setLateSuccess(@Nullable StepResult lateSuccess) {
    this.lateSuccess = lateSuccess;
  }

  StepResult getResult() {
    return requireNonNull(result);
  }

  /** Returns the result's rank in the history, or the highest value until it is committed. */
  int getCommitOrder() {
    return commitOrder;
  }

  void setCommitOrder(int commitOrder) {
    this.commitOrder = commitOrder;
  }

  /** Returns whether {@code laterStep} was scheduled while this step was open. */
  boolean overlapsStep(Step laterStep) {
    return laterStep.index < stepCountAtCompletion;
  }

  void complete(StepResult result, int stepCount) {
    stepCountAtCompletion = stepCount;
    this.result = result;
  }

  /** Returns whether a failing task must wait for this step before it compensates. */
  boolean isOutcomeRequired() {
    return isForwardEffect && !isDetachedEffect();
  }

  /** An effect that has a compensation is awaited even after {@link #detach}. */
  boolean isDetachedEffect() {
    return isForwardEffect && isDetached && !isCompensable;
  }

  void markCompensable() {
    isCompensable = true;
  }

  void detach() {
    isDetached = true;
  }
}
