package dev.baton.core.port;

import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptResult;
import org.jspecify.annotations.Nullable;

/**
 * Adds spans to tasks' traces. Only a leader calls it, on the shard's thread, so a replay of the
 * log adds none. It must not keep a task or a step.
 */
public interface TaskTracer {
  TaskTracer NONE = new TaskTracer() {};

  /** One attempt at a provider. */
  interface AttemptSpan {
    /** Returns the header value that makes the provider's spans children of this one. */
    String getTraceParent();

    /** Called once, on any thread. */
    void end(AttemptResult result);
  }

  /** Returns null if the task of {@code step} is not traced. */
  default @Nullable AttemptSpan startAttempt(OpenStep step, String method, int attempt) {
    return null;
  }

  /** The task's first update under a new owner epoch or term has been applied. */
  default void recordTakeover(Task task) {}

  /** The task has finished, or waits for an operator, {@code ageMillis} after its start. */
  default void recordStop(Task task, long ageMillis) {}
}
