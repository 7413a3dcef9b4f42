package dev.baton.sdk.runtime;

import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts, blocks and resumes the virtual thread of an execution. Changes between blocked and
 * running require the execution's monitor.
 */
final class ExecutionThread {
  private static final ThreadFactory THREAD_FACTORY = Thread.ofVirtual().factory();

  private final Execution execution;
  private final Set<Execution> runningExecutions;

  /** Watchdog ticks since the thread last resumed or reached a step, or -1 while it waits. */
  private final AtomicInteger runningTickCount = new AtomicInteger(-1);

  /** Null before the start. */
  private volatile @Nullable Thread thread;

  /** Passes the load to the new thread, which must not retain it: it holds a whole history. */
  private @Nullable ExecutionStage firstStage;

  private volatile @Nullable BooleanSupplier resumeCondition;

  ExecutionThread(Execution execution, Set<Execution> runningExecutions) {
    this.execution = execution;
    this.runningExecutions = runningExecutions;
  }

  void start(ExecutionStage load) {
    firstStage = load;
    Thread newThread = THREAD_FACTORY.newThread(this::runStages);
    thread = newThread;
    runningExecutions.add(execution);
    newThread.start();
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

  void markBlocked(BooleanSupplier condition) {
    resumeCondition = condition;
    stopCountingTicks();
    runningExecutions.remove(execution);
  }

  /** Returns the thread, which the caller must unpark. */
  @Nullable Thread markRunning() {
    runningExecutions.add(execution);
    resumeCondition = null;
    return thread;
  }

  /** Resumes a parked thread so that it unwinds. */
  void cancelWait() {
    if (isBlocked()) {
      LockSupport.unpark(markRunning());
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

  private void runStages() {
    runningTickCount.set(0);
    ExecutionStage stage = firstStage;
    firstStage = null;
    try {
      while (stage != null) {
        stage = stage.run();
      }
    } finally {
      runningExecutions.remove(execution);
    }
  }
}
