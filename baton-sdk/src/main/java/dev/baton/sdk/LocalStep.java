package dev.baton.sdk;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Immutable code that a worker runs as one step, such as a database write or a call through a
 * provider's client library.
 *
 * <p>Each attempt is saved before it starts, and the first does not start after a cancellation. An
 * attempt that throws or loses its worker has an unknown outcome: the step is queried, repeated as
 * its {@link RetryPolicy} allows, and listed as an unresolved effect until its outcome is known.
 * Make the code idempotent with {@link LocalAttempt#idempotencyKey}, or allow only one attempt. It
 * must not use the {@link TaskContext}.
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

  /** Looks up the effect of a step's attempts. It must have no side effects. */
  @FunctionalInterface
  public interface StatusQuery<T> {
    /** Returns the step's result if an attempt with {@code idempotencyKey} has had its effect. */
    Optional<T> findResult(String idempotencyKey) throws Exception;
  }

  private final Class<T> resultType;
  private final Code<T> code;
  private final RetryPolicy retryPolicy;
  private final @Nullable StatusQuery<T> statusQuery;
  private final @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation;

  private LocalStep(
      Class<T> resultType,
      Code<T> code,
      RetryPolicy retryPolicy,
      @Nullable StatusQuery<T> statusQuery,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation) {
    this.resultType = requireNonNull(resultType, "resultType");
    this.code = requireNonNull(code, "code");
    this.retryPolicy = requireNonNull(retryPolicy, "retryPolicy");
    this.statusQuery = statusQuery;
    this.compensation = compensation;
  }

  /** Returns a step with {@link RetryPolicy#DEFAULT} and no compensation. */
  public static <T> LocalStep<T> of(Class<T> resultType, Code<T> code) {
    return new LocalStep<>(resultType, code, RetryPolicy.DEFAULT, null, null);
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
    return new LocalStep<>(resultType, code, retryPolicy, statusQuery, compensation);
  }

  /**
   * Runs {@code statusQuery} after each attempt with an unknown outcome, before the next one. A
   * result that it finds completes the step.
   */
  public LocalStep<T> withStatusQuery(StatusQuery<T> statusQuery) {
    return new LocalStep<>(
        resultType, code, retryPolicy, requireNonNull(statusQuery, "statusQuery"), compensation);
  }

  /** As {@link EffectRequest#withCompensation}. A stopping task waits for this step's outcome. */
  public LocalStep<T> withCompensation(
      Function<? super T, ? extends @Nullable StepRequest> compensation) {
    return new LocalStep<>(resultType, code, retryPolicy, statusQuery, compensation);
  }

  public @Nullable StatusQuery<T> getStatusQuery() {
    return statusQuery;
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
