package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskSnapshot;
import java.util.List;

/** Reads single tasks. */
final class TaskReader {
  private TaskReader() {}

  static PreparedQuery prepareSnapshot(ShardState state, GetTask query) {
    StateReader store = state.getStore();
    Task heapTask = state.getTasks().findTaskOnHeap(query.getTaskId());
    if (heapTask != null) {
      return captureTask(heapTask, new HistoryReader(state, heapTask), query);
    }
    var archiveRead =
        state.getTransaction().prepareIndexRead(StateKeys.encodeArchiveKey(query.getTaskId()));
    return PreparedQuery.createStoreRead(
        () -> {
          byte[] value = archiveRead.get();
          Task task = value == null ? null : Task.parseArchivedTask(value);
          return task == null || task.isExpired()
              ? rejectUnknownTask(query.getTaskId())
              : captureTask(task, new HistoryReader(store, task), query).readResult();
        });
  }

  private static PreparedQuery captureTask(Task task, HistoryReader fullHistory, GetTask query) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setSummary(task.buildSummary());
    for (OpenStep step :
        query.getOmitUnresolvedEffects() ? List.<OpenStep>of() : task.getOpenSteps()) {
      if (step.isUnresolved()) {
        snapshot.addUnresolvedEffects(step.buildSummary());
      }
    }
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
