package dev.baton.sdk.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the attempts and status queries of one local effect.
 *
 * <p>Invariant: an attempt runs only after the commit of a permit that this execution has asked
 * for. So every attempt in a loaded history may have had its effect.
 */
final class LocalEffectRun {
  private static final Logger logger = LoggerFactory.getLogger(LocalEffectRun.class);
  private static final double MAX_JITTER_FRACTION = 0.2;

  /** How many status queries follow the last attempt. */
  private static final int FINAL_QUERY_COUNT = 10;

  private final StepScheduler scheduler;
  private final Execution execution;
  private final StepDefinition definition;
  private final LocalStep<?> request;
  private final boolean suspendsOnFailure;
  private final Step step;
  private final LocalEffect effect;
  private final String key;
  private boolean isDenied;

  /**
   * With {@code suspendsOnFailure}, the code has no retry policy, and any exception is a defect.
   */
  LocalEffectRun(
      StepScheduler scheduler,
      StepDefinition definition,
      Step step,
      LocalStep<?> request,
      boolean suspendsOnFailure) {
    this.scheduler = scheduler;
    execution = scheduler.getExecution();
    this.definition = definition;
    this.step = step;
    this.request = request;
    this.suspendsOnFailure = suspendsOnFailure;
    effect = requireNonNull(step.getLocalEffect());
    ExecutionId id = execution.getId();
    key =
        EffectKeys.deriveLocalKey(
            id.getTaskId(), id.getInstance(), scheduler.getStartedAtMillis(), definition);
  }

  /** For a step that this execution has just added. A stopping or held task gets no permit. */
  void runFirstAttempt() {
    if (execution.awaitPermit(step)) {
      runAttempt();
    } else {
      effect.recordAttempt(0);
    }
  }

  boolean isCompleted() {
    return step.isCompleted();
  }

  /** Returns whether the step is open and {@link #advance} has work that needs no wait. */
  boolean isDue() {
    Step backoff = effect.getBackoff();
    return !step.isCompleted()
        && !effect.isExhausted()
        && (backoff == null || backoff.isCompleted());
  }

  /** Returns whether the server has denied an attempt, because the task is stopping. */
  boolean isDenied() {
    return isDenied && !effect.isHeld && !step.isCompleted();
  }

  /** Follows an attempt with an unknown outcome. Returns false if only an operator can go on. */
  boolean advance() {
    scheduler.requireOwnership();
    Optional<?> found = queryStatus();
    if (found != null && found.isPresent()) {
      reportSuccess(found.get());
      return true;
    }
    boolean isResent = effect.getAttemptCount() == effect.getResentAfterAttempt();
    // The server keeps the reason of an attempt that has thrown.
    LocalReport.Builder report = createReport().setUnresolvedReason(isResent ? "" : "worker_lost");
    int maxAttempts = suspendsOnFailure ? Integer.MAX_VALUE : getPolicy().maxAttempts();
    if (isResent || effect.getAttemptCount() < maxAttempts) {
      int attemptNumber = effect.getAttemptCount() + 1;
      execution.reportLocalEffect(step, report.setRequestedAttempt(attemptNumber).build());
      isDenied = !execution.awaitPermit(step);
      if (!isDenied) {
        effect.recordAttempt(attemptNumber);
        runAttempt();
      } else if (effect.isHeld) {
        // Its update reports the wait that follows, without which the task cannot be released.
        execution.reportLocalEffect(step, createReport().build());
      }
      return !isDenied;
    }
    execution.reportLocalEffect(step, report.build());
    boolean queriesAgain =
        request.getStatusQuery() != null
            && effect.getBackoffCount() < maxAttempts + FINAL_QUERY_COUNT - 1;
    if (queriesAgain) {
      startBackoff();
    }
    return queriesAgain;
  }

  /** Journals that the task goes on without the outcome, which stays listed. */
  void abandon() {
    addAuxiliaryStep(StepDefinitions.createLocalStep(deriveName("abandon")));
  }

  private void runAttempt() {
    execution.confirmSession();
    execution.getMetrics().localAttemptCount.increment();
    var attempt = new LocalAttempt(key, effect.getAttemptCount(), execution.getId().getEpoch());
    Object result;
    try {
      result = scheduler.callAttempt(step.getName(), attempt, () -> request.getCode().run(attempt));
    } catch (Throwable e) {
      execution.getMetrics().failedLocalAttemptCount.increment();
      if (suspendsOnFailure || !isExpected(e) || execution.isEnded()) {
        execution.getMetrics().failedLocalStepCount.increment();
        throw scheduler.suspendAfterLocalFailure(step.getName(), e);
      }
      handleFailure(attempt, (Exception) e);
      return;
    }
    reportSuccess(result);
  }

  private void handleFailure(LocalAttempt attempt, Exception failure) {
    boolean isRetryable =
        !(failure instanceof TaskFailedException)
            && getPolicy().nonRetryableTypes().stream().noneMatch(type -> type.isInstance(failure));
    boolean isRetried = isRetryable && attempt.number() < getPolicy().maxAttempts();
    if (!isRetried) {
      execution.getMetrics().failedLocalStepCount.increment();
    }
    logFailure(
        "Attempt %d (%s)".formatted(attempt.number(), isRetried ? "retried" : "not retried"),
        failure);
    ByteString description = Payloads.encodeValue(LocalFailure.describeException(failure, attempt));
    if (!isRetryable) {
      // A refusal of this attempt says nothing about an earlier one.
      Optional<?> found =
          attempt.number() == effect.getResentAfterAttempt() + 1 ? Optional.empty() : queryStatus();
      if (found != null) {
        found.ifPresentOrElse(
            this::reportSuccess, () -> reportResult(Outcome.OUTCOME_DECLINED, description));
        return;
      }
    }
    execution.reportLocalEffect(
        step, createReport().setUnresolvedReason(StepRules.ATTEMPT_FAILED_REASON).build());
    addAuxiliaryStep(
        StepDefinitions.createLocalStep(deriveName("attempt-" + attempt.number()))
            .setLocalFailure(true)
            .setLocalValue(description));
    if (isRetried || (isRetryable && request.getStatusQuery() != null)) {
      startBackoff();
    }
  }

  /** Returns null if the step has no status query, or the query has thrown. */
  @SuppressWarnings("NullableOptional") // Not found and no answer have different consequences.
  private @Nullable Optional<?> queryStatus() {
    LocalStep.StatusQuery<?> query = request.getStatusQuery();
    if (query == null) {
      return null;
    }
    execution.confirmSession();
    try {
      return (Optional<?>)
          requireNonNull(
              scheduler.callLocalCode(step.getName(), () -> query.findResult(key)),
              "The status query returned null instead of an Optional");
    } catch (Throwable e) {
      if (!isExpected(e) || execution.isEnded()) {
        throw scheduler.suspendAfterLocalFailure(step.getName(), e);
      }
      logFailure("The status query", e);
      return null;
    }
  }

  private void reportSuccess(@Nullable Object result) {
    ByteString value;
    try {
      value = Payloads.encodeLocalValue(result, request.getResultType());
    } catch (Throwable e) {
      throw scheduler.suspendAfterLocalFailure(step.getName(), e);
    }
    reportResult(Outcome.OUTCOME_SUCCEEDED, value);
  }

  private void reportResult(Outcome outcome, ByteString value) {
    execution.reportLocalEffect(
        step,
        createReport()
            .setResult(StepResult.newBuilder().setOutcome(outcome).setValue(value))
            .build());
  }

  private LocalReport.Builder createReport() {
    return LocalReport.newBuilder().setStepIndex(effect.getStepIndex());
  }

  /** A cancellation ends the delay of a step that may then make no further attempt. */
  private void startBackoff() {
    int number = effect.getBackoffCount() + 1;
    boolean outlastsStop =
        definition.getCompensable()
            || definition.getCompensation()
            || definition.getUninterruptible();
    addAuxiliaryStep(
        StepDefinitions.createStep(
                deriveName("backoff-" + number), StepKind.STEP_KIND_SLEEP, computeDelay(number))
            .setUninterruptible(outlastsStop));
  }

  private void addAuxiliaryStep(StepDefinition.Builder builder) {
    StepDefinition auxiliary = builder.setLocalEffectIndex(effect.getStepIndex()).build();
    effect.recordAuxiliaryStep(auxiliary, execution.addStep(auxiliary));
  }

  private String deriveName(String role) {
    return StepRules.deriveName("baton:" + role + ":", step.getName(), 1);
  }

  private RetryPolicy getPolicy() {
    return request.getRetryPolicy();
  }

  /** The jitter depends on the key, so that tasks spread out and a test is reproducible. */
  private Duration computeDelay(int backoffNumber) {
    double millis =
        Math.min(
            Math.scalb((double) getPolicy().initialDelay().toMillis(), backoffNumber - 1),
            (double) getPolicy().maxDelay().toMillis());
    double jitter =
        new SplittableRandom(Objects.hash(key, backoffNumber)).nextDouble(MAX_JITTER_FRACTION);
    return Duration.ofMillis(Math.round(millis * (1 - jitter)));
  }

  private void logFailure(String subject, Throwable failure) {
    logger.warn(
        "{} of local step {} in task {} threw",
        subject,
        Suspensions.quoteText(step.getName()),
        Suspensions.quoteText(execution.getId().getTaskId()),
        RedactedException.copyException(failure));
  }

  /** Returns false for a defect. */
  private static boolean isExpected(Throwable failure) {
    return failure instanceof Exception
        && !(failure instanceof NullPointerException
            || failure instanceof ClassCastException
            || failure instanceof IndexOutOfBoundsException);
  }
}
