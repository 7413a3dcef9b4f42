package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.plan.Plan;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable request to run another task as a step. A child is like a {@link Scope} on any shard
 * and worker: when its parent fails or is cancelled, it runs its own compensations, also if it has
 * completed.
 */
public final class ChildTask<T> implements StepRequest {
  private final TaskSpecification specification;
  private final Class<T> resultType;
  private final @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation;

  private ChildTask(
      TaskSpecification specification,
      Class<T> resultType,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation) {
    this.specification = specification;
    this.resultType = resultType;
    this.compensation = compensation;
  }

  /**
   * {@code resultType} is a class that Jackson maps, or {@link Void} to ignore the result.
   *
   * @throws IllegalArgumentException if {@code input} exceeds the payload limit, or is an invalid
   *     plan
   */
  public static <T> ChildTask<T> of(String type, @Nullable Object input, Class<T> resultType) {
    StepRules.checkName(type);
    TaskSpecification.Builder specification =
        TaskSpecification.newBuilder().setType(type).setInput(Payloads.encodeInput(type, input));
    Plan.annotateSpecification(specification, PlanParser::parsePlan);
    return of(specification.build(), resultType);
  }

  public static <T> ChildTask<T> of(TaskSpecification specification, Class<T> resultType) {
    return new ChildTask<>(specification, resultType, null);
  }

  /** Sets the child's labels, timeout and type version. It always has its parent's trace. */
  public ChildTask<T> withOptions(StartOptions options) {
    Duration timeout = options.timeout();
    checkArgument(
        timeout == null || timeout.toMillis() > 0, "timeout=%s must be at least 1 ms", timeout);
    return new ChildTask<>(
        specification.toBuilder()
            .clearLabels()
            .putAllLabels(options.labels())
            .setTypeVersion(options.typeVersion())
            .setTimeoutMillis(timeout == null ? 0 : timeout.toMillis())
            .build(),
        resultType,
        compensation);
  }

  /**
   * Declares the step that reverses the completed child, in place of the child's own compensations.
   * {@code compensation} is called with the child's result, and returns null to reverse nothing.
   */
  public ChildTask<T> withCompensation(
      Function<? super T, ? extends @Nullable StepRequest> compensation) {
    return new ChildTask<>(specification, resultType, compensation);
  }

  public TaskSpecification getSpecification() {
    return specification;
  }

  public Class<T> getResultType() {
    return resultType;
  }

  /** Returns null if the child's own compensations reverse it. */
  public @Nullable Function<? super T, ? extends @Nullable StepRequest> getCompensation() {
    return compensation;
  }
}
