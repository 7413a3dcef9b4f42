package dev.baton.sdk;

/** The task has rejected an update, or has not answered it. A repeat gets the same rejection. */
public final class UpdateRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UpdateRejectedException(String reason) {
    super(reason);
  }
}
