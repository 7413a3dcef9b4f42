package dev.baton.sdk.runtime;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import org.jspecify.annotations.Nullable;

/**
 * What the journal holds about the attempts of a local step with side effects. Only the permit is
 * shared between threads.
 */
final class LocalEffect {
  private final int stepIndex;
  private int attemptCount = 1;
  private int resentAfterAttempt;
  private int backoffCount;
  private @Nullable Step backoff;
  private boolean hasFailed;
  private boolean isAbandoned;

  /** The server's answer to this execution's latest request for an attempt. */
  volatile @Nullable Boolean isPermitted;

  /** Whether that answer is a denial after a data loss. It is written before the answer. */
  volatile boolean isHeld;

  LocalEffect(int stepIndex) {
    this.stepIndex = stepIndex;
  }

  int getStepIndex() {
    return stepIndex;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  int getBackoffCount() {
    return backoffCount;
  }

  /** Returns the latest delay that has followed the latest attempt. */
  @Nullable Step getBackoff() {
    return backoff;
  }

  /** Returns whether the latest attempt has thrown, and nothing is to follow it. */
  boolean isExhausted() {
    return hasFailed && backoff == null;
  }

  /** Returns whether the task has stopped without the step's outcome. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns the latest attempt up to which an operator has stated that none has applied, or 0. */
  int getResentAfterAttempt() {
    return resentAfterAttempt;
  }

  void recordResend() {
    resentAfterAttempt = attemptCount;
    backoff = null;
    hasFailed = false;
  }

  /** {@code attemptNumber} is 0 if the step was saved without a permit. */
  void recordAttempt(int attemptNumber) {
    if (attemptNumber != attemptCount) {
      attemptCount = attemptNumber;
      backoff = null;
      hasFailed = false;
    }
  }

  /** Applies a step whose {@code local_effect_index} is this effect's. */
  void recordAuxiliaryStep(StepDefinition definition, Step step) {
    if (definition.getKind() == StepKind.STEP_KIND_SLEEP) {
      backoff = step;
      backoffCount++;
    } else if (definition.getLocalFailure()) {
      hasFailed = true;
    } else {
      isAbandoned = true;
    }
  }
}
