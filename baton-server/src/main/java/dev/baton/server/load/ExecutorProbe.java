package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Executor;

/** Measures the queueing delay of one thread with an empty task, of which at most one is queued. */
final class ExecutorProbe {
  private final Executor executor;
  private long submittedAtNanos;
  private volatile long lastDelayNanos;
  private volatile boolean isQueued;

  ExecutorProbe(Executor executor) {
    this.executor = executor;
  }

  /** Returns the last task's delay, or the queued task's age if that is greater. */
  long sampleDelayMillis(long nowNanos) {
    if (isQueued) {
      return NANOSECONDS.toMillis(Math.max(lastDelayNanos, nowNanos - submittedAtNanos));
    }
    long delayNanos = lastDelayNanos;
    submittedAtNanos = nowNanos;
    isQueued = true;
    executor.execute(
        () -> {
          lastDelayNanos = System.nanoTime() - nowNanos;
          isQueued = false;
        });
    return NANOSECONDS.toMillis(delayNanos);
  }
}
