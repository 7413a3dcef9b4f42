package dev.baton.core.apply;

import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskKey;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.StepId;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** A {@link StepId} in a log entry. */
record StepKey(TaskKey task, long instance, int stepIndex) {
  static final StepKey EMPTY = readKey(new WireReader(Slice.EMPTY));

  static StepKey readKey(WireReader field) {
    Slice taskId = Slice.EMPTY;
    long instance = 0;
    int stepIndex = 0;
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case StepId.TASK_ID_FIELD_NUMBER -> taskId = field.getSlice();
        case StepId.INSTANCE_FIELD_NUMBER -> instance = field.getLong();
        case StepId.STEP_INDEX_FIELD_NUMBER -> stepIndex = field.getInt();
        default -> {}
      }
    }
    return new StepKey(new TaskKey(taskId), instance, stepIndex);
  }

  @Nullable Task findLiveTask(TaskTable tasks) {
    Task match = tasks.findLiveTask(task);
    return match != null && match.getInstance() == instance ? match : null;
  }

  @Nullable OpenStep findOpenStep(TaskTable tasks) {
    Task match = findLiveTask(tasks);
    return match == null ? null : match.findOpenStep(stepIndex);
  }
}
