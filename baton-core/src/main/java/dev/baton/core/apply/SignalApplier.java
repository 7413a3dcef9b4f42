package dev.baton.core.apply;

import static dev.baton.protocol.Interruption.INTERRUPTION_WITHDRAWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SIGNAL_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.WaitWithdrawal;
import dev.baton.protocol.WaitWithdrawn;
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
    QueuedSignal.Builder received = QueuedSignal.newBuilder().setName(signal.getName());
    if (task.listQueuedSignals().size() >= Limits.MAX_QUEUED_SIGNAL_COUNT
        && !isAwaited(task, received.build())) {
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
    deliverSignal(task, received.setSequence(sequence).build(), signal.getValue());
    return CommandResults.OK;
  }

  static boolean isAwaited(Task task, QueuedSignal signal) {
    return findWaitingStep(task, signal) != null;
  }

  /** Hands a new signal or update to the step that waits for it, or queues it. */
  void deliverSignal(Task task, QueuedSignal signal, ByteString value) {
    OpenStep step = findWaitingStep(task, signal);
    if (step == null) {
      queueSignal(task, signal, value);
      return;
    }
    StepResult result = buildResult(value, signal);
    if (step.getKind() == STEP_KIND_UPDATE && step.getRecord().hasDueAtMillis()) {
      long remainingMillis = Math.max(0, step.getDueAtMillis() - state.getTimeMillis());
      result = result.toBuilder().setRemainingWaitMillis(remainingMillis).build();
    }
    steps.completeStep(step, result);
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
          awaitedNames.contains(signal.getName()) ? findWaitingStep(task, signal) : null;
      if (step != null) {
        ByteString value = requireNonNull(takeQueuedSignal(task, step.getKind(), signal.getName()));
        steps.completeStep(step, buildResult(value, signal));
        sequencesByStepIndex.put(step.getIndex(), signal.getSequence());
      }
    }
    return sequencesByStepIndex;
  }

  /** Returns false if a wait has completed that its worker takes for open, or is no signal wait. */
  boolean canWithdrawWaits(Task task, List<WaitWithdrawal> withdrawals) {
    for (WaitWithdrawal withdrawal : withdrawals) {
      OpenStep step = findOpenStep(task, withdrawal);
      boolean isValid =
          withdrawal.hasResult()
              ? step == null && withdrawal.getStepIndex() < task.getProgress().getStepCount()
              : step != null && StepRules.consumesSignal(step.getKind());
      if (!isValid) {
        return false;
      }
    }
    return true;
  }

  /** Interrupts an open wait, or queues the signal that it has consumed. */
  void withdrawWait(Task task, WaitWithdrawal withdrawal) {
    int sequence =
        state.appendEvent(
            task,
            HistoryEvent.newBuilder()
                .setWaitWithdrawn(
                    WaitWithdrawn.newBuilder().setStepIndex(withdrawal.getStepIndex())));
    OpenStep step = findOpenStep(task, withdrawal);
    if (step != null) {
      steps.interruptStep(step, INTERRUPTION_WITHDRAWN);
    } else if (withdrawal.hasResult() && !isAnswered(task, withdrawal)) {
      // A result without a sequence precedes every signal that is queued.
      queueSignal(
          task,
          QueuedSignal.newBuilder()
              .setName(withdrawal.getSignalName())
              .setUpdateId(withdrawal.getResult().getUpdateId())
              .setSequence(sequence)
              .setReceivedSequence(Math.max(1, withdrawal.getResult().getSignalSequence()))
              .build(),
          withdrawal.getResult().getValue());
    }
  }

  /** A worker rejects a malformed update, and then withdraws the wait that has consumed it. */
  private boolean isAnswered(Task task, WaitWithdrawal withdrawal) {
    String updateId = withdrawal.getResult().getUpdateId();
    if (updateId.isEmpty()) {
      return false;
    }
    UpdateRecord saved =
        state.getAttachments().findUpdate(task, withdrawal.getSignalName(), updateId);
    return saved == null || saved.hasReply();
  }

  /** Removes the oldest queued signal for a wait of this kind and name, and returns its value. */
  @CanIgnoreReturnValue
  @Nullable ByteString takeQueuedSignal(Task task, StepKind kind, String name) {
    List<QueuedSignal> signals = task.listQueuedSignals();
    int index = Iterables.indexOf(signals, signal -> Signals.isAwaitedBy(signal, kind, name));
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

  private void queueSignal(Task task, QueuedSignal signal, ByteString value) {
    state
        .getTasks()
        .editProgress(task)
        .editMessage(
            progress -> {
              int index = progress.getQueuedSignalsCount();
              while (index > 0
                  && Signals.getReceivedSequence(progress.getQueuedSignals(index - 1))
                      > Signals.getReceivedSequence(signal)) {
                index--;
              }
              progress.addQueuedSignals(index, signal);
            });
    saveValue(task, signal, value);
  }

  /** A queued value counts toward the history's size, because it will become part of it. */
  void saveValue(Task task, QueuedSignal signal, ByteString value) {
    state.getTasks().editProgress(task).addHistoryBytes(value.size());
    state
        .getAttachments()
        .putValue(
            task,
            StateKeys.encodeSignalValueKey(task.getInstance(), signal.getSequence()),
            value.toByteArray());
  }

  private StepResult buildResult(ByteString value, QueuedSignal signal) {
    return state.isBeforeFormat7()
        ? Signals.buildResult(value, 0)
        : Signals.buildResult(value, signal);
  }

  private @Nullable OpenStep findOpenStep(Task task, WaitWithdrawal withdrawal) {
    return state.getTasks().findOpenStep(task.buildStepId(withdrawal.getStepIndex()));
  }

  private static @Nullable OpenStep findWaitingStep(Task task, QueuedSignal signal) {
    StepKind kind = Signals.getWaitKind(signal);
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getKind() == kind && step.getSignalName().equals(signal.getName())) {
        return step;
      }
    }
    return null;
  }
}
