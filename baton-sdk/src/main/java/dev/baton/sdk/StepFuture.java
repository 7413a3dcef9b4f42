package dev.baton.sdk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** A scheduled step. It has no {@code isDone}, whose answer would differ on replay. */
public interface StepFuture<T> {
  String getStepName();

  /**
   * Waits for the step and returns its value.
   *
   * @throws EffectDeclinedException if the provider declined
   * @throws StepTimeoutException if the step's timeout passed
   * @throws TaskCancelledException if the task was cancelled or timed out
   */
  @CanIgnoreReturnValue
  T get();

  /**
   * Lets the task fail or be cancelled without this effect's outcome, as suits an email. An unknown
   * outcome stays listed. It has no effect on an effect with a compensation, which is awaited
   * before any compensation runs.
   */
  void detach();
}
