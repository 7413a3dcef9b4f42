package dev.baton.sdk;

/** A step's timeout passed: its signal did not arrive, or its call certainly had no effect. */
public final class StepTimeoutException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  private final String stepName;

  public StepTimeoutException(String stepName) {
    super("Step \"" + stepName + "\" timed out");
    this.stepName = stepName;
  }

  public String getStepName() {
    return stepName;
  }
}
