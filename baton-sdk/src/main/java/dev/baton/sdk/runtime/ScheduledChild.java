package dev.baton.sdk.runtime;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static java.util.Objects.requireNonNull;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.sdk.ChildCompensation;
import dev.baton.sdk.ChildFuture;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.ChildTaskFailedException;
import dev.baton.sdk.SignalRefusedException;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.TaskFailedException;
import org.jspecify.annotations.Nullable;

/** The future of a child task. */
record ScheduledChild<T>(ScheduledStep<T> future) implements ChildFuture<T> {
  /** Returns the step that starts {@code request}, with the ID that this execution derives. */
  static StepDefinition.Builder defineStep(
      StepScheduler scheduler, String stepName, ChildTask<?> request) {
    Payloads.checkType(request.getResultType());
    return StepDefinitions.createStep(stepName, StepKind.STEP_KIND_CHILD, null)
        .setTargetTaskId(TaskMessageRules.deriveChildId(scheduler.buildIdentity(), stepName))
        .setChild(request.getSpecification());
  }

  /** Returns the exception for a step that has reached another task, which has declined it. */
  static TaskFailedException createFailure(Step step) {
    StepResult result = step.getResult();
    String childTaskId = step.getChildTaskId();
    if (childTaskId == null) {
      return new SignalRefusedException(step.getName(), result.getRefusal());
    }
    return new ChildTaskFailedException(
        step.getName(),
        childTaskId,
        result.getChild().getState() == TASK_STATE_CANCELLED ? "cancelled" : "failed",
        result.hasChild() ? result.getChild().getReason() : result.getRefusal());
  }

  /** Returns null if the completed child has no compensations. */
  @Nullable StepRequest buildOwnCompensation() {
    return future.step().getResult().getChild().getCompensable()
        ? new ChildCompensation(getTaskId())
        : null;
  }

  @Override
  public String getTaskId() {
    return requireNonNull(future.step().getChildTaskId());
  }

  @Override
  public String getStepName() {
    return future.getStepName();
  }

  @Override
  public T get() {
    return future.get();
  }

  /** A child has a compensation, so its parent always awaits it before it compensates. */
  @Override
  public void detach() {}
}
