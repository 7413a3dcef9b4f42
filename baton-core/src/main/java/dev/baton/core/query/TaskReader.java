package dev.baton.core.query;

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
import dev.baton.protocol.GetTask;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskSnapshot;
import java.util.function.Supplier;

/** Reads single tasks. */
final class TaskReader {
  private TaskReader() {}

  static Supplier<QueryResult> prepareSnapshot(ShardState state, GetTask query) {
    StateStore store = state.getStore();
    Task liveTask = state.getTasks().findLiveTask(query.getTaskId());
    if (liveTask != null) {
      return captureTask(state.getHistories(), liveTask, query);
    }
    return () -> {
      byte[] value = store.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(query.getTaskId()));
      Task task = value == null ? null : Task.parseArchivedTask(value);
      return task == null || task.isExpired()
          ? rejectUnknownTask(query.getTaskId())
          : captureTask(state.getHistories(), task, query).get();
    };
  }

  /** Events never change, so the captured event count defines a consistent snapshot. */
  private static Supplier<QueryResult> captureTask(
      HistoryReader histories, Task task, GetTask query) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setSummary(task.buildSummary());
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getRecord().getState() == STEP_STATE_UNRESOLVED) {
        snapshot.addUnresolvedEffects(step.buildSummary());
      }
    }
    long firstSequence = Integer.toUnsignedLong(query.getFirstSequence());
    int maxEventCount = query.getMaxEventCount() > 0 ? query.getMaxEventCount() : Integer.MAX_VALUE;
    long endSequence = Math.min(task.getProgress().getEventCount(), firstSequence + maxEventCount);
    return () -> {
      if (firstSequence < endSequence) {
        snapshot.addAllEvents(
            histories.readEvents(task.getInstance(), (int) firstSequence, (int) endSequence));
      }
      return QueryPlanner.startResult().setTask(snapshot).build();
    };
  }

  private static QueryResult rejectUnknownTask(String taskId) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_TASK_NOT_FOUND, CommandResults.rejectUnknownTask(taskId).getMessage());
  }
}
