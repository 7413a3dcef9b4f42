package dev.baton.sdk.runtime;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.json.StringCache;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a task's code on the execution's thread, and reports how it ended. */
final class TaskRunner {
  private final Execution execution;
  private final RecordedHistory history;
  private final ReplayFailures replayFailures;
  private final StepScheduler scheduler;
  private final LocalStepRunner localSteps;
  private final CompensationStack compensations;

  TaskRunner(Execution execution, RecordedHistory history, ReplayFailures replayFailures) {
    this.replayFailures = replayFailures;
    this.execution = execution;
    this.history = history;
    scheduler = new StepScheduler(execution, history, replayFailures);
    localSteps = new LocalStepRunner(scheduler, history);
    compensations = new CompensationStack();
    if (history.getCompensationReason() == null) {
      scheduler.setWaitListener(compensations::dropCompletedEffects);
    }
  }

  /** Maps the input, and returns the stage that runs the task's code. */
  ExecutionStage prepareCode(TaskRegistry registry, InstantSource clock, StringCache inputStrings) {
    try {
      Payloads.setThreadReader(history.createValueReader(execution::getSetOrder));
      return bindInput(
          registry.getRegistration(history.takeTaskType()),
          new ReplayingContext(scheduler, history, localSteps, compensations, clock),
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

  /** Returns null if another execution continues the task. */
  private @Nullable StateChanged decideEnding(@Nullable Object result, @Nullable Throwable failure)
      throws Throwable {
    if (failure instanceof TaskFailedException e) {
      return compensateTask(TaskState.TASK_STATE_FAILED, RedactedException.redactMessage(e));
    }
    if (failure instanceof TaskCancelledException e) {
      return compensateTask(TaskState.TASK_STATE_CANCELLED, RedactedException.redactMessage(e));
    }
    // After a defect, too, a complete replay has registered every compensation.
    if (failure != null
        && (history.getCompensationReason() == null || history.getNextStepName() != null)) {
      throw failure;
    }
    String recordedReason = history.getCompensationReason();
    if (recordedReason != null) {
      // The journaled decision to compensate stands, however the code ends now.
      return compensateTask(history.getStateAfterCompensations(), recordedReason);
    }
    return StateChanged.newBuilder()
        .setState(TaskState.TASK_STATE_COMPLETED)
        .setResult(Payloads.encodeValue(result))
        .build();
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
    List<String> failures =
        new CompensationRunner(
                scheduler,
                localSteps,
                history.getCompensations(),
                compensations.listCompensations())
            .runCompensations();
    if (failures.isEmpty()) {
      return StateChanges.createChange(finalState, reason);
    }
    return StateChanges.createChange(
        TaskState.TASK_STATE_COMPENSATION_FAILED,
        "%s. Cause of the compensation: %s".formatted(String.join("; ", failures), reason));
  }
}
