package dev.baton.sdk;

/**
 * The step of a child task. {@link #get} throws {@link ChildTaskFailedException} unless it
 * completes.
 */
public interface ChildFuture<T> extends StepFuture<T> {
  /** Returns the child's ID at once. A signal that this task sends to it follows its start. */
  String getTaskId();
}
