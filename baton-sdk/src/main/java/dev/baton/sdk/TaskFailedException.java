package dev.baton.sdk;

/** When it leaves task code, the task runs its compensations and fails with this message. */
public class TaskFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TaskFailedException(String reason) {
    super(reason);
  }

  public TaskFailedException(String reason, Throwable cause) {
    super(reason, cause);
  }
}
