package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.StepRules;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * How often a {@link LocalStep} runs after exceptions and lost workers. The delay between attempts
 * doubles from {@code initialDelay} to {@code maxDelay}, less up to 20% of jitter. Attempts and
 * delays are journaled, so a takeover resets neither. A changed policy applies to later attempts.
 *
 * @param maxAttempts 1 to {@link #MAX_ATTEMPTS}, including the first attempt. With 1, the code runs
 *     at most once
 * @param nonRetryableTypes exceptions of these types and their subtypes fail the step at once, as a
 *     {@link TaskFailedException} does
 */
public record RetryPolicy(
    int maxAttempts,
    Duration initialDelay,
    Duration maxDelay,
    Set<Class<? extends Exception>> nonRetryableTypes) {
  /** Each retry takes two of a task's 10,000 steps. */
  public static final int MAX_ATTEMPTS = 1_000;

  /** 10 attempts with delays from 1 second to 1 minute, which span about 4 minutes. */
  public static final RetryPolicy DEFAULT =
      new RetryPolicy(10, Duration.ofSeconds(1), Duration.ofMinutes(1), Set.of());

  public RetryPolicy {
    checkArgument(
        maxAttempts >= 1 && maxAttempts <= MAX_ATTEMPTS,
        "maxAttempts=%s must be 1 to %s",
        maxAttempts,
        MAX_ATTEMPTS);
    checkArgument(initialDelay.isPositive(), "initialDelay=%s is not positive", initialDelay);
    checkArgument(
        maxDelay.compareTo(initialDelay) >= 0 && maxDelay.compareTo(StepRules.MAX_DURATION) <= 0,
        "maxDelay=%s must be between initialDelay=%s and %s days",
        maxDelay,
        initialDelay,
        StepRules.MAX_DURATION.toDays());
    nonRetryableTypes = Set.copyOf(nonRetryableTypes);
  }

  public RetryPolicy withMaxAttempts(int maxAttempts) {
    return new RetryPolicy(maxAttempts, initialDelay, maxDelay, nonRetryableTypes);
  }

  public RetryPolicy withBackoff(Duration initialDelay, Duration maxDelay) {
    return new RetryPolicy(maxAttempts, initialDelay, maxDelay, nonRetryableTypes);
  }

  /** Adds {@code type} to {@link #nonRetryableTypes}. */
  public RetryPolicy withNonRetryable(Class<? extends Exception> type) {
    Set<Class<? extends Exception>> types = new HashSet<>(nonRetryableTypes);
    types.add(type);
    return new RetryPolicy(maxAttempts, initialDelay, maxDelay, types);
  }
}
