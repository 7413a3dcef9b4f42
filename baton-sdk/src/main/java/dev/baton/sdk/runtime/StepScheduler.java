package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Messages;
import dev.baton.protocol.RunIdentity;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.legacy.ReplayedSetOrder;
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
  private boolean isRunningAttempt;
  private Runnable waitListener = () -> {};
  private boolean isLimitedToRecordedSteps;
  private @Nullable String compensatedStepName;

  StepScheduler(Execution execution, RecordedHistory history, ReplayFailures failures) {
    this.execution = execution;
    this.history = history;
    this.failures = failures;
    isLimitedToRecordedSteps = history.getCompensationReason() != null;
  }

  Execution getExecution() {
    return execution;
  }

  long getStartedAtMillis() {
    return history.getStartedAtMillis();
  }

  RunIdentity buildIdentity() {
    return history.buildIdentity(getExecution().getId());
  }

  boolean isLimitedToRecordedSteps() {
    return isLimitedToRecordedSteps;
  }

  /** Only an attempt has a permit, whose commit shows that the execution's epoch is committed. */
  boolean isRunningAttempt() {
    return isRunningAttempt;
  }

  /** As {@link #callLocalCode}, for an attempt that has its permit. */
  @Nullable Object callAttempt(String stepName, LocalAttempt attempt, Callable<?> code)
      throws Exception {
    var tracer =
        new LocalStepTracer(
            execution.getTracer(), execution.getId().getTaskId(), history.getTraceParent());
    isRunningAttempt = true;
    try {
      return tracer.traceAttempt(stepName, attempt, () -> callLocalCode(stepName, code));
    } finally {
      isRunningAttempt = false;
    }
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
    return !history.hasStep(stepName) && usedStepNames.addName(stepName);
  }

  /** Calls a compensation function. Unless {@code isRequestNeeded}, it can only replay steps. */
  @Nullable StepRequest buildCompensation(
      CompensationStack.Compensation compensation, boolean isRequestNeeded) {
    boolean wasLimited = isLimitedToRecordedSteps;
    compensatedStepName = compensation.getEffect().getName();
    isLimitedToRecordedSteps = !isRequestNeeded;
    execution.restartCodeTimeout();
    try {
      return compensation.buildRequest();
    } finally {
      compensatedStepName = null;
      isLimitedToRecordedSteps = wasLimited;
    }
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
  }

  /**
   * Returns the recorded value of a local step, or records the one that {@code supplier} computes
   * without side effects.
   */
  <T> T recordValue(String stepName, Class<T> type, Callable<?> supplier) {
    StepDefinition definition = StepDefinitions.createLocalStep(stepName).build();
    Step step = matchRecordedStep(definition);
    if (step == null) {
      ByteString value;
      try {
        value = Payloads.encodeLocalValue(supplier.call(), type);
      } catch (Throwable e) {
        Suspensions.suspendResumably(execution, describeLocalFailure(stepName), e);
        throw new ExecutionEndedError();
      }
      step = execution.addStep(definition.toBuilder().setLocalValue(value).build());
    }
    return new ScheduledStep<>(this, step, type).get();
  }

  /** Calls {@code code}, which suspends the task if it uses the context. */
  @Nullable Object callLocalCode(String stepName, Callable<?> code) throws Exception {
    runningLocalStepName = stepName;
    try {
      return execution.callInterruptibly(code);
    } finally {
      runningLocalStepName = null;
    }
  }

  /** For a failure that is not journaled: code that caught it would diverge on replay. */
  ExecutionEndedError suspendAfterLocalFailure(String stepName, Throwable failure) {
    Suspensions.suspendTask(execution, describeLocalFailure(stepName), failure);
    return new ExecutionEndedError();
  }

  private static String describeLocalFailure(String stepName) {
    return "Local step \"" + stepName + "\" threw";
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
    if (condition.getAsBoolean()) {
      return;
    }
    requireNoRecordedStep("waited for an earlier step");
    waitListener.run();
    execution.awaitSteps(condition);
  }

  /** Called before {@code action}, which a replay never takes before its last recorded step. */
  void requireNoRecordedStep(String action) {
    if (history.getNextStepName() != null) {
      throw suspendAfterMismatch(describeSkippedStep(action));
    }
  }

  /** Ends a sample, which must run no local code. */
  void requireOwnership() {
    if (Messages.isSample(execution.getId())) {
      execution.discard();
      throw new ExecutionEndedError();
    }
  }

  /** Called when the code has ended by {@code action}. Newer code may have appended steps. */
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
      // An exception would be retried as the step's failure.
      throw suspendAfterLocalFailure(
          runningLocalStepName,
          new IllegalStateException(
              "Local step \"%s\" must not use the TaskContext".formatted(runningLocalStepName)));
    }
  }

  private String describeSkippedStep(String action) {
    return "the code %s instead of requesting recorded step \"%s\""
        .formatted(action, history.getNextStepName());
  }

  /** Marks the step's name as used. Returns null if the step is new. */
  @Nullable Step matchRecordedStep(StepDefinition definition) {
    checkCaller();
    String name = definition.getName();
    if (isLimitedToRecordedSteps
        && !history.hasStep(name)
        && (history.getNextStepName() == null || compensatedStepName != null)) {
      // The name stays unused, because a later compensation function may request it.
      throw new UnrecordedStepError();
    }
    checkArgument(usedStepNames.addName(name), "Step name \"%s\" is used twice in this task", name);
    RecordedHistory.RecordedStep recorded = history.takeStep(name);
    if (recorded == null && history.getNextStepName() == null) {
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
