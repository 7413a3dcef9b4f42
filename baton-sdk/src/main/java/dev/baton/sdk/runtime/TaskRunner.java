package dev.baton.sdk.runtime;

<<<<<<< HEAD
import dev.baton.protocol.Limits;
||||||| 866e7f8
=======
import com.google.protobuf.ByteString;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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

<<<<<<< HEAD
  TaskRunner(Execution execution, RecordedHistory history, ReplayFailures replayFailures) {
    this.replayFailures = replayFailures;
||||||| 866e7f8
  TaskRunner(Execution execution, RecordedHistory history, Duration deploymentTimeout) {
=======
  TaskRunner(Execution execution, RecordedHistory history, RuntimeSettings settings) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    this.execution = execution;
    this.history = history;
<<<<<<< HEAD
    scheduler = new StepScheduler(execution, history, replayFailures);
    compensations = new CompensationStack();
    if (history.getCompensationReason() == null) {
      scheduler.setWaitListener(compensations::dropCompletedEffects);
    }
||||||| 866e7f8
    scheduler = new StepScheduler(execution, history, deploymentTimeout);
    compensations = new CompensationStack(scheduler, history.getCompensationFailureCount());
    scheduler.setWaitListener(compensations::dropCompletedEffects);
=======
    scheduler = new StepScheduler(execution, history, settings.deploymentTimeout());
    localSteps = new LocalStepRunner(scheduler, history);
    compensations = new CompensationStack();
    scheduler.setWaitListener(compensations::dropCompletedEffects);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  /** Maps the input, and returns the stage that runs the task's code. */
  ExecutionStage prepareCode(TaskRegistry registry, InstantSource clock, StringCache inputStrings) {
    try {
      return bindInput(
          registry.getRegistration(history.takeTaskType()),
          new ReplayingContext(scheduler, history, localSteps, compensations, clock),
          inputStrings);
    } catch (Throwable e) {
      return () -> reportEnding(null, e);
    }
  }

<<<<<<< HEAD
  private void runAndReport(Supplier<?> code) {
    Payloads.setThreadMapping(history.getValueCodec(), execution.getSetOrder());
||||||| 866e7f8
  private void runAndReport(Supplier<?> code) {
=======
  private <I> ExecutionStage bindInput(
      TaskRegistry.Registration<I> registration, TaskContext context, StringCache inputStrings) {
    ByteString json = history.takeInput();
    context.reportRetainedBytes(Payloads.estimateDecodedBytes(json, registration.inputType()));
    // The stage gives up the input, so that only the task's code retains it.
    var input =
        new AtomicReference<>(Payloads.decodeInput(json, registration.inputType(), inputStrings));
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    try {
      StateChanged ending = decideEnding(result, failure);
      if (ending != null) {
        scheduler.requireReplayComplete("finished");
        execution.finish(ending);
      }
    } catch (Throwable e) {
<<<<<<< HEAD
      if (history.getNextStepName() == null) {
        Suspensions.suspendTask(execution, "Task code threw", e);
      } else {
        replayFailures.suspendTask("Task code threw", e);
      }
||||||| 866e7f8
      Suspensions.suspendTask(execution, "Task code threw " + e, e);
=======
      Suspensions.suspendTask(execution, "Task code threw", e);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
    return null;
  }

<<<<<<< HEAD
  /** Returns null if the task continues on another thread. */
  private @Nullable StateChanged runCode(Supplier<?> code) {
    Object result = null;
    try {
      result = code.get();
      if (result instanceof ResumableCode resumable) {
        if (runUntilReleased(resumable)) {
          return null;
        }
        result = resumable.getResult();
      }
    } catch (TaskFailedException e) {
      return compensateTask(TaskState.TASK_STATE_FAILED, RedactedException.redactMessage(e));
    } catch (TaskCancelledException e) {
      return compensateTask(TaskState.TASK_STATE_CANCELLED, RedactedException.redactMessage(e));
    } catch (Throwable e) {
      // After a defect, too, a complete replay has registered every compensation.
      if (history.getCompensationReason() == null || history.getNextStepName() != null) {
        throw e;
      }
||||||| 866e7f8
  /** Returns null if the task continues on another thread. */
  private @Nullable StateChanged runCode(Supplier<?> code) {
    Object result;
    try {
      result = code.get();
      if (result instanceof ResumableCode resumable) {
        if (runUntilReleased(resumable)) {
          return null;
        }
        result = resumable.getResult();
      }
    } catch (TaskFailedException e) {
      return compensateTask(TaskState.TASK_STATE_FAILED, String.valueOf(e.getMessage()));
    } catch (TaskCancelledException e) {
      return compensateTask(TaskState.TASK_STATE_CANCELLED, String.valueOf(e.getMessage()));
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
    String recordedReason = history.getCompensationReason();
    if (recordedReason != null) {
      // The journaled decision to compensate stands, however the code ends now.
<<<<<<< HEAD
      return compensateTask(history.getStateAfterCompensations(), recordedReason);
||||||| 866e7f8
      // Changed code no longer fails, but the journaled decision to compensate stands.
      return compensateTask(TaskState.TASK_STATE_FAILED, recordedReason);
=======
      return compensateTask(
          history.isCompensatingAfterCancellation()
              ? TaskState.TASK_STATE_CANCELLED
              : TaskState.TASK_STATE_FAILED,
          recordedReason);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
    return StateChanged.newBuilder()
        .setState(TaskState.TASK_STATE_COMPLETED)
        .setResult(Payloads.encodeValue(result))
        .build();
  }

  private @Nullable StateChanged compensateTask(TaskState finalState, String reason) {
<<<<<<< HEAD
    scheduler.checkCaller();
||||||| 866e7f8
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    scheduler.requireReplayComplete("failed");
    if (compensations.needsReplay()) {
      // The history then holds every result that the code has seen, so the replay does not wait.
      execution.awaitCommit();
      execution.getSession().reloadExecution(execution);
      return null;
    }
    scheduler.startCompensations();
    List<Step> openEffects = execution.listStepsWithRequiredOutcome();
    if (history.getCompensationReason() == null
        && !(openEffects.isEmpty() && compensations.isEmpty())) {
<<<<<<< HEAD
      execution.reportCompensating(reason);
||||||| 866e7f8
      scheduler.requireReplayComplete("failed");
      execution.changeState(StateChanges.createChange(TaskState.TASK_STATE_COMPENSATING, reason));
=======
      execution.changeState(StateChanges.createChange(TaskState.TASK_STATE_COMPENSATING, reason));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
    scheduler.awaitAll(openEffects);
<<<<<<< HEAD
    execution.setMaxStepCount(Limits.MAX_COMPENSATING_STEP_COUNT);
    List<String> failures =
        new CompensationRunner(
                scheduler, history.getCompensations(), compensations.listCompensations())
||||||| 866e7f8
    Step failedStep = compensations.runCompensations();
    if (failedStep == null) {
=======
    List<String> failures =
        new CompensationRunner(scheduler, history, localSteps, compensations.listCompensations())
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
            .runCompensations();
    if (failures.isEmpty()) {
      return StateChanges.createChange(finalState, reason);
    }
    return StateChanges.createChange(
        TaskState.TASK_STATE_COMPENSATION_FAILED,
        "%s. Cause of the compensation: %s".formatted(String.join("; ", failures), reason));
  }
}
