package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskSnapshot;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads single tasks. */
final class TaskReader {
  private TaskReader() {}

  static Supplier<QueryResult> prepareSnapshot(ShardState state, GetTask query) {
    StateReader store = state.getStore();
    Task heapTask = state.getTasks().findTaskOnHeap(query.getTaskId());
    if (heapTask != null) {
      return captureTask(store, heapTask, listUnresolvedEffects(state, heapTask), query);
    }
    Supplier<@Nullable Task> lookup = prepareLookup(state, query.getTaskId());
    return () -> {
      Task task = lookup.get();
      return task == null || task.isExpired()
          ? rejectUnknownTask(query.getTaskId())
          : captureTask(store, task, /* unresolvedEffects= */ List.of(), query).get();
    };
  }

  static Supplier<QueryResult> prepareStartLookup(ShardState state, StartTask start) {
    Supplier<@Nullable Task> lookup = prepareLookup(state, start.getTaskId());
    return () -> {
      Task task = lookup.get();
      return task != null && task.getHeader().getDigest().equals(start.getDigest())
          ? QueryPlanner.startResult().build()
          : rejectUnknownTask(start.getTaskId());
    };
  }

  /** Of a task on the heap, another thread may read only the header. */
  private static Supplier<@Nullable Task> prepareLookup(ShardState state, String taskId) {
    Task heapTask = state.getTasks().findTaskOnHeap(taskId);
    if (heapTask != null) {
      return () -> heapTask;
    }
    var archiveRead = state.getTransaction().prepareIndexRead(StateKeys.encodeArchiveKey(taskId));
    return () -> {
      byte[] value = archiveRead.get();
      return value == null ? null : Task.parseArchivedTask(value);
    };
  }

  private static List<EffectSummary> listUnresolvedEffects(ShardState state, Task task) {
    return task.getOpenSteps().stream()
        .filter(OpenStep::isListed)
        .map(step -> DataLosses.buildListingEntry(state, step))
        .toList();
  }

  private static Supplier<QueryResult> captureTask(
      StateReader store, Task task, List<EffectSummary> unresolvedEffects, GetTask query) {
    TaskSnapshot.Builder snapshot =
        TaskSnapshot.newBuilder()
            .setSummary(task.buildSummary())
            .setOpenStepCount(task.getOpenSteps().size())
            .addAllUnresolvedEffects(unresolvedEffects);
    var history = new HistoryReader(store, task);
    long firstSequence = Integer.toUnsignedLong(query.getFirstSequence());
    int maxEventCount = query.getMaxEventCount() > 0 ? query.getMaxEventCount() : Integer.MAX_VALUE;
    long endSequence = Math.min(history.getEventCount(), firstSequence + maxEventCount);
    return () -> {
      if (firstSequence < endSequence) {
        for (HistoryEvent event : history.readEvents((int) firstSequence, (int) endSequence)) {
          snapshot.addEvents(query.getOmitInputBodies() ? event : history.restoreBody(event));
        }
      }
      return QueryPlanner.startResult().setTask(snapshot).build();
    };
  }

  private static QueryResult rejectUnknownTask(String taskId) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_TASK_NOT_FOUND, CommandResults.rejectUnknownTask(taskId).getMessage());
  }
}
