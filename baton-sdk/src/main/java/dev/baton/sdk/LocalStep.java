package dev.baton.sdk;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Immutable code that a worker runs as one step, such as a database write or a call through a
 * provider's client library.
 *
 * <p>The code runs at least once, and after a takeover possibly on two workers at once. Make it
 * idempotent with {@link LocalAttempt#idempotencyKey}. It must not use the {@link TaskContext}.
 *
 * <pre>{@code
 * long orderId = context.runLocalStep("save-order",
 *     LocalStep.of(Long.class, attempt -> orders.insert(attempt.idempotencyKey(), trip))
 *         .withCompensation(id -> LocalStep.ofAction(attempt -> orders.cancel(id))));
 * }</pre>
 */
public final class LocalStep<T> implements StepRequest {
  /** Code with a result, which Jackson maps. */
  @FunctionalInterface
  public interface Code<T> {
    @Nullable T run(LocalAttempt attempt) throws Exception;
  }

  /** Code without a result. */
  @FunctionalInterface
  public interface Action {
    void run(LocalAttempt attempt) throws Exception;
  }

  private final Class<T> resultType;
  private final Code<T> code;
  private final RetryPolicy retryPolicy;
  private final @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation;

  private LocalStep(
      Class<T> resultType,
      Code<T> code,
      RetryPolicy retryPolicy,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation) {
    this.resultType = requireNonNull(resultType, "resultType");
    this.code = requireNonNull(code, "code");
    this.retryPolicy = requireNonNull(retryPolicy, "retryPolicy");
    this.compensation = compensation;
  }

  /** Returns a step with {@link RetryPolicy#DEFAULT} and no compensation. */
  public static <T> LocalStep<T> of(Class<T> resultType, Code<T> code) {
    return new LocalStep<>(resultType, code, RetryPolicy.DEFAULT, null);
  }

  /** As {@link #of}, for code without a result. */
  public static LocalStep<Void> ofAction(Action action) {
    return of(
        Void.class,
        attempt -> {
          action.run(attempt);
          return null;
        });
  }

  public LocalStep<T> withRetryPolicy(RetryPolicy retryPolicy) {
    return new LocalStep<>(resultType, code, retryPolicy, compensation);
  }

  /** As {@link EffectRequest#withCompensation}. A step that has failed is not compensated. */
  public LocalStep<T> withCompensation(
      Function<? super T, ? extends @Nullable StepRequest> compensation) {
    return new LocalStep<>(resultType, code, retryPolicy, compensation);
  }

  public Class<T> getResultType() {
    return resultType;
  }

  public Code<T> getCode() {
    return code;
  }

  public RetryPolicy getRetryPolicy() {
    return retryPolicy;
  }

  public @Nullable Function<? super T, ? extends @Nullable StepRequest> getCompensation() {
    return compensation;
  }
}
