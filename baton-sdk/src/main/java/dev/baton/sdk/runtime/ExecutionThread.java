package dev.baton.sdk.runtime;

import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Blocks and resumes an execution's code, which waits as a parked virtual thread or as a
 * continuation without one. Changes between blocked and running require the execution's monitor.
 */
final class ExecutionThread {
  private static final ThreadFactory THREAD_FACTORY = Thread.ofVirtual().factory();

  private final Execution execution;
  private final Set<Execution> runningExecutions;

  /** Watchdog ticks since the thread last resumed or reached a step, or -1 while it waits. */
  private final AtomicInteger runningTickCount = new AtomicInteger(-1);

  /** Null before the start, and while {@link #continuation} waits. */
  private volatile @Nullable Thread thread;

  private @Nullable Runnable continuation;
  private volatile @Nullable BooleanSupplier resumeCondition;

  ExecutionThread(Execution execution, Set<Execution> runningExecutions) {
    this.execution = execution;
    this.runningExecutions = runningExecutions;
  }

  /** Best called outside the monitor, which the thread enters as soon as it runs. */
  static void resumeThread(@Nullable Thread thread) {
    if (thread != null && thread.getState() == Thread.State.NEW) {
      thread.start();
    } else {
      LockSupport.unpark(thread);
    }
  }

  @Nullable Thread getThread() {
    return thread;
  }

  boolean isBlocked() {
    return resumeCondition != null;
  }

  boolean canResume() {
    BooleanSupplier condition = resumeCondition;
    return condition != null && condition.getAsBoolean();
  }

  /** The code next runs as {@code continuation}, on a new thread. */
  void setContinuation(Runnable continuation) {
    this.continuation = continuation;
    thread = null;
  }

  void markBlocked(BooleanSupplier condition) {
    resumeCondition = condition;
    stopCountingTicks();
    runningExecutions.remove(execution);
  }

  /** Returns the thread, which the caller must pass to {@link #resumeThread}. */
  @Nullable Thread markRunning() {
    runningExecutions.add(execution);
    resumeCondition = null;
    Runnable code = continuation;
    if (code != null) {
      continuation = null;
      thread = THREAD_FACTORY.newThread(() -> runCode(code));
    }
    return thread;
  }

  /** Drops a continuation, or resumes a parked thread so that it unwinds. */
  void cancelWait() {
    if (continuation != null) {
      continuation = null;
      resumeCondition = null;
    } else if (isBlocked()) {
      resumeThread(markRunning());
    }
  }

  /** Must be called outside the monitor, which would pin the carrier thread before Java 24. */
  void parkUntilResumed() {
    while (isBlocked()) {
      Thread.interrupted(); // An interrupt is not journaled, so it must not end the wait.
      LockSupport.park(execution);
    }
    runningTickCount.set(0);
  }

  void restartCountingTicks() {
    runningTickCount.set(0);
  }

  void stopCountingTicks() {
    runningTickCount.set(-1);
  }

  int countRunningTick() {
    return runningTickCount.updateAndGet(count -> count < 0 ? count : count + 1);
  }

  private void runCode(Runnable code) {
    runningTickCount.set(0);
    try {
      code.run();
    } finally {
      // The successor of a released thread may already be running.
      if (Thread.currentThread().equals(thread)) {
        runningExecutions.remove(execution);
      }
    }
  }
}
