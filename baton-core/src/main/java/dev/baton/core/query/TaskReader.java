package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_EFFECT_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads single tasks. */
final class TaskReader {
  private TaskReader() {}

  static Supplier<QueryResult> prepareSnapshot(ShardState state, GetTask query) {
    StateStore store = state.getStore();
    Task liveTask = state.getTasks().findLiveTask(query.getTaskId());
    if (liveTask != null) {
      return captureTask(state.getHistories(), liveTask, query.getFirstSequence());
    }
    return () -> {
      byte[] value = store.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(query.getTaskId()));
      Task task = value == null ? null : Task.parseArchivedTask(value);
      return task == null || task.isExpired()
          ? rejectUnknownTask(query.getTaskId())
          : captureTask(state.getHistories(), task, query.getFirstSequence()).get();
    };
  }

  /** Searches the histories of the tasks in the key's slot, of which there is rarely a second. */
  static Supplier<QueryResult> prepareEffectSearch(ShardState state, String effectKey) {
    if (!EffectKeys.isWellFormed(effectKey)) {
      return () -> findEffect(List.of(), effectKey);
    }
    StateStore store = state.getStore();
    byte[] fromKey = StateKeys.encodeSlotPrefix(EffectKeys.getSlot(effectKey));
    byte[] toKey = StateKeys.computePrefixEnd(fromKey);
    List<Supplier<QueryResult>> candidates = new ArrayList<>();
    for (Task task : state.getTasks().getLiveTasks().subMap(fromKey, toKey).values()) {
      candidates.add(captureTask(state.getHistories(), task, 0));
    }
    return () -> {
      store.scan(
          Keyspace.INDEX,
          fromKey,
          toKey,
          (key, value) ->
              candidates.add(captureTask(state.getHistories(), Task.parseArchivedTask(value), 0)));
      return findEffect(candidates, effectKey);
    };
  }

  private static QueryResult findEffect(List<Supplier<QueryResult>> candidates, String effectKey) {
    for (Supplier<QueryResult> candidate : candidates) {
      TaskSnapshot snapshot = candidate.get().getTask();
      for (HistoryEvent event : snapshot.getEventsList()) {
        if (event.getStepScheduled().getEffectKey().equals(effectKey)) {
          return QueryPlanner.startResult()
              .setEffectStep(
                  StepId.newBuilder()
                      .setTaskId(snapshot.getSummary().getTaskId())
                      .setInstance(snapshot.getSummary().getInstance())
                      .setStepIndex(event.getStepScheduled().getStepIndex()))
              .build();
        }
      }
    }
    return QueryPlanner.buildFailure(
        RESULT_CODE_EFFECT_NOT_FOUND, "There is no effect with effect_key=" + effectKey + ".");
  }

  /** Events never change, so the captured event count defines a consistent snapshot. */
  private static Supplier<QueryResult> captureTask(
      HistoryReader histories, Task task, int firstSequence) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setSummary(task.buildSummary());
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getRecord().getState() == STEP_STATE_UNRESOLVED) {
        snapshot.addUnresolvedEffects(step.buildSummary());
      }
    }
    int endSequence = task.getProgress().getEventCount();
    return () -> {
      if (Integer.toUnsignedLong(firstSequence) < endSequence) {
        snapshot.addAllEvents(histories.readEvents(task.getInstance(), firstSequence, endSequence));
      }
      return QueryPlanner.startResult().setTask(snapshot).build();
    };
  }

  private static QueryResult rejectUnknownTask(String taskId) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_TASK_NOT_FOUND, CommandResults.rejectUnknownTask(taskId).getMessage());
  }
}
