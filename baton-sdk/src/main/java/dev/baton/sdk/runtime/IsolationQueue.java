package dev.baton.sdk.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that may have crashed a worker one at a time, so that the next crash identifies
 * one of them. Its monitor is taken after an execution's, never before.
 */
final class IsolationQueue {
  /** A slow local step must not delay the other suspects for its whole duration. */
  private static final Duration MAX_ISOLATION_DURATION = Duration.ofSeconds(5);

  private final Queue<Execution> waitingExecutions = new ArrayDeque<>();
  private volatile @Nullable Execution isolatedExecution;
  private long isolatedAtNanos;

  synchronized void enqueueExecution(Execution execution) {
    waitingExecutions.add(execution);
    if (isolatedExecution == null) {
      isolateNextExecution();
    }
  }

  /** Called whenever any execution blocks or ends, so the usual path takes no lock. */
  void releaseExecution(Execution execution) {
    if (execution.equals(isolatedExecution)) {
      synchronized (this) {
        if (execution.equals(isolatedExecution)) {
          isolateNextExecution();
        }
      }
    }
  }

  synchronized void releaseOverdueExecution(long nowNanos) {
    if (isolatedExecution != null
        && nowNanos - isolatedAtNanos > MAX_ISOLATION_DURATION.toNanos()) {
      isolateNextExecution();
    }
  }

  private void isolateNextExecution() {
    Execution next;
    do {
      next = waitingExecutions.poll();
      isolatedExecution = next; // Set before the check, so that a concurrent end releases it.
    } while (next != null && next.isEnded());
    if (next != null) {
      isolatedAtNanos = System.nanoTime();
      next.getSession().getLoader().requestIsolatedLoad(next);
    }
  }
}
