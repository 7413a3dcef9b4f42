package dev.baton.sdk;

/**
 * A {@link LocalStep} threw a non-retryable exception, and no earlier attempt has had an effect.
 * This exception is built from the journal, so it is the same on every replay and has no cause. The
 * worker logs the original one.
 */
public final class LocalStepFailedException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  private final String stepName;
  private final String failureType;
  private final String failureMessage;
  private final String idempotencyKey;
  private final int attemptCount;

  public LocalStepFailedException(
      String stepName,
      String failureType,
      String failureMessage,
      String idempotencyKey,
      int attemptCount) {
    super(
        "Local step \"%s\" failed in attempt %d with %s"
            .formatted(stepName, attemptCount, failureType));
    this.stepName = stepName;
    this.failureType = failureType;
    this.failureMessage = failureMessage;
    this.idempotencyKey = idempotencyKey;
    this.attemptCount = attemptCount;
  }

  public String getStepName() {
    return stepName;
  }

  /** Returns the class name of the exception that the code threw. */
  public String getFailureType() {
    return failureType;
  }

  /** Returns up to 2,000 characters of that exception's message, or an empty string. */
  public String getFailureMessage() {
    return failureMessage;
  }

  public String getIdempotencyKey() {
    return idempotencyKey;
  }

  public int getAttemptCount() {
    return attemptCount;
  }
}
