package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SIGNAL_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.baton.core.state.AttachmentTable.SignalMatch;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.SignalReceived;
import dev.baton.protocol.SignalTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Saves signals and hands them, in order of arrival, to the steps that wait for them. */
final class SignalApplier {
  private final ShardState state;
  private final StepTransitions steps;

  SignalApplier(ShardState state, StepTransitions steps) {
    this.state = state;
    this.steps = steps;
  }

  CommandResult applySignal(SignalTask signal) {
    Task task = state.getTasks().findRetainedTask(signal.getTaskId());
    if (task == null) {
      return CommandResults.rejectUnknownTask(signal.getTaskId());
    }
    SignalMatch match = state.getAttachments().matchSignal(task, signal);
    if (match != SignalMatch.ABSENT) {
      return match == SignalMatch.SAME_VALUE
          ? CommandResults.DUPLICATE
          : CommandResults.buildRejection(
              RESULT_CODE_SIGNAL_CONFLICT,
              "The signal with name=%s was saved with another value. Use a new signal ID to send another one.",
              signal.getName());
    }
    if (task.isFinished()) {
      return CommandResults.rejectTaskState("signal", task);
    }
    if (!task.hasHistoryCapacity(signal.getSerializedSize())) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "The task's history would exceed the limit of %d bytes.",
          Limits.MAX_HISTORY_BYTES);
    }
    OpenStep waitingStep = findWaitingStep(task, signal.getName());
    if (waitingStep == null && task.listQueuedSignals().size() >= Limits.MAX_QUEUED_SIGNAL_COUNT) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED,
          "The task has reached the limit of %d unconsumed signals.",
          Limits.MAX_QUEUED_SIGNAL_COUNT);
    }
    state.getAttachments().addSignal(task, signal);
    int sequence =
        state.appendEvent(
            task,
            HistoryEvent.newBuilder()
                .setSignalReceived(
                    SignalReceived.newBuilder()
                        .setName(signal.getName())
                        .setSignalId(signal.getSignalId())));
    if (waitingStep == null) {
      queueSignal(task, signal, sequence);
    } else {
      steps.completeStep(waitingStep, StepTransitions.buildValueResult(signal.getValue()));
    }
    return CommandResults.OK;
  }

  /**
   * Completes the waits among {@code newSteps} in the order in which their signals were saved.
   * Returns the sequence of each consumed signal by step index.
   */
  Map<Integer, Integer> deliverQueuedSignals(Task task, List<StepView> newSteps) {
    if (!task.getProgress().hasQueuedSignals()) {
      return Map.of();
    }
    Map<Integer, Integer> sequencesByStepIndex = new HashMap<>();
    Set<String> awaitedNames =
        newSteps.stream().map(step -> step.signalName.decodeText()).collect(Collectors.toSet());
    for (QueuedSignal signal : task.listQueuedSignals()) {
      OpenStep step =
          awaitedNames.contains(signal.getName()) ? findWaitingStep(task, signal.getName()) : null;
      if (step != null) {
        ByteString value = requireNonNull(takeQueuedSignal(task, signal.getName()));
        steps.completeStep(step, StepTransitions.buildValueResult(value));
        sequencesByStepIndex.put(step.getIndex(), signal.getSequence());
      }
    }
    return sequencesByStepIndex;
  }

  /** Removes the oldest queued signal with this name and returns its value. */
  @Nullable ByteString takeQueuedSignal(Task task, String name) {
    List<QueuedSignal> signals = task.listQueuedSignals();
    int index = Iterables.indexOf(signals, signal -> signal.getName().equals(name));
    if (index < 0) {
      return null;
    }
    QueuedSignal signal = signals.get(index);
    ByteString value = state.getAttachments().readSignalValue(task, signal);
    state
        .getAttachments()
        .deleteValue(
            task, StateKeys.encodeSignalValueKey(task.getInstance(), signal.getSequence()));
    state
        .getTasks()
        .editProgress(task)
        .editMessage(progress -> progress.removeQueuedSignals(index))
        .addHistoryBytes(-value.size());
    return value;
  }

  /** A queued value counts toward the history's size, because it will become part of it. */
  private void queueSignal(Task task, SignalTask signal, int sequence) {
    state
        .getTasks()
        .editProgress(task)
        .editMessage(
            progress ->
                progress.addQueuedSignals(
                    QueuedSignal.newBuilder().setName(signal.getName()).setSequence(sequence)))
        .addHistoryBytes(signal.getValue().size());
    state
        .getAttachments()
        .putValue(
            task,
            StateKeys.encodeSignalValueKey(task.getInstance(), sequence),
            signal.getValue().toByteArray());
  }

  private static @Nullable OpenStep findWaitingStep(Task task, String name) {
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getKind() == STEP_KIND_SIGNAL && step.getRecord().getSignalName().equals(name)) {
        return step;
      }
    }
    return null;
  }
}
