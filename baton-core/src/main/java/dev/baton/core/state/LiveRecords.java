package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.TaskRecord.Flag;
import dev.baton.protocol.wire.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the changes of a task to its records in {@link Keyspace#LIVE}. */
final class LiveRecords {
  private LiveRecords() {}

  /** Adds the mutations in key order. A task that ends before its first save needs none. */
  static void addMutations(Task task, List<Mutation> mutations) {
    if (task.isArchived()) {
      if (task.hasFlag(Flag.STORED)) {
        mutations.add(buildMutation(task, StateKeys.HEADER_PART, null));
        mutations.add(buildMutation(task, StateKeys.PROGRESS_PART, null));
      }
      return;
    }
    if (task.hasFlag(Flag.HEADER_UNSAVED)) {
      byte[] header = task.getBlob(TaskRecord.HEADER_ADDRESS).copyBytes();
      mutations.add(buildMutation(task, StateKeys.HEADER_PART, header));
    }
    mutations.add(buildMutation(task, StateKeys.PROGRESS_PART, encodeProgress(task)));
    for (int position = 0; position < StepList.countEarlierSteps(task); position++) {
      var step = new OpenStep(task, StepList.getStepIndex(task, position));
      if (!step.hasFlag(OpenStep.Flag.SAVED)) {
        mutations.add(new Mutation(Keyspace.LIVE, step.encodeKey(), step.getBytes().copyBytes()));
      }
    }
  }

  static void markSaved(Task task) {
    if (task.isArchived()) {
      task.releaseRecord();
      return;
    }
    task.setFlag(Flag.UNSAVED, false);
    task.setFlag(Flag.HEADER_UNSAVED, false);
    task.setFlag(Flag.STORED, true);
    for (int position = 0; position < StepList.countEarlierSteps(task); position++) {
      new OpenStep(task, StepList.getStepIndex(task, position)).markSaved();
    }
  }

  private static byte[] encodeProgress(Task task) {
    int address = task.getInt(TaskRecord.LATEST_STEP_ADDRESS);
    Slice latestStep =
        address == NONE ? null : task.memory.blobs.getSlice(address, OpenStep.RECORD);
    return task.getProgress()
        .writeFields(task.memory.scratch.clear(), latestStep)
        .getSlice()
        .copyBytes();
  }

  private static Mutation buildMutation(Task task, byte part, byte @Nullable [] value) {
    return new Mutation(Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), part), value);
  }
}
