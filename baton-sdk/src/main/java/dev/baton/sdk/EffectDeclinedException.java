package dev.baton.sdk;

/** The provider definitely declined an effect or query. */
public final class EffectDeclinedException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  private final String stepName;
  private final transient ProviderReply reply;

  public EffectDeclinedException(String stepName, ProviderReply reply) {
    super(
        "Step \""
            + stepName
            + "\" was declined"
            + (reply.statusCode() == 0 ? "" : " with status code " + reply.statusCode()));
    this.stepName = stepName;
    this.reply = reply;
  }

  public String getStepName() {
    return stepName;
  }

  public ProviderReply getReply() {
    return reply;
  }

  /** Records no stack trace: a decline is an ordinary outcome, which every replay throws again. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
