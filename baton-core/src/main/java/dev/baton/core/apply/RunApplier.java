package dev.baton.core.apply;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;

import com.google.protobuf.ByteString;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.SignalReceived;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.TaskSpecification;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes a task's run and starts its next one, in one command. The new run has the task's ID,
 * and the earlier one is archived under its {@link RunIds} ID. See journal/new-runs.md.
 */
record RunApplier(
    ShardState state, ApplyObserver observer, TaskApplier tasks, SignalApplier signals) {
  void continueTask(Task task, ByteString input) {
    String refusal = findRefusal(task);
    if (refusal != null) {
      tasks.stopAfterRefusal(task, "The task cannot continue as a new run: " + refusal + ".");
      return;
    }
    TaskHeader header =
        task.getHeader().toBuilder()
            .setFirstInstance(task.getFirstInstance())
            .setRunSeed(task.buildIdentity().deriveNextRunSeed())
            .build();
    TaskProgress progress = task.getProgress().buildMessage();
    tasks.changeState(
        task,
        StateChanged.newBuilder()
            .setState(TASK_STATE_COMPLETED)
            .setReason("The task has continued as a new run.")
            .setContinuesAsNewRun(true));
    state.getTasks().archiveEarlierRun(task, state.getTimeMillis());
    Task nextRun = startRun(header, progress, input);
    moveQueue(task, nextRun, progress.getQueuedSignalsList());
  }

  private static @Nullable String findRefusal(Task task) {
    if (task.isStopping()) {
      return "it was cancelled or has timed out";
    }
    if (task.findParent() != null) {
      return "it is a child task";
    }
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getKind() != STEP_KIND_SLEEP && !StepRules.consumesSignal(step.getKind())) {
        return "step_index=" + step.getIndex() + " is still open";
      }
    }
    return null;
  }

  private Task startRun(TaskHeader header, TaskProgress progress, ByteString input) {
    long instance = state.getRecord().getLastInstance() + 1;
    state.editRecord().setLastInstance(instance);
    Task task =
        state
            .getTasks()
            .createTask(
                header.toBuilder()
                    .setInstance(instance)
                    .setPreviousInstance(header.getInstance())
                    .setEarlierRunCount(header.getEarlierRunCount() + 1)
                    .setStartedAtMillis(state.getCalendarMillis())
                    .setInputBytes(input.size())
                    .build(),
                TaskProgress.newBuilder()
                    .setState(TASK_STATE_RUNNING)
                    .setTypeVersion(progress.getTypeVersion())
                    .setLastResultAtMillis(state.getTimeMillis())
                    .setSignalHashes(progress.getSignalHashes())
                    .setReleasedAtMillis(progress.getReleasedAtMillis())
                    .setHoldsChildren(progress.getHoldsChildren())
                    .build());
    TaskSpecification specification =
        TaskSpecification.newBuilder()
            .setType(header.getType())
            .setTypeVersion(progress.getTypeVersion())
            .setInput(input)
            .putAllLabels(header.getLabelsMap())
            .setTraceParent(header.getTraceParent())
            .setRunSeed(header.getRunSeed())
            .build();
    state.appendEvent(task, HistoryEvent.newBuilder().setStarted(specification));
    observer.onTaskStarted(task, specification);
    return task;
  }

  /** Each signal and update gets an event in the new history, by whose sequence it is queued. */
  private void moveQueue(Task earlierRun, Task nextRun, List<QueuedSignal> queue) {
    List<QueuedSignal> movedSignals = new ArrayList<>();
    for (QueuedSignal signal : queue) {
      var received =
          SignalReceived.newBuilder().setName(signal.getName()).setSignalId(signal.getUpdateId());
      HistoryEvent.Builder event = HistoryEvent.newBuilder();
      if (signal.getUpdateId().isEmpty()) {
        event.setSignalReceived(received);
      } else {
        event.setUpdateReceived(received);
        state
            .getAttachments()
            .moveUpdate(earlierRun, nextRun, signal.getName(), signal.getUpdateId());
      }
      QueuedSignal moved =
          signal.toBuilder()
              .setSequence(state.appendEvent(nextRun, event))
              .clearReceivedSequence()
              .build();
      signals.saveValue(nextRun, moved, state.getAttachments().readSignalValue(earlierRun, signal));
      state
          .getAttachments()
          .deleteValue(
              earlierRun,
              StateKeys.encodeSignalValueKey(earlierRun.getInstance(), signal.getSequence()));
      movedSignals.add(moved);
    }
    state
        .getTasks()
        .editProgress(nextRun)
        .editMessage(message -> message.addAllQueuedSignals(movedSignals));
  }
}
