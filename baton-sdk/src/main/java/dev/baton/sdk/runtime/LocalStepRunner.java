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
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the attempts of local steps. Each attempt that is retried is journaled as two steps, its
 * failure and its backoff, and only the last attempt under the step's own name. So a replay follows
 * the history, whatever the current retry policy is.
 */
final class LocalStepRunner {
  private static final String START_MARKER_NAME = "baton:start";
  private static final Logger logger = LoggerFactory.getLogger(LocalStepRunner.class);
  private static final double MAX_JITTER_FRACTION = 0.2;

  private final StepScheduler scheduler;
  private final Execution execution;
  private final RecordedHistory history;

  LocalStepRunner(StepScheduler scheduler, RecordedHistory history) {
    this.scheduler = scheduler;
    execution = scheduler.getExecution();
    this.history = history;
  }

  /** Returns whether no code has requested the step, so that a replay must ignore it. */
  static boolean isStartMarker(StepDefinition definition) {
    // No local step of task code is uninterruptible, whatever its name.
    return definition.getUninterruptible()
        && definition.getKind() == StepKind.STEP_KIND_LOCAL
        && definition.getName().equals(START_MARKER_NAME);
  }

  /** Returns the completed step, which may be a recorded one. */
  Step runStep(StepDefinition definition, LocalStep<?> request) {
    int attemptNumber = replayRetries(definition, request.getRetryPolicy());
    Step recordedStep = scheduler.matchRecordedStep(definition);
    return recordedStep != null ? recordedStep : runAttempts(definition, request, attemptNumber);
  }

  /** As {@link #runStep}, for a step that is not recorded and whose name is reserved. */
  Step runCompensation(StepDefinition definition, LocalStep<?> request) {
    return runAttempts(definition, request, replayRetries(definition, request.getRetryPolicy()));
  }

  /** For code that receives no idempotency key, and so is not repeated after an exception. */
  @Nullable Object callWithoutRetries(String stepName, Callable<?> code) throws Exception {
    prepareAttempt();
    try {
      return scheduler.callLocalCode(stepName, code);
    } catch (Throwable e) {
      execution.getMetrics().failedLocalAttemptCount.increment();
      execution.getMetrics().failedLocalStepCount.increment();
      throw e;
    }
  }

  /** Returns the number of the first attempt that the history does not record as retried. */
  private int replayRetries(StepDefinition definition, RetryPolicy policy) {
    int number = 1;
    for (; history.hasStep(deriveAttemptName(definition.getName(), number)); number++) {
      scheduler.scheduleStep(createRetriedAttempt(definition.getName(), number).build());
      awaitBackoff(definition, policy, number);
    }
    return number;
  }

  private Step runAttempts(StepDefinition definition, LocalStep<?> request, int firstNumber) {
    if (definition.getCompensable() && !execution.hasCompletedStep()) {
      // A server cancels a task without steps at once, and this step would not be compensated.
      execution.addStep(
          StepDefinitions.createLocalStep(START_MARKER_NAME).setUninterruptible(true).build());
    }
    for (int number = firstNumber; ; number++) {
      Step step = runAttempt(definition, request, new LocalAttempt(deriveKey(definition), number));
      if (step != null) {
        return step;
      }
      awaitBackoff(definition, request.getRetryPolicy(), number);
    }
  }

  /** An attempt that threw may have had its effect, so a cancellation waits for the outcome. */
  private void awaitBackoff(StepDefinition definition, RetryPolicy policy, int attemptNumber) {
    StepDefinition.Builder backoff =
        StepDefinitions.createStep(
            deriveBackoffName(definition.getName(), attemptNumber),
            StepKind.STEP_KIND_SLEEP,
            computeDelay(policy, deriveKey(definition), attemptNumber));
    scheduler.awaitResult(scheduler.scheduleStep(backoff.setUninterruptible(true).build()));
  }

  /** Returns once the earlier results are committed and this worker still owns the task. */
  private void prepareAttempt() {
    if (Messages.isSample(execution.getId())) {
      execution.discard();
      throw new ExecutionEndedError();
    }
    execution.awaitCommit();
    execution.confirmSession();
    execution.getMetrics().localAttemptCount.increment();
  }

  /** Returns null if the attempt has failed and is to be retried. */
  private @Nullable Step runAttempt(
      StepDefinition definition, LocalStep<?> request, LocalAttempt attempt) {
    prepareAttempt();
    String name = definition.getName();
    Object result;
    try {
      result = scheduler.callLocalCode(name, () -> request.getCode().run(attempt));
    } catch (Throwable e) {
      execution.getMetrics().failedLocalAttemptCount.increment();
      if (!(e instanceof Exception failure) || isDefect(failure) || execution.isEnded()) {
        execution.getMetrics().failedLocalStepCount.increment();
        throw scheduler.suspendAfterLocalFailure(name, e);
      }
      return recordFailure(definition, request.getRetryPolicy(), attempt, failure);
    }
    Step step = scheduler.addLocalStep(definition, request.getResultType(), () -> result);
    if (definition.getCompensable()) {
      // A suspension drops unsent steps, and only a recorded step can be compensated.
      execution.flushSteps();
    }
    return step;
  }

  private @Nullable Step recordFailure(
      StepDefinition definition, RetryPolicy policy, LocalAttempt attempt, Exception failure) {
    String name = definition.getName();
    boolean isRetried = attempt.number() < policy.maxAttempts() && isRetryable(failure, policy);
    if (!isRetried) {
      execution.getMetrics().failedLocalStepCount.increment();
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

  private static boolean isDefect(Exception failure) {
    return failure instanceof NullPointerException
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
    return StepDefinitions.createLocalStep(deriveAttemptName(stepName, number));
  }

  private static String deriveAttemptName(String stepName, int number) {
    return StepRules.deriveName("baton:attempt-" + number + ":", stepName, 1);
  }

  private static String deriveBackoffName(String stepName, int number) {
    return StepRules.deriveName("baton:backoff-" + number + ":", stepName, 1);
  }
}
