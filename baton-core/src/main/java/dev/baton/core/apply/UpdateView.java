package dev.baton.core.apply;

import dev.baton.core.state.TaskKey;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.InitialPermit;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An {@link UpdateTask} in a log entry, with the fields that only schedule steps. */
final class UpdateView implements CommandView {
  private static final long NOT_BLOCKED = -1;

  private final Slice bytes;
  private long blockedAtCompletedCount = NOT_BLOCKED;
  private boolean hasOtherFields;
  private boolean hasLabels;
  private boolean hasSpeculativeSignals;
  private @Nullable UpdateTask message;

  final List<StepView> steps = new ArrayList<>(1);
  TaskKey task = StepKey.EMPTY.task();
  long instance;
  long term;
  long epoch;
  int generation;
  int firstStepIndex;

  UpdateView(Slice bytes) {
    this.bytes = bytes;
    for (var field = new WireReader(bytes); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case UpdateTask.UPDATE_FIELD_NUMBER -> readUpdate(field.openMessage());
        case UpdateTask.PERMITS_FIELD_NUMBER -> readPermit(field.openMessage());
        case UpdateTask.SPECULATIVE_SIGNALS_FIELD_NUMBER -> hasSpeculativeSignals = true;
        default -> hasOtherFields = true;
      }
    }
  }

  boolean isBlocked() {
    return blockedAtCompletedCount != NOT_BLOCKED;
  }

  boolean isBlockedAt(int completedStepCount) {
    return blockedAtCompletedCount == completedStepCount;
  }

  /** Returns a message for reading only the fields that this view lacks. Most updates have none. */
  UpdateTask getOtherFields() {
    return hasOtherFields ? parseMessage() : UpdateTask.getDefaultInstance();
  }

  // The generated getters of an empty map allocate one.
  Map<String, String> getLabels() {
    return hasLabels ? parseMessage().getUpdate().getLabelsMap() : Map.of();
  }

  Map<Integer, Integer> getSpeculativeSignals() {
    return hasSpeculativeSignals ? parseMessage().getSpeculativeSignalsMap() : Map.of();
  }

  UpdateTask parseMessage() {
    if (message == null) {
      message = bytes.parseMessage(UpdateTask.parser());
    }
    return message;
  }

  private void readUpdate(WireReader field) {
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case TaskUpdate.EXECUTION_FIELD_NUMBER -> readExecution(field.openMessage());
        case TaskUpdate.FIRST_STEP_INDEX_FIELD_NUMBER -> firstStepIndex = field.getInt();
        case TaskUpdate.STEPS_FIELD_NUMBER -> steps.add(new StepView(field.getSlice()));
        case TaskUpdate.BLOCKED_AT_COMPLETED_COUNT_FIELD_NUMBER ->
            blockedAtCompletedCount = field.getLong();
        case TaskUpdate.LABELS_FIELD_NUMBER -> hasLabels = true;
        default -> hasOtherFields = true;
      }
    }
  }

  private void readExecution(WireReader field) {
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case ExecutionId.TASK_ID_FIELD_NUMBER -> task = new TaskKey(field.getSlice());
        case ExecutionId.INSTANCE_FIELD_NUMBER -> instance = field.getLong();
        case ExecutionId.TERM_FIELD_NUMBER -> term = field.getLong();
        case ExecutionId.EPOCH_FIELD_NUMBER -> epoch = field.getLong();
        case ExecutionId.GENERATION_FIELD_NUMBER -> generation = field.getInt();
        default -> {}
      }
    }
  }

  /** The update has the lower field number, so it has been read. */
  private void readPermit(WireReader field) {
    int stepIndex = 0;
    Slice policy = Slice.EMPTY;
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case InitialPermit.STEP_INDEX_FIELD_NUMBER -> stepIndex = field.getInt();
        case InitialPermit.POLICY_FIELD_NUMBER -> policy = field.getSlice();
        default -> {}
      }
    }
    int position = stepIndex - firstStepIndex;
    if (position >= 0 && position < steps.size()) {
      steps.get(position).permitPolicy = policy;
    }
  }
}
