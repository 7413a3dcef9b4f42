package dev.baton.core.state;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the changes of a task to its records in {@link Keyspace#LIVE}. */
final class LiveRecords {
  private LiveRecords() {}

  /** Adds the mutations in key order. A task that ends before its first save needs none. */
  static void addMutations(Task task, List<Mutation> mutations) {
    if (task.isArchived) {
      if (task.isStored) {
        mutations.add(buildMutation(task, StateKeys.HEADER_PART, null));
        mutations.add(buildMutation(task, StateKeys.PROGRESS_PART, null));
      }
      return;
    }
    if (task.isHeaderUnsaved) {
      mutations.add(buildMutation(task, StateKeys.HEADER_PART, task.header.toByteArray()));
    }
    mutations.add(buildMutation(task, StateKeys.PROGRESS_PART, task.encodeProgress()));
    for (OpenStep step : task.earlierSteps.values()) {
      if (!step.isSaved) {
        mutations.add(new Mutation(Keyspace.LIVE, step.encodeKey(), step.record.toByteArray()));
      }
    }
  }

  static void markSaved(Task task) {
    task.isUnsaved = false;
    task.isHeaderUnsaved = false;
    task.isStored = !task.isArchived;
    for (OpenStep step : task.earlierSteps.values()) {
      step.isStored = true;
      step.isSaved = true;
    }
  }

  private static Mutation buildMutation(Task task, byte part, byte @Nullable [] value) {
    return new Mutation(Keyspace.LIVE, StateKeys.encodeTaskKey(task.getInstance(), part), value);
  }
}
