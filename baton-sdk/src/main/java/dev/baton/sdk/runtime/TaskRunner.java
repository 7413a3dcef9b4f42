package dev.baton.sdk.runtime;

import dev.baton.protocol.Limits;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskFailedException;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a task's code on the execution's thread, and reports how it ended. */
final class TaskRunner {
  private final Execution execution;
  private final RecordedHistory history;
  private final ReplayFailures replayFailures;
  private final StepScheduler scheduler;
  private final CompensationStack compensations;

  TaskRunner(Execution execution, RecordedHistory history, ReplayFailures replayFailures) {
    this.replayFailures = replayFailures;
    this.execution = execution;
    this.history = history;
    scheduler = new StepScheduler(execution, history, replayFailures);
    compensations = new CompensationStack();
    if (history.getCompensationReason() == null) {
      scheduler.setWaitListener(compensations::dropCompletedEffects);
    }
  }

  void runTask(TaskRegistry registry, InstantSource clock) {
    // No variable holds the input, so it is collected once the code has parsed it.
    runAndReport(
        () ->
            registry
                .getDefinition(history.getTaskType())
                .run(
                    new ReplayingContext(scheduler, history, compensations, clock),
                    history.takeInput()));
  }

  private void runAndReport(Supplier<?> code) {
    Payloads.setThreadMapping(history.getValueCodec(), execution.getSetOrder());
    try {
      StateChanged ending = runCode(code);
      if (ending != null) {
        scheduler.requireReplayComplete("finished");
        execution.finish(ending);
      }
    } catch (Throwable e) {
      if (history.getNextStepName() == null) {
        Suspensions.suspendTask(execution, "Task code threw", e);
      } else {
        replayFailures.suspendTask("Task code threw", e);
      }
    }
  }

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

  /** Returns false if {@code code} has finished instead. */
  private boolean runUntilReleased(ResumableCode code) {
    Runnable continuation = () -> runAndReport(() -> code);
    for (StepFuture<?> future; (future = code.runUntilWait()) != null; ) {
      if (scheduler.releaseThreadUntilCompleted(((ScheduledStep<?>) future).step(), continuation)) {
        return true;
      }
    }
    return false;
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
                scheduler, history.getCompensations(), compensations.listCompensations())
            .runCompensations();
    if (failures.isEmpty()) {
      return StateChanges.createChange(finalState, reason);
    }
    return StateChanges.createChange(
        TaskState.TASK_STATE_COMPENSATION_FAILED,
        "%s. Cause of the compensation: %s".formatted(String.join("; ", failures), reason));
  }
}
