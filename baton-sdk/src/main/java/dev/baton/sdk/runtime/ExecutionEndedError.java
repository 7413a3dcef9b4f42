package dev.baton.sdk.runtime;

/** Unwinds the thread of an ended execution. Catching it does not let the code send anything. */
final class ExecutionEndedError extends Error {
  private static final long serialVersionUID = 1;

  ExecutionEndedError() {
    super(
        "This execution of the task has ended",
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }
}
