package dev.baton.sdk;

import org.jspecify.annotations.Nullable;

/**
 * The code of a task type. One instance runs many tasks concurrently, each on a virtual thread.
 *
 * <p>After a takeover the code runs again from the start and receives the recorded result of each
 * step, so it must be deterministic: time, random values and I/O go through the {@link
 * TaskContext}.
 */
@FunctionalInterface
public interface TaskDefinition<I, O extends @Nullable Object> {
  /**
   * Runs one task and returns its result. A {@link TaskFailedException} fails the task after its
   * compensations have run, and a {@link TaskCancelledException} cancels it likewise. Any other
   * exception is taken as a defect, and suspends the task until an operator retries or terminates
   * it.
   */
  O run(TaskContext context, I input);
}
