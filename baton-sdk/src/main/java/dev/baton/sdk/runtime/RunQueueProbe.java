package dev.baton.sdk.runtime;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Measures an executor's queueing delay, with one empty job at a time. */
final class RunQueueProbe {
  private final Executor executor;
  private final LongSupplier nanoClock;
  private boolean isPending;
  private long submittedAtNanos;
  private long lastDelayNanos;

  RunQueueProbe(Executor executor, LongSupplier nanoClock) {
    this.executor = executor;
    this.nanoClock = nanoClock;
  }

  /** Returns the last job's delay, or the pending job's age if that is longer. */
  synchronized long measureDelayNanos() {
    if (!isPending) {
      isPending = true;
      submittedAtNanos = nanoClock.getAsLong();
      executor.execute(this::recordDelay);
    }
    return Math.max(lastDelayNanos, nanoClock.getAsLong() - submittedAtNanos);
  }

  private synchronized void recordDelay() {
    lastDelayNanos = nanoClock.getAsLong() - submittedAtNanos;
    isPending = false;
  }
}
