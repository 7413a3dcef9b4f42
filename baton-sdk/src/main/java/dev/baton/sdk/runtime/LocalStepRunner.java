package dev.baton.sdk.runtime;

import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the attempts of local steps. Each attempt that is retried is journaled as two steps, its
 * failure and its backoff, and only the last attempt under the step's own name. So a replay follows
 * the history, whatever the current retry policy is.
 */
final class LocalStepRunner {
  /** A step that no code requests, and that a replay ignores. */
  static final String START_MARKER_NAME = "baton:start";

  private static final Logger logger = LoggerFactory.getLogger(LocalStepRunner.class);
  private static final double MAX_JITTER_FRACTION = 0.2;

  /** What becomes of an exception. */
  enum FailureMode {
    /** All are retried, and the last one is journaled for the task's code. */
    CATCHABLE,
    /** Checked ones are retried, and the last one suspends the task. */
    SUSPENDING
  }

  private final StepScheduler scheduler;
  private final Execution execution;
  private final RecordedHistory history;

  LocalStepRunner(StepScheduler scheduler, RecordedHistory history) {
    this.scheduler = scheduler;
    execution = scheduler.getExecution();
    this.history = history;
  }

  /** Returns the completed step. The caller has reserved the name in {@code definition}. */
  Step runStep(StepDefinition definition, LocalStep<?> request, FailureMode mode) {
    String name = definition.getName();
    for (int number = 1; ; number++) {
      if (history.hasStep(deriveAttemptName(name, number))) {
        scheduler.scheduleStep(createRetriedAttempt(name, number).build());
      } else {
        Step step = scheduler.takeRecordedStep(definition);
        if (step == null) {
          step =
              runAttempt(
                  definition, request, mode, new LocalAttempt(deriveKey(definition), number));
        }
        if (step != null) {
          return step;
        }
      }
      // An attempt that threw may have had its effect, so a cancellation waits for the outcome.
      Duration delay = computeDelay(request.getRetryPolicy(), deriveKey(definition), number);
      scheduler.awaitResult(
          scheduler.scheduleStep(
              StepDefinitions.createStep(
                      deriveBackoffName(name, number), StepKind.STEP_KIND_SLEEP, delay)
                  .setUninterruptible(true)
                  .build()));
    }
  }

  /** Matches the retries of a recorded compensation, which a replay does not request again. */
  void skipRecordedRetries(String stepName) {
    for (int number = 1; history.takeStep(deriveAttemptName(stepName, number)) != null; number++) {
      history.takeStep(deriveBackoffName(stepName, number));
    }
  }

  /** Returns null if the attempt has failed and is to be retried. */
  private @Nullable Step runAttempt(
      StepDefinition definition, LocalStep<?> request, FailureMode mode, LocalAttempt attempt) {
    if (Messages.isSample(execution.getId())) {
      execution.discard();
      throw new ExecutionEndedError();
    }
    if (definition.getCompensable() && !execution.hasCompletedStep()) {
      // A server cancels a task without steps at once, and this step would not be compensated.
      scheduler.scheduleStep(
          StepDefinitions.createStep(START_MARKER_NAME, StepKind.STEP_KIND_LOCAL, null).build());
    }
    execution.awaitCommit();
    RuntimeMetrics metrics = execution.getMetrics();
    metrics.localAttemptCount.increment();
    String name = definition.getName();
    Object result;
    try {
      result = scheduler.callLocalCode(name, () -> request.getCode().run(attempt));
    } catch (Throwable e) {
      metrics.failedLocalAttemptCount.increment();
      if (!(e instanceof Exception failure) || isDefect(failure, mode) || execution.isEnded()) {
        metrics.failedLocalStepCount.increment();
        throw scheduler.suspendAfterLocalFailure(name, e);
      }
      return recordFailure(definition, request.getRetryPolicy(), mode, attempt, failure);
    }
    Step step = scheduler.addLocalStep(definition, () -> result);
    if (definition.getCompensable()) {
      // A suspension drops unsent steps, and only a recorded step can be compensated.
      execution.flushSteps();
    }
    return step;
  }

  private @Nullable Step recordFailure(
      StepDefinition definition,
      RetryPolicy policy,
      FailureMode mode,
      LocalAttempt attempt,
      Exception failure) {
    String name = definition.getName();
    boolean isRetried = attempt.number() < policy.maxAttempts() && isRetryable(failure, policy);
    if (!isRetried) {
      execution.getMetrics().failedLocalStepCount.increment();
      if (mode == FailureMode.SUSPENDING) {
        throw scheduler.suspendAfterLocalFailure(name, failure);
      }
    }
    logger.warn(
        "Attempt {} of local step {} in task {} threw, and is {}",
        attempt.number(),
        Suspensions.quoteText(name),
        Suspensions.quoteText(execution.getId().getTaskId()),
        isRetried ? "retried" : "not retried",
        RedactedException.copyException(failure));
    StepDefinition failed =
        (isRetried ? createRetriedAttempt(name, attempt.number()) : definition.toBuilder())
            .setLocalFailure(true)
            .setLocalValue(Payloads.encodeValue(LocalFailure.describeException(failure, attempt)))
            .build();
    if (isRetried) {
      scheduler.scheduleStep(failed);
      return null;
    }
    return execution.addStep(failed);
  }

  /**
   * Depends on names instead of the step's index, which retries change. All steps that compensate
   * one step share a key, because a failed one may have had its effect.
   */
  private String deriveKey(StepDefinition definition) {
    ExecutionId id = execution.getId();
    return EffectKeys.deriveKey(
        // No cluster has these names, so no effect has the same key.
        definition.getCompensation() ? "\0compensation" : "\0local",
        StepId.newBuilder().setTaskId(id.getTaskId()).setInstance(id.getInstance()).build(),
        history.getStartedAtMillis(),
        definition.getCompensation() ? definition.getCompensatedStepName() : definition.getName());
  }

  private static boolean isDefect(Exception failure, FailureMode mode) {
    return mode == FailureMode.SUSPENDING
        ? failure instanceof RuntimeException
        : failure instanceof NullPointerException
            || failure instanceof ClassCastException
            || failure instanceof IndexOutOfBoundsException;
  }

  private static boolean isRetryable(Exception failure, RetryPolicy policy) {
    return !(failure instanceof TaskFailedException)
        && policy.nonRetryableTypes().stream().noneMatch(type -> type.isInstance(failure));
  }

  /** The jitter depends on the key, so that tasks spread out and a test is reproducible. */
  private static Duration computeDelay(RetryPolicy policy, String key, int attemptNumber) {
    double millis =
        Math.min(
            Math.scalb((double) policy.initialDelay().toMillis(), attemptNumber - 1),
            (double) policy.maxDelay().toMillis());
    double jitter =
        new SplittableRandom(Objects.hash(key, attemptNumber)).nextDouble(MAX_JITTER_FRACTION);
    return Duration.ofMillis(Math.round(millis * (1 - jitter)));
  }

  private static StepDefinition.Builder createRetriedAttempt(String stepName, int number) {
    return StepDefinitions.createStep(
            deriveAttemptName(stepName, number), StepKind.STEP_KIND_LOCAL, null)
        .setUninterruptible(true);
  }

  private static String deriveAttemptName(String stepName, int number) {
    return StepRules.deriveName("baton:attempt-" + number + ":", stepName, 1);
  }

  private static String deriveBackoffName(String stepName, int number) {
    return StepRules.deriveName("baton:backoff-" + number + ":", stepName, 1);
  }
}
