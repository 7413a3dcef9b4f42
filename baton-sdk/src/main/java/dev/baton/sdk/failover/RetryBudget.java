package dev.baton.sdk.failover;

/**
 * Limits the attempts that follow a 429 reply, so that a client does not multiply an overload.
 * Retries that succeed pay for themselves, so leaving one overloaded server is not limited.
 */
final class RetryBudget {
  private static final double RETRIES_PER_REQUEST = 0.1;
  private static final double RETRIES_PER_SUCCESSFUL_RETRY = 2;

  /** Finds out when the overload has ended, also while the client has no new request. */
  private static final double RETRIES_PER_SECOND = 10;

  private static final double MAX_RETRY_COUNT = 100;

  private double retryCount = MAX_RETRY_COUNT;
  private long updatedAtNanos;

  RetryBudget(long nowNanos) {
    updatedAtNanos = nowNanos;
  }

  void recordRequest() {
    addRetries(RETRIES_PER_REQUEST);
  }

  void recordSuccessfulRetry() {
    addRetries(RETRIES_PER_SUCCESSFUL_RETRY);
  }

  boolean tryAcquireRetry(long nowNanos) {
    if (nowNanos - updatedAtNanos > 0) {
      addRetries(RETRIES_PER_SECOND * (nowNanos - updatedAtNanos) / 1e9);
      updatedAtNanos = nowNanos;
    }
    boolean isAvailable = retryCount >= 1;
    retryCount -= isAvailable ? 1 : 0;
    return isAvailable;
  }

  private void addRetries(double count) {
    retryCount = Math.min(MAX_RETRY_COUNT, retryCount + count);
  }
}
