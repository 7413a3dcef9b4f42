package dev.baton.sdk;

/**
 * The task was cancelled or has timed out. Let it propagate, so that the compensations run: every
 * later step, except a local one or one in {@link TaskContext#runUninterruptibly}, throws it again.
 */
public final class TaskCancelledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TaskCancelledException(String stepName) {
    super("The task was stopped at step \"" + stepName + "\"");
  }
}
