package dev.baton.sdk;

/** An operator or a webhook has stated that an effect with an unknown outcome did not apply. */
public final class EffectNotAppliedException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  public EffectNotAppliedException(String stepName) {
    super("Step \"" + stepName + "\" was not applied");
  }
}
