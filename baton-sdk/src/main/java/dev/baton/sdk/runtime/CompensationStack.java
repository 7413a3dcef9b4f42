package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.EffectRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of one execution. Replay registers them again, so they are not journaled. Most
 * never run, so a waiting task drops them with their replies, and is replayed if it needs them.
 */
final class CompensationStack {
  private record Compensation(Step effect, Supplier<EffectRequest<?>> requestSupplier) {}

  private final StepScheduler scheduler;
  private final List<Compensation> compensations = new ArrayList<>();
  private int remainingRetryCount;
  private boolean needsReplay;

  /** {@code retryCount} is the number of failed compensations that an operator has retried. */
  CompensationStack(StepScheduler scheduler, int retryCount) {
    this.scheduler = scheduler;
    remainingRetryCount = retryCount;
  }

  void addCompensation(Step effect, Supplier<EffectRequest<?>> requestSupplier) {
    compensations.add(new Compensation(effect, requestSupplier));
  }

  void dropCompletedEffects() {
    compensations.removeIf(
        compensation -> {
          boolean isCompleted = compensation.effect().isCompleted();
          if (isCompleted && hasSucceeded(compensation.effect())) {
            needsReplay = true;
          }
          return isCompleted;
        });
  }

  /** Returns true if the compensation of a successful effect was dropped. */
  boolean needsReplay() {
    return needsReplay;
  }

  boolean isEmpty() {
    return compensations.isEmpty();
  }

  /** Compensates the successful effects, latest first. Returns the step that failed, or null. */
  @Nullable Step runCompensations() {
    checkState(!needsReplay, "A dropped compensation would be skipped");
    while (!compensations.isEmpty()) {
      Compensation compensation = compensations.removeLast();
      if (hasSucceeded(compensation.effect())) {
        Step lastAttempt = runAttempts(compensation);
        if (!hasSucceeded(lastAttempt)) {
          return lastAttempt;
        }
      }
    }
    return null;
  }

  /** A retry is a new step with a new key, which is safe because the last one had no effect. */
  private Step runAttempts(Compensation compensation) {
    for (int attempt = 1; ; attempt++) {
      String name = StepRules.deriveCompensationName(compensation.effect().getName(), attempt);
      Step step = scheduler.scheduleCompensation(name, compensation.requestSupplier());
      if (hasSucceeded(step) || remainingRetryCount == 0) {
        return step;
      }
      remainingRetryCount--;
    }
  }

  private boolean hasSucceeded(Step step) {
    return scheduler.awaitResult(step).getOutcome() == Outcome.OUTCOME_SUCCEEDED;
  }
}
