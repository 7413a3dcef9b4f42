package dev.baton.sdk.runtime;

import com.google.protobuf.ByteString;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.sdk.TaskCancelledException;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;

/** Runs a task's code on the execution's thread, and reports how it ended. */
final class TaskRunner {
  private final Execution execution;
  private final RecordedHistory history;
  private final StepScheduler scheduler;
  private final CompensationStack compensations;

  TaskRunner(Execution execution, RecordedHistory history, Duration deploymentTimeout) {
    this.execution = execution;
    this.history = history;
    scheduler = new StepScheduler(execution, history, deploymentTimeout);
    compensations = new CompensationStack(scheduler, history.getCompensationFailureCount());
  }

  void runTask(TaskRegistry registry, InstantSource clock) {
    try {
      StateChanged ending = runCode(registry.getDefinition(history.getTaskType()), clock);
      scheduler.requireReplayComplete("finished");
      execution.finish(ending);
    } catch (Throwable e) {
      Suspensions.suspendTask(execution, "Task code threw " + e, e);
    }
  }

  private StateChanged runCode(TaskDefinition<ByteString, ?> definition, InstantSource clock) {
    Object result;
    try {
      // No variable holds the input, so it is collected once the code has parsed it.
      result =
          definition.run(
              new ReplayingContext(scheduler, history, compensations, clock), takeInput());
    } catch (TaskFailedException e) {
      return compensateTask(TaskState.TASK_STATE_FAILED, String.valueOf(e.getMessage()));
    } catch (TaskCancelledException e) {
      return compensateTask(TaskState.TASK_STATE_CANCELLED, String.valueOf(e.getMessage()));
    }
    String recordedReason = history.getCompensationReason();
    if (recordedReason != null) {
      // Changed code no longer fails, but the journaled decision to compensate stands.
      return compensateTask(TaskState.TASK_STATE_FAILED, recordedReason);
    }
    return StateChanged.newBuilder()
        .setState(TaskState.TASK_STATE_COMPLETED)
        .setResult(Payloads.encodeValue(result))
        .build();
  }

  private ByteString takeInput() {
    ByteString input = history.takeInput();
    execution.setRetainedPayloadBytes(input.size());
    return input;
  }

  private StateChanged compensateTask(TaskState finalState, String reason) {
    List<Step> openEffects = execution.listStepsWithRequiredOutcome();
    if (history.getCompensationReason() == null
        && !(openEffects.isEmpty() && compensations.isEmpty())) {
      scheduler.requireReplayComplete("failed");
      execution.changeState(StateChanges.createChange(TaskState.TASK_STATE_COMPENSATING, reason));
    }
    scheduler.awaitAll(openEffects);
    Step failedStep = compensations.runCompensations();
    if (failedStep == null) {
      return StateChanges.createChange(finalState, reason);
    }
    return StateChanges.createChange(
        TaskState.TASK_STATE_COMPENSATION_FAILED,
        "%s. Cause of the compensation: %s"
            .formatted(ScheduledStep.createFailure(failedStep).getMessage(), reason));
  }
}
