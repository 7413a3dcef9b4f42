package dev.baton.sdk.runtime;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import org.jspecify.annotations.Nullable;

/** A scheduled step. Once it has completed, only futures and compensations retain it. */
final class Step {
  private final String name;
  private volatile @Nullable StepResult result;
  private int completionOrder;
  private volatile boolean outcomeRequired;

  Step(StepDefinition definition) {
    name = definition.getName();
    outcomeRequired =
        definition.getKind() == StepKind.STEP_KIND_EFFECT && !definition.getCompensation();
  }

  String getName() {
    return name;
  }

  boolean isCompleted() {
    return result != null;
  }

  StepResult getResult() {
    return requireNonNull(result);
  }

  /** Valid once {@link #isCompleted} has returned true. */
  int getCompletionOrder() {
    return completionOrder;
  }

  void complete(StepResult result, int completionOrder) {
    this.completionOrder = completionOrder;
    this.result = result;
  }

  /** Returns whether a failing task must wait for this step before it compensates. */
  boolean isOutcomeRequired() {
    return outcomeRequired;
  }

  void detach() {
    outcomeRequired = false;
  }
}
