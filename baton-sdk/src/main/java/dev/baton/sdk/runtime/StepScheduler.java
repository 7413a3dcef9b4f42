package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
<<<<<<< HEAD
import com.google.protobuf.ByteString;
||||||| 866e7f8
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
<<<<<<< HEAD
import dev.baton.sdk.EffectRequest;
||||||| 866e7f8
import dev.baton.sdk.EffectRequest;
import java.time.Duration;
=======
import java.time.Duration;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Matches the steps that code requests against the history, and schedules new ones.
 *
 * <p>Invariant: nothing but a suspension is sent while a recorded step remains unmatched.
 */
final class StepScheduler {

  static final String VERSION_STEP_PREFIX = "baton:version:";
  private static final String MISMATCH_PREFIX = "Replay mismatch: ";

  private final Execution execution;
  private final RecordedHistory history;
  private final ReplayFailures failures;
  private final StepNameSet usedStepNames = new StepNameSet();
  private @Nullable String runningLocalStepName;
  private Runnable waitListener = () -> {};
  private boolean isLimitedToRecordedSteps;
<<<<<<< HEAD
  private @Nullable String compensatedStepName;
||||||| 866e7f8
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  StepScheduler(Execution execution, RecordedHistory history, ReplayFailures failures) {
    this.execution = execution;
    this.history = history;
<<<<<<< HEAD
    this.failures = failures;
||||||| 866e7f8
    this.deploymentTimeout = deploymentTimeout;
=======
    this.deploymentTimeout = deploymentTimeout;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD
    return !history.hasStep(stepName) && usedStepNames.addName(stepName);
  }

  /** Calls a compensation function. Unless {@code isRequestNeeded}, it can only replay steps. */
  @Nullable EffectRequest<?> buildCompensation(
      CompensationStack.Compensation compensation, boolean isRequestNeeded) {
    compensatedStepName = compensation.effect().getName();
    isLimitedToRecordedSteps = !isRequestNeeded;
    execution.restartCodeTimeout();
    return compensation.requestSupplier().get();
  }

  /** Returns the effect whose compensation function is running, or null in the task's main code. */
  @Nullable String getCompensatedStepName() {
    return compensatedStepName;
  }

  /** Returns whether a function is replayed whose request was sent before this version step. */
  boolean isCompensationOlderThan(String versionStepName) {
    return compensatedStepName != null
        && isLimitedToRecordedSteps
        && !history
            .getCompensations()
            .isVersionBeforeLatestAttempt(versionStepName, compensatedStepName);
||||||| 866e7f8
  /** A recorded compensation is not compared, so that a fix of a declined request can deploy. */
  Step scheduleCompensation(String stepName, Supplier<EffectRequest<?>> requestSupplier) {
    RecordedHistory.RecordedStep recorded = history.takeStep(stepName);
    if (recorded != null) {
      return recorded.step();
    }
    return scheduleStep(
        StepDefinitions.createCall(stepName, StepKind.STEP_KIND_EFFECT, requestSupplier.get())
            .setCompensation(true)
            .build());
=======
    return usedStepNames.addName(stepName);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
  /** Returns the recorded value of a local step, or records the one that is supplied. */
  <T> T recordValue(String stepName, Class<T> type, Callable<?> supplier) {
    StepDefinition.Builder definition =
        StepDefinitions.createStep(stepName, StepKind.STEP_KIND_LOCAL, null);
    Step step = matchRecordedStep(definition.build());
    if (step == null) {
      runningLocalStepName = stepName;
      try {
        step =
            execution.addStep(
                definition.setLocalValue(Payloads.encodeLocalValue(supplier.call(), type)).build());
      } catch (Throwable e) {
        // The failure is not journaled, so code that caught it would diverge on replay.
        Suspensions.suspendTask(execution, "Local step \"" + stepName + "\" threw", e);
        throw new ExecutionEndedError();
      } finally {
        runningLocalStepName = null;
      }
    }
    execution.addRetainedBytes(step.getResult().getValue().size());
||||||| 866e7f8
  /** Returns the recorded value of a local step, or records the one that is supplied. */
  <T> T recordValue(String stepName, Class<T> type, Callable<?> supplier) {
    StepDefinition.Builder definition =
        StepDefinitions.createStep(stepName, StepKind.STEP_KIND_LOCAL, null);
    Step step = matchRecordedStep(definition.build());
    if (step == null) {
      runningLocalStepName = stepName;
      try {
        step =
            execution.addStep(
                definition.setLocalValue(Payloads.encodeValue(supplier.call())).build());
      } catch (Throwable e) {
        // The failure is not journaled, so code that caught it would diverge on replay.
        Suspensions.suspendTask(execution, "Local step \"" + stepName + "\" threw " + e, e);
        throw new ExecutionEndedError();
      } finally {
        runningLocalStepName = null;
      }
    }
    execution.addRetainedBytes(step.getResult().getValue().size());
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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

<<<<<<< HEAD
  /** See {@link Execution#releaseThreadUntil}. */
  boolean releaseThreadUntilCompleted(Step step, Runnable continuation) {
    BooleanSupplier condition = step::isCompleted;
    return isWaitRequired(condition) && execution.releaseThreadUntil(condition, continuation);
  }

  /** Called when the code has ended by {@code action}. Newer code may have appended steps. */
||||||| 866e7f8
  /** See {@link Execution#releaseThreadUntil}. */
  boolean releaseThreadUntilCompleted(Step step, Runnable continuation) {
    BooleanSupplier condition = step::isCompleted;
    return isWaitRequired(condition) && execution.releaseThreadUntil(condition, continuation);
  }

  /** Suspends the task if a recorded step remains; {@code action} is what the code did instead. */
=======
  /** Suspends the task if a recorded step remains; {@code action} is what the code did instead. */
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  void requireReplayComplete(String action) {
    if (history.getNextStepName() != null) {
      throw awaitNewerWorker(describeSkippedStep(action));
    }
  }

  ExecutionEndedError awaitNewerWorker(String difference) {
    failures.suspendAfterDeploymentTimeout(MISMATCH_PREFIX + difference, null);
    return new ExecutionEndedError();
  }

  ExecutionEndedError suspendAfterMismatch(String difference) {
    return handleMismatch(difference, ByteString.EMPTY, ByteString.EMPTY);
  }

  /** Suspends the task, unless another order of its sets remains to be replayed. */
  private ExecutionEndedError handleMismatch(
      String difference, ByteString recordedBody, ByteString requestedBody) {
    ReplayedSetOrder order = execution.getSetOrder();
    ReplayedSetOrder nextOrder =
        order.findNextOrder(
            difference, history.getUnmatchedStepCount(), recordedBody, requestedBody);
    if (nextOrder == null) {
      failures.suspendTask(MISMATCH_PREFIX + order.selectDifference(difference), null);
    } else {
      execution.getSession().reloadExecution(execution, nextOrder);
    }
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
<<<<<<< HEAD
    if (history.getNextStepName() != null) {
      throw suspendAfterMismatch(describeSkippedStep("waited for an earlier step"));
    }
    waitListener.run();
    return true;
||||||| 866e7f8
    requireReplayComplete("waited for an earlier step");
    waitListener.run();
    return true;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  private String describeSkippedStep(String action) {
    return "the code %s instead of requesting recorded step \"%s\""
        .formatted(action, history.getNextStepName());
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
<<<<<<< HEAD
    if (isLimitedToRecordedSteps && !history.hasStep(name) && history.getNextStepName() == null) {
      // The name stays unused, because a later compensation function may request it.
      throw new UnrecordedStepError();
    }
    checkArgument(usedStepNames.addName(name), "Step name \"%s\" is used twice in this task", name);
    RecordedHistory.RecordedStep recorded = history.takeStep(name);
    if (recorded == null && history.getNextStepName() == null) {
||||||| 866e7f8
    checkArgument(usedStepNames.addName(name), "Step name \"%s\" is used twice in this task", name);
    if (history.getNextStepName() == null) {
=======
    RecordedHistory.RecordedStep recorded = history.takeStep(name);
    if (recorded == null && history.getNextStepName() == null) {
      if (isLimitedToRecordedSteps) {
        throw new CompensationStartedError();
      }
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      return null;
    }
    if (recorded == null) {
      throw suspendAfterMismatch(
          "the code requested step \"%s\" instead of recorded step \"%s\""
              .formatted(name, history.getNextStepName()));
    }
    String difference = StepComparison.findDifference(recorded.definition(), definition);
    if (difference != null) {
      throw handleMismatch(
          "step \"%s\" was recorded with a different %s".formatted(name, difference),
          recorded.definition().getRequest().getBody(),
          definition.getRequest().getBody());
    }
    execution.restartCodeTimeout();
    return recorded.step();
  }
}
