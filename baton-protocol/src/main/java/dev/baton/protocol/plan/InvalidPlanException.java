package dev.baton.protocol.plan;

/** A plan is malformed. The message names the location and the cause. */
public final class InvalidPlanException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidPlanException(String pointer, IllegalArgumentException cause) {
    super(
        "Invalid plan%s: %s"
            .formatted(pointer.isEmpty() ? "" : " at " + pointer, cause.getMessage()),
        cause);
  }
}
