package dev.baton.sdk.runtime;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.json.StringCache;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import dev.baton.sdk.runtime.CompensationStack.Compensation;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a task's code on the execution's thread, and reports how it ended. */
final class TaskRunner {
  /** Bounds the size of a {@code compensation_failed} event. */
  private static final int MAX_REPORTED_NAME_COUNT = 1_000;

  private final Execution execution;
  private final RecordedHistory history;
  private final ReplayFailures replayFailures;
  private final StepScheduler scheduler;
  private final LocalStepRunner localSteps;
  private final SignalWaits signalWaits;
  private final CompensationStack compensations;

  /** Null until a compensation is due, which most tasks never have. */
  private @Nullable CompensationRunner compensationRunner;

  TaskRunner(Execution execution, RecordedHistory history, ReplayFailures replayFailures) {
    this.replayFailures = replayFailures;
    this.execution = execution;
    this.history = history;
    scheduler = new StepScheduler(execution, history, replayFailures);
    localSteps = new LocalStepRunner(scheduler);
    signalWaits = new SignalWaits(scheduler, history);
    compensations = new CompensationStack();
    if (history.getCompensationReason() == null) {
      scheduler.setWaitListener(this::prepareWait);
    }
  }

  private void prepareWait() {
    compensations.dropCompletedEffects();
    UpdateWaits updateWaits = signalWaits.findUpdateWaits();
    if (updateWaits != null) {
      updateWaits.closeAbandonedNames();
    }
  }

  /** Maps the input, and returns the stage that runs the task's code. */
  ExecutionStage prepareCode(TaskRegistry registry, InstantSource clock, StringCache inputStrings) {
    try {
      Payloads.setThreadReader(history.createValueReader(execution::getSetOrder));
      return bindInput(
          registry.getRegistration(history.takeTaskType()),
          new ReplayingContext(
              scheduler,
              history,
              localSteps,
              signalWaits,
              compensations,
              this::getCompensationRunner,
              clock),
          inputStrings);
    } catch (Throwable e) {
      return () -> reportEnding(null, e);
    }
  }

  private <I> ExecutionStage bindInput(
      TaskRegistry.Registration<I> registration, TaskContext context, StringCache inputStrings) {
    ByteString json = history.takeInput();
    context.reportRetainedBytes(Payloads.estimateDecodedBytes(json, registration.inputType()));
    // The stage gives up the input, so that only the task's code retains it.
    var input =
        new AtomicReference<>(
            Payloads.decodeValue(json, registration.inputType(), inputStrings::wrapParser));
    return () -> {
      try {
        Object result = registration.definition().run(context, input.getAndSet(null));
        return () -> reportEnding(result, null);
      } catch (Throwable e) {
        return () -> reportEnding(null, e);
      }
    };
  }

  /** The last stage, after the code has returned {@code result} or thrown {@code failure}. */
  private @Nullable ExecutionStage reportEnding(
      @Nullable Object result, @Nullable Throwable failure) {
    try {
      StateChanged ending = decideEnding(result, failure);
      if (ending != null) {
        scheduler.requireReplayComplete("finished");
        if (ending.getContinuesAsNewRun()) {
          prepareNewRun();
        }
        signalWaits.withdrawLostWaits();
        execution.finish(ending);
      }
    } catch (Throwable e) {
      if (history.getNextStepName() == null) {
        Suspensions.suspendResumably(execution, "Task code threw", e);
      } else {
        replayFailures.suspendTask("Task code threw", e);
      }
    }
    return null;
  }

  /** Only a saved wait can be withdrawn, which returns its signal to the queue. */
  private void prepareNewRun() {
    scheduler.setWaitListener(() -> {});
    scheduler.awaitAll(execution.listStepsInProgress());
    execution.awaitCommit();
    signalWaits.markUnreadWaitsLost();
  }

  /** Returns null if another execution continues the task. */
  private @Nullable StateChanged decideEnding(@Nullable Object result, @Nullable Throwable failure)
      throws Throwable {
    if (failure instanceof TaskFailedException e) {
      return compensateTask(TaskState.TASK_STATE_FAILED, RedactedException.redactMessage(e));
    }
    if (failure instanceof TaskCancelledException e) {
      String suspension = history.getSuspensionReason();
      return compensateTask(
          TaskState.TASK_STATE_CANCELLED,
          RedactedException.redactMessage(e)
              + (suspension == null ? "" : ". Cause of its last suspension: " + suspension));
    }
    // After a defect, too, a complete replay has registered every compensation.
    if (failure != null
        && !(failure instanceof NewRunError)
        && (history.getCompensationReason() == null || history.getNextStepName() != null)) {
      throw failure;
    }
    String recordedReason = history.getCompensationReason();
    if (recordedReason != null) {
      // The journaled decision to compensate stands, however the code ends now.
      return compensateTask(history.getStateAfterCompensations(), recordedReason);
    }
    StateChanged completion =
        StateChanged.newBuilder()
            .setState(TaskState.TASK_STATE_COMPLETED)
            .setContinuesAsNewRun(failure != null)
            .setResult(
                failure instanceof NewRunError newRun
                    ? newRun.getInput()
                    : Payloads.encodeValue(result))
            .setHasNoCompensations(
                history.getParentTaskId() != null
                    && compensations.isEmpty()
                    && !compensations.needsReplay())
            .build();
    if (compensationRunner == null && !history.hasCompensationAttempts()) {
      return completion;
    }
    scheduler.requireReplayComplete("finished");
    return finishCompensations(List.of(), completion, "the task's code compensated a scope");
  }

  private CompensationRunner getCompensationRunner() {
    if (compensationRunner == null) {
      compensationRunner = new CompensationRunner(scheduler, localSteps, history);
    }
    return compensationRunner;
  }

  private @Nullable StateChanged compensateTask(TaskState finalState, String reason) {
    scheduler.checkCaller();
    scheduler.requireReplayComplete("failed");
    if (compensations.needsReplay()) {
      // The history then holds every result that the code has seen, so the replay does not wait.
      execution.awaitCommit();
      execution.getSession().reloadExecution(execution);
      return null;
    }
    scheduler.setWaitListener(() -> {});
    List<Step> openEffects = execution.listStepsWithRequiredOutcome();
    if (history.getCompensationReason() == null
        && !(openEffects.isEmpty() && compensations.isEmpty())) {
      execution.reportCompensating(reason);
    }
    scheduler.awaitAll(openEffects);
    execution.setMaxStepCount(Limits.MAX_COMPENSATING_STEP_COUNT);
    return finishCompensations(
        compensations.listCompensations(), StateChanges.createChange(finalState, reason), reason);
  }

  /** Returns {@code ending}, unless a compensation has failed. */
  private StateChanged finishCompensations(
      List<Compensation> remainingCompensations, StateChanged ending, String cause) {
    Map<String, String> failures =
        getCompensationRunner().finishCompensations(remainingCompensations);
    if (failures.isEmpty()) {
      return ending;
    }
    String reason =
        "%s. Cause of the compensation: %s".formatted(String.join("; ", failures.values()), cause);
    return StateChanges.createChange(TaskState.TASK_STATE_COMPENSATION_FAILED, reason).toBuilder()
        .addAllUncompensatedStepNames(Iterables.limit(failures.keySet(), MAX_REPORTED_NAME_COUNT))
        .build();
  }
}
