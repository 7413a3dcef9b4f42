package dev.baton.sdk;

/**
 * A signal's value does not map to the awaited type. The signal is consumed, so code that catches
 * this can wait for the next one. If it leaves task code, the task is suspended, because the type
 * may be what is wrong.
 */
public final class InvalidSignalException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public InvalidSignalException(String message) {
    super(message);
  }
}
