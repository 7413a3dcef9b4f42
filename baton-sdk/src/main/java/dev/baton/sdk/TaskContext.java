package dev.baton.sdk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * The durable operations of one task. Only the task's own thread may call them.
 *
 * <p>Step names are unique within a task. Values are mapped to and from JSON by Jackson. Waiting
 * for a step throws {@link TaskCancelledException} if a cancellation or the task's timeout
 * interrupted it; an effect that may have been sent is never interrupted.
 */
public interface TaskContext {
  /** What {@link #getVersion} returns to a task that ran past the call before it was added. */
  int INITIAL_VERSION = 0;

  String getTaskId();

  /** Returns true while recorded steps remain to be replayed. Use it only to suppress logging. */
  boolean isReplaying();

  /**
   * Calls a provider, with effect at most once, and returns the reply.
   *
   * @throws EffectDeclinedException if the provider declined
   * @throws StepTimeoutException if the request's timeout passed and it certainly had no effect
   */
  @CanIgnoreReturnValue
  default <T> T runEffect(String stepName, EffectRequest<T> request) {
    return startEffect(stepName, request).get();
  }

  /** Schedules an effect. It is sent when the task next blocks, runs a local step or finishes. */
  <T> StepFuture<T> startEffect(String stepName, EffectRequest<T> request);

  /**
   * Makes a provider call that has no side effects. It is retried after any failure but a decline.
   */
  default <T> T runQuery(String stepName, EffectRequest<T> request) {
    return startQuery(stepName, request).get();
  }

  <T> StepFuture<T> startQuery(String stepName, EffectRequest<T> request);

  /**
   * Runs {@code code} once all earlier results are committed, and saves its result. The code may
   * run again if the result was not saved. It must not use this context. If it throws, the task is
   * suspended, so return a value for a failure that the task handles.
   */
  @CanIgnoreReturnValue
  <T> T runLocalStep(String stepName, Class<T> resultType, Callable<T> code);

  default void sleep(String stepName, Duration duration) {
    startSleep(stepName, duration).get();
  }

  StepFuture<?> startSleep(String stepName, Duration duration);

  /** Consumes the next signal of this name. The steps are named {@code name}, {@code name#2}... */
  @CanIgnoreReturnValue
  default <T> T awaitSignal(String signalName, Class<T> valueType) {
    return awaitSignal(signalName, valueType, null);
  }

  /**
   * Consumes the next signal of this name.
   *
   * @throws StepTimeoutException if none arrives within {@code timeout}
   */
  @CanIgnoreReturnValue
  <T> T awaitSignal(String signalName, Class<T> valueType, @Nullable Duration timeout);

  <T> StepFuture<T> startSignalWait(
      String stepName, String signalName, Class<T> valueType, @Nullable Duration timeout);

  /** Waits until all steps have completed, then throws the failure of the first that has one. */
  void awaitAll(List<? extends StepFuture<?>> futures);

  default void awaitAll(StepFuture<?>... futures) {
    awaitAll(List.of(futures));
  }

  /** Returns the step that completes first, with any outcome, and records that choice. */
  <F extends StepFuture<?>> F awaitAny(List<F> futures);

  default StepFuture<?> awaitAny(StepFuture<?>... futures) {
    return awaitAny(List.of(futures));
  }

  /** Reads and records the worker's clock. */
  Instant getCurrentTime();

  UUID generateUuid();

  /**
   * Selects a branch of changed code. Returns {@link #INITIAL_VERSION} to a task that has recorded
   * steps after this point without it, and otherwise the {@code latestVersion} of the code that
   * first reached it for this task.
   */
  int getVersion(String changeId, int latestVersion);

  /**
   * Corrects the worker's estimate of the heap that this task's code retains, which decides when
   * idle tasks are evicted. By default it is the size of the input, doubled if Jackson maps it,
   * plus that of every result read.
   */
  void reportRetainedBytes(long byteCount);
}
