package dev.baton.sdk;

/** The recipient of a signal does not exist, has finished, or has reached a limit. */
public final class SignalRefusedException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  public SignalRefusedException(String stepName, String reason) {
    super("The signal of step \"%s\" was refused: %s".formatted(stepName, reason));
  }
}
