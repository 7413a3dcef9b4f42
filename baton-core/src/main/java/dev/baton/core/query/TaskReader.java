package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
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

  static PreparedQuery prepareSnapshot(ShardState state, GetTask query) {
    StateReader store = state.getStore();
    Task heapTask = state.getTasks().findTaskOnHeap(query.getTaskId());
    if (heapTask != null) {
      return captureTask(
          heapTask,
          DataLosses.isHeld(state, heapTask),
          new HistoryReader(state, heapTask),
          query.getOmitUnresolvedEffects() ? List.of() : listUnresolvedEffects(state, heapTask),
          query);
    }
    Supplier<@Nullable Task> taskRead = state.getTasks().prepareStoredTaskRead(query.getTaskId());
    return PreparedQuery.createStoreRead(
        () -> {
          Task task = taskRead.get();
          return task == null || task.isExpired()
              ? rejectUnknownTask(query.getTaskId())
              : captureTask(
                      task,
                      /* isHeld= */ false,
                      new HistoryReader(store, task),
                      /* unresolvedEffects= */ List.of(),
                      query)
                  .readResult();
        });
  }

  static PreparedQuery prepareStartLookup(ShardState state, StartTask start) {
    Task heapTask = state.getTasks().findTaskOnHeap(start.getTaskId());
    if (heapTask != null) {
      return QueryPlanner.wrapResult(matchStart(heapTask, start));
    }
    Supplier<@Nullable Task> taskRead = state.getTasks().prepareStoredTaskRead(start.getTaskId());
    return PreparedQuery.createStoreRead(() -> matchStart(taskRead.get(), start));
  }

  private static QueryResult matchStart(@Nullable Task task, StartTask start) {
    return task != null && task.hasDigest(start.getDigest())
        ? QueryPlanner.startResult().build()
        : rejectUnknownTask(start.getTaskId());
  }

  private static List<EffectSummary> listUnresolvedEffects(ShardState state, Task task) {
    return task.getOpenSteps().stream()
        .filter(OpenStep::isListed)
        .map(step -> DataLosses.buildListingEntry(state, step))
        .toList();
  }

  private static PreparedQuery captureTask(
      Task task,
      boolean isHeld,
      HistoryReader fullHistory,
      List<EffectSummary> unresolvedEffects,
      GetTask query) {
    TaskSnapshot.Builder snapshot =
        TaskSnapshot.newBuilder()
            .setSummary(task.buildSummary(isHeld))
            .setOpenStepCount(task.getOpenSteps().size())
            .addAllUnresolvedEffects(unresolvedEffects);
    HistoryReader history = query.getOmitPayloads() ? fullHistory.omitPayloads() : fullHistory;
    boolean restoresBodies = !query.getOmitInputBodies() && !query.getOmitPayloads();
    long firstSequence = Integer.toUnsignedLong(query.getFirstSequence());
    int maxEventCount = query.getMaxEventCount() > 0 ? query.getMaxEventCount() : Integer.MAX_VALUE;
    long endSequence = Math.min(history.getEventCount(), firstSequence + maxEventCount);
    long pageBytes = query.getPageBytes() > 0 ? query.getPageBytes() : Long.MAX_VALUE;
    boolean isInline =
        firstSequence >= endSequence
            || (!restoresBodies && history.isShortHeapRead((int) firstSequence));
    return new PreparedQuery(
        () -> {
          if (firstSequence < endSequence) {
            for (HistoryEvent event :
                history.readPage(
                    (int) firstSequence, (int) endSequence, pageBytes, restoresBodies)) {
              snapshot.addEvents(restoresBodies ? history.restoreBody(event) : event);
            }
            snapshot.setRemainingEventCount(
                (int) (endSequence - firstSequence) - snapshot.getEventsCount());
          }
          return QueryPlanner.startResult().setTask(snapshot).build();
        },
        isInline);
  }

  private static QueryResult rejectUnknownTask(String taskId) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_TASK_NOT_FOUND, CommandResults.rejectUnknownTask(taskId).getMessage());
  }
}
