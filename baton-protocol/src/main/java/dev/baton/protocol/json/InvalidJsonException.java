package dev.baton.protocol.json;

/**
 * A document is malformed, exceeds a limit, or does not map to or from the requested type. The
 * message has the location and the expected type, and never a value of the document.
 */
public final class InvalidJsonException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** {@code failure} does not become the cause, because its message quotes the document. */
  public InvalidJsonException(Exception failure) {
    super(JsonFailures.describeFailure(failure));
  }
}
