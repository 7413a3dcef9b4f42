package dev.baton.sdk;

/** An awaited task has failed, was cancelled, is suspended, or could not be compensated. */
public final class TaskNotCompletedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient TaskStatus status;

  TaskNotCompletedException(TaskStatus status) {
    super("Task \"%s\" is %s: %s".formatted(status.id(), status.state(), status.reason()));
    this.status = status;
  }

  public TaskStatus getStatus() {
    return status;
  }
}
