package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Matches the steps that code requests against the history, and schedules new ones.
 *
 * <p>Invariant: nothing but a suspension is sent while a recorded step remains unmatched.
 */
final class StepScheduler {

  static final String VERSION_STEP_PREFIX = "baton:version:";

  private final Execution execution;
  private final RecordedHistory history;
  private final Duration deploymentTimeout;
  private final StepNameSet usedStepNames = new StepNameSet();
  private @Nullable String runningLocalStepName;
  private Runnable waitListener = () -> {};
  private boolean isLimitedToRecordedSteps;

  StepScheduler(Execution execution, RecordedHistory history, Duration deploymentTimeout) {
    this.execution = execution;
    this.history = history;
    this.deploymentTimeout = deploymentTimeout;
    isLimitedToRecordedSteps = history.getCompensationReason() != null;
  }

  Execution getExecution() {
    return execution;
  }

  /** {@code listener} runs before each wait for an open step, and so never during a replay. */
  void setWaitListener(Runnable listener) {
    waitListener = listener;
  }

  @CanIgnoreReturnValue
  Step scheduleStep(StepDefinition definition) {
    Step recordedStep = matchRecordedStep(definition);
    return recordedStep != null ? recordedStep : execution.addStep(definition);
  }

  /** Returns false if the task already has a step of this name. */
  @CanIgnoreReturnValue
  boolean reserveStepName(String stepName) {
    return usedStepNames.addName(stepName);
  }

  /** Returns true while the code of a compensating task is replayed. */
  boolean isLimitedToRecordedSteps() {
    return isLimitedToRecordedSteps;
  }

  /** Called when the task's code has ended. Building a compensation may schedule new steps. */
  void startCompensations() {
    isLimitedToRecordedSteps = false;
    waitListener = () -> {};
  }

  /** Returns the recorded value of a step that the SDK generates, or records the supplied one. */
  <T> T recordValue(String stepName, Class<T> type, Supplier<?> supplier) {
    StepDefinition definition =
        StepDefinitions.createStep(stepName, StepKind.STEP_KIND_LOCAL, null).build();
    Step step = matchRecordedStep(definition);
    // Decoded on the first run too, so that the code sees the same value as on replay.
    return new ScheduledStep<>(this, step != null ? step : addLocalStep(definition, supplier), type)
        .get();
  }

  /** Adds a new local step that has succeeded. */
  Step addLocalStep(StepDefinition definition, Supplier<?> value) {
    try {
      return execution.addStep(
          definition.toBuilder().setLocalValue(Payloads.encodeValue(value.get())).build());
    } catch (Throwable e) {
      throw suspendAfterLocalFailure(definition.getName(), e);
    }
  }

  /** Calls {@code code}, which suspends the task if it uses the context. */
  @Nullable Object callLocalCode(String stepName, Callable<?> code) throws Exception {
    runningLocalStepName = stepName;
    try {
      return code.call();
    } finally {
      runningLocalStepName = null;
    }
  }

  /** For a failure that is not journaled: code that caught it would diverge on replay. */
  ExecutionEndedError suspendAfterLocalFailure(String stepName, Throwable failure) {
    Suspensions.suspendTask(execution, "Local step \"" + stepName + "\" threw", failure);
    return new ExecutionEndedError();
  }

  void awaitAll(List<Step> steps) {
    Queue<Step> openSteps = new ArrayDeque<>(steps);
    awaitCondition(
        () -> {
          while (!openSteps.isEmpty() && openSteps.element().isCompleted()) {
            openSteps.remove();
          }
          return openSteps.isEmpty();
        });
  }

  @CanIgnoreReturnValue
  StepResult awaitResult(Step step) {
    awaitCondition(step::isCompleted);
    return step.getResult();
  }

  void awaitCondition(BooleanSupplier condition) {
    checkCaller();
    if (!condition.getAsBoolean()) {
      requireReplayComplete("waited for an earlier step");
      waitListener.run();
      execution.awaitSteps(condition);
    }
  }

  /** Suspends the task if a recorded step remains; {@code action} is what the code did instead. */
  void requireReplayComplete(String action) {
    String skippedName = history.getNextStepName();
    if (skippedName != null) {
      throw suspendAfterMismatch(
          "the code %s instead of requesting recorded step \"%s\"".formatted(action, skippedName));
    }
  }

  /**
   * Called when newer code has run the task. In a rolling deployment this worker is about to be
   * replaced, which resumes the task without an operator.
   */
  void awaitNewerWorker() {
    execution.awaitEnd(deploymentTimeout);
  }

  ExecutionEndedError suspendAfterMismatch(String difference) {
    String skippedName = history.getNextStepName();
    if (skippedName != null && skippedName.startsWith(VERSION_STEP_PREFIX)) {
      awaitNewerWorker();
    }
    Suspensions.suspendTask(execution, "Replay mismatch: " + difference, null);
    return new ExecutionEndedError();
  }

  void checkCaller() {
    execution.checkCaller();
    if (runningLocalStepName != null) {
      throw suspendAfterLocalFailure(
          runningLocalStepName,
          new IllegalStateException(
              "Local step \"%s\" must not use the TaskContext".formatted(runningLocalStepName)));
    }
  }

  /** Returns null if the step is new. */
  private @Nullable Step matchRecordedStep(StepDefinition definition) {
    requireUnusedName(definition.getName());
    return takeRecordedStep(definition);
  }

  /** Reserves a name that the task's code has chosen. */
  void requireUnusedName(String stepName) {
    checkCaller();
    checkArgument(
        reserveStepName(stepName), "Step name \"%s\" is used twice in this task", stepName);
  }

  /** Returns null if the step, whose name is reserved, is new. */
  @Nullable Step takeRecordedStep(StepDefinition definition) {
    String name = definition.getName();
    RecordedHistory.RecordedStep recorded = history.takeStep(name);
    if (recorded == null && history.getNextStepName() == null) {
      if (isLimitedToRecordedSteps) {
        throw new CompensationStartedError();
      }
      return null;
    }
    if (recorded == null) {
      throw suspendAfterMismatch(
          "the code requested step \"%s\" instead of recorded step \"%s\""
              .formatted(name, history.getNextStepName()));
    }
    String difference = StepComparison.findDifference(recorded.definition(), definition);
    if (difference != null) {
      throw suspendAfterMismatch(
          "step \"%s\" was recorded with a different %s".formatted(name, difference));
    }
    return recorded.step();
  }
}
