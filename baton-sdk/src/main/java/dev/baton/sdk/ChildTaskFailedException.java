package dev.baton.sdk;

/** A child task has failed, was cancelled by a client or terminated, or could not be started. */
public final class ChildTaskFailedException extends TaskFailedException {
  private static final long serialVersionUID = 1;

  private final String taskId;
  private final String state;
  private final String reason;

  public ChildTaskFailedException(String stepName, String taskId, String state, String reason) {
    super("The child task of step \"%s\" ended as %s: %s".formatted(stepName, state, reason));
    this.taskId = taskId;
    this.state = state;
    this.reason = reason;
  }

  public String getTaskId() {
    return taskId;
  }

  /** Returns {@code failed} or {@code cancelled}. */
  public String getState() {
    return state;
  }

  public String getReason() {
    return reason;
  }
}
