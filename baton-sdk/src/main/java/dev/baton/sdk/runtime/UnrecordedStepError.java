package dev.baton.sdk.runtime;

/** Unwinds replayed code of a compensating task that may request only recorded steps. */
final class UnrecordedStepError extends Error {
  private static final long serialVersionUID = 1;

  UnrecordedStepError() {
    super(
        "The task has started to compensate",
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }
}
