package dev.baton.sdk.runtime;

import dev.baton.sdk.StepFuture;
import org.jspecify.annotations.Nullable;

/**
 * Task code that keeps its state in fields, and so needs no thread while it waits. A task
 * definition returns it instead of a result. The collector then has no stack to copy and scan after
 * each step.
 */
public interface ResumableCode {
  /** Returns the step that must complete before the next call, or null if the code has finished. */
  @Nullable StepFuture<?> runUntilWait();

  /** Returns the task's result, once the code has finished. */
  Object getResult();
}
