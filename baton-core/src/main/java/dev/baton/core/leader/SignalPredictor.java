package dev.baton.core.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.apply.Signals;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskUpdate;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shows a worker the queued signal that a proposed wait will consume, so that a task consumes all
 * its queued signals within one quorum round trip. Apply checks each prediction.
 */
final class SignalPredictor {
  private record WaitKey(ExecutionId execution, StepKind kind, String signalName) {
    WaitKey(TaskUpdate update, StepDefinition step) {
      this(update.getExecution(), step.getKind(), step.getSignalName());
    }
  }

  // Invariant: the nth of these waits consumes the nth queued signal of its name, unless a command
  // interrupts the task first, or a withdrawal queues an earlier signal again.
  private final Multiset<WaitKey> proposedWaits = HashMultiset.create();
  private final ShardState state;
  private final OwnerNotifier owners;

  SignalPredictor(ShardState state, OwnerNotifier owners) {
    this.state = state;
    this.owners = owners;
  }

  /**
   * Returns {@code UpdateTask.speculative_signals} for {@code update}, which must be queued next.
   */
  Map<Integer, Integer> showQueuedSignals(Task task, TaskUpdate update) {
    Map<Integer, Integer> sequencesByStepIndex = Map.of();
    for (int offset = 0; offset < update.getStepsCount(); offset++) {
      StepDefinition step = update.getSteps(offset);
      if (!StepRules.consumesSignal(step.getKind())) {
        continue;
      }
      int earlierWaitCount = proposedWaits.add(new WaitKey(update, step), 1);
      QueuedSignal signal = findQueuedSignal(task, step, earlierWaitCount);
      if (signal == null
          || update.hasStateChange()
          || update.getWithdrawnWaitsCount() > 0
          || task.isStopping()
          || state.isBeforeFormat7()) {
        continue;
      }
      int stepIndex = update.getFirstStepIndex() + offset;
      StepResult result =
          Signals.buildResult(state.getAttachments().readSignalValue(task, signal), signal);
      if (owners.showSpeculativeResult(task, stepIndex, result)) {
        if (sequencesByStepIndex.isEmpty()) {
          sequencesByStepIndex = new HashMap<>();
        }
        sequencesByStepIndex.put(stepIndex, signal.getSequence());
      }
    }
    return sequencesByStepIndex;
  }

  /** Must be called with the result of {@link #showQueuedSignals} once {@code update} has ended. */
  void finishUpdate(Task task, TaskUpdate update, Map<Integer, Integer> sequencesByStepIndex) {
    for (StepDefinition step : update.getStepsList()) {
      if (StepRules.consumesSignal(step.getKind())) {
        proposedWaits.remove(new WaitKey(update, step));
      }
    }
    sequencesByStepIndex.keySet().forEach(stepIndex -> owners.removeSpeculation(task, stepIndex));
  }

  private static @Nullable QueuedSignal findQueuedSignal(
      Task task, StepDefinition step, int skippedCount) {
    int matchCount = 0;
    for (QueuedSignal signal : task.listQueuedSignals()) {
      if (Signals.isAwaitedBy(signal, step.getKind(), step.getSignalName())
          && matchCount++ == skippedCount) {
        return signal;
      }
    }
    return null;
  }
}
