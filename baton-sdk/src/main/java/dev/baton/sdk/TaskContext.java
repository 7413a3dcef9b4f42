package dev.baton.sdk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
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
   * Saves the intent to run {@code code}, runs it, and saves its result. After a cancellation it
   * starts only inside {@link #runUninterruptibly} or a compensation function. It runs again if its
   * worker is lost, and after an exception, which suspends the task, at an operator's retry. A task
   * that is stopped meanwhile lists the step as an unresolved effect instead. The code must not use
   * this context, except for {@link #getOwnerEpoch}. For an idempotency key, retries, a status
   * query or a compensation, pass a {@link LocalStep}.
   */
  @CanIgnoreReturnValue
  <T> T runLocalStep(String stepName, Class<T> resultType, Callable<T> code);

  /**
   * Runs {@code step}, and waits until its outcome is known. An {@link Error}, a {@link
   * NullPointerException}, a {@link ClassCastException} or an {@link IndexOutOfBoundsException} is
   * a defect, and suspends the task.
   *
   * @throws LocalStepFailedException if the code threw a non-retryable exception, and no earlier
   *     attempt has had an effect
   */
  @CanIgnoreReturnValue
  <T> T runLocalStep(String stepName, LocalStep<T> step);

  /**
   * Saves the result of {@code code}, which must have no side effects. It waits for no commit, runs
   * after a cancellation too, and may run again. If it throws, the task is suspended.
   */
  <T> T computeValue(String stepName, Class<T> resultType, Callable<T> code);

  /**
   * Returns a fencing token for the writes of a local step. It increases whenever the task moves to
   * another worker.
   *
   * @throws IllegalStateException outside a local step's attempt. Elsewhere, also in {@link
   *     #computeValue} and in a status query, the epoch may not be committed yet
   */
  long getOwnerEpoch();

  /**
   * Runs a child task exactly once, and returns its result. If this task fails or is cancelled, the
   * child compensates first, whether it is running or has completed.
   *
   * @throws ChildTaskFailedException if the child has failed or a client has cancelled it
   */
  @CanIgnoreReturnValue
  default <T> T runChildTask(String stepName, ChildTask<T> child) {
    return startChildTask(stepName, child).get();
  }

  /**
   * Schedules a child task. It starts when this task next blocks, runs a local step or finishes.
   */
  <T> ChildFuture<T> startChildTask(String stepName, ChildTask<T> child);

  /** Returns null unless this is a child task. */
  @Nullable String getParentTaskId();

  /**
   * Sends a signal to any task exactly once, and waits until it is saved. The signals of one task
   * to another arrive in the order of their steps.
   *
   * @throws SignalRefusedException if that task does not exist, has finished or has reached a limit
   */
  default void signalTask(
      String stepName, String taskId, String signalName, @Nullable Object value) {
    startSignalSend(stepName, taskId, signalName, value).get();
  }

  StepFuture<?> startSignalSend(
      String stepName, String taskId, String signalName, @Nullable Object value);

  /** Returns a group of steps that can be compensated alone. Opening it is not a step. */
  Scope openScope(String scopeName);

  /**
   * Replaces the compensation of an earlier step. It keeps that step's position in the order, and
   * runs only if that step has succeeded.
   *
   * @throws IllegalArgumentException if no step of this name was given a compensation
   */
  void replaceCompensation(String stepName, StepRequest compensation);

  /**
   * Drops the compensation of an earlier step. If the reason is another effect's success, use
   * {@link EffectRequest#withSupersededStep}.
   *
   * @throws IllegalArgumentException if no step of this name was given a compensation
   */
  void dropCompensation(String stepName);

  /**
   * Runs {@code code}, whose steps neither a cancellation nor the task's timeout interrupts. A
   * detached effect among them is also sent after the task has failed or was cancelled.
   *
   * <pre>{@code
   * } catch (TaskCancelledException e) {
   *   context.runUninterruptibly(() -> context.startEffect("email-cancelled", email).detach());
   *   throw e;
   * }
   * }</pre>
   */
  default void runUninterruptibly(Runnable code) {
    callUninterruptibly(
        () -> {
          code.run();
          return true;
        });
  }

  /** As {@link #runUninterruptibly}, for code with a result. */
  @CanIgnoreReturnValue
  <T> T callUninterruptibly(Supplier<T> code);

  /**
   * Adds a label by which the task can be searched, or replaces its value. It is saved with the
   * next step, wait or result. It is not a step, so a deployment may add or remove the call. Labels
   * are visible without access to payloads.
   *
   * @throws IllegalArgumentException if the task would have more than 32 labels, {@code key} or
   *     {@code value} exceeds 255 bytes, or {@code key} is empty or contains {@code =}
   */
  void putLabel(String key, String value);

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

  /**
   * Receives the next update of this name, whose client waits for its answer. An update whose value
   * does not map to {@code valueType} is rejected, and the wait continues. The steps are named as
   * in {@link #awaitSignal}.
   */
  default <T> Update<T> awaitUpdate(String updateName, Class<T> valueType) {
    return awaitUpdate(updateName, valueType, null);
  }

  /**
   * As {@link #awaitUpdate(String, Class)}.
   *
   * @throws StepTimeoutException if none arrives within {@code timeout}
   */
  <T> Update<T> awaitUpdate(String updateName, Class<T> valueType, @Nullable Duration timeout);

  /**
   * Starts a wait for an update. After it has lost {@link #awaitAny} or timed out, updates of its
   * name are rejected from when the task waits only for sleeps, signals or other updates, until the
   * code waits for that name again.
   */
  <T> StepFuture<Update<T>> startUpdateWait(
      String stepName, String updateName, Class<T> valueType, @Nullable Duration timeout);

  /** Waits until all steps have completed, then throws the failure of the first that has one. */
  void awaitAll(List<? extends StepFuture<?>> futures);

  default void awaitAll(StepFuture<?>... futures) {
    awaitAll(List.of(futures));
  }

  /**
   * Returns the step that completes first, with any outcome, and records that choice. The other
   * steps continue, and can be awaited later.
   *
   * <p>A signal wait that has lost, and is not read, keeps no signal. It is withdrawn when the code
   * starts another wait for the same signal, which then receives it, or when the task finishes. If
   * the code awaits a withdrawn wait, that waits for the next signal, with its whole timeout.
   */
  <F extends StepFuture<?>> F awaitAny(List<F> futures);

  default StepFuture<?> awaitAny(StepFuture<?>... futures) {
    return awaitAny(List.of(futures));
  }

  /**
   * Completes this run, and runs the task's code again with {@code input} and an empty history, so
   * that a loop never reaches the limit of steps. It does not return. The task keeps its ID,
   * labels, timeout, and the signals and updates that the code has not read. The run first waits
   * for its open calls and children, which are then never compensated.
   *
   * @throws IllegalStateException in a child task or a compensation function
   */
  @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns, and so fits any result.
  <T> T continueAsNewRun(@Nullable Object input);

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
