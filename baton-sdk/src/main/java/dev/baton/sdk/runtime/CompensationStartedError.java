package dev.baton.sdk.runtime;

/**
 * Unwinds the replayed code of a compensating task when it requests a step that is not recorded.
 * The code has registered all its compensations by then.
 */
final class CompensationStartedError extends Error {
  private static final long serialVersionUID = 1;

  CompensationStartedError() {
    super(
        "The task has started to compensate",
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }
}
