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
<<<<<<< HEAD
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
||||||| 866e7f8
import java.util.function.Supplier;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

/** Reads single tasks. */
final class TaskReader {
  private TaskReader() {}

  static PreparedQuery prepareSnapshot(ShardState state, GetTask query) {
    StateReader store = state.getStore();
    Task heapTask = state.getTasks().findTaskOnHeap(query.getTaskId());
    if (heapTask != null) {
<<<<<<< HEAD
      return captureTask(store, heapTask, listUnresolvedEffects(state, heapTask), query);
||||||| 866e7f8
      return captureTask(store, heapTask, query);
=======
      return captureTask(heapTask, new HistoryReader(state, heapTask), query);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
<<<<<<< HEAD
    Supplier<@Nullable Task> lookup = prepareLookup(state, query.getTaskId());
    return () -> {
      Task task = lookup.get();
      return task == null || task.isExpired()
          ? rejectUnknownTask(query.getTaskId())
          : captureTask(store, task, /* unresolvedEffects= */ List.of(), query).get();
    };
||||||| 866e7f8
    var archiveRead =
        state.getTransaction().prepareIndexRead(StateKeys.encodeArchiveKey(query.getTaskId()));
    return () -> {
      byte[] value = archiveRead.get();
      Task task = value == null ? null : Task.parseArchivedTask(value);
      return task == null || task.isExpired()
          ? rejectUnknownTask(query.getTaskId())
          : captureTask(store, task, query).get();
    };
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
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
||||||| 866e7f8
  private static Supplier<QueryResult> captureTask(StateReader store, Task task, GetTask query) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setSummary(task.buildSummary());
    for (OpenStep step : task.getOpenSteps()) {
      if (step.getRecord().getState() == STEP_STATE_UNRESOLVED) {
        snapshot.addUnresolvedEffects(step.buildSummary());
      }
=======
  private static PreparedQuery captureTask(Task task, HistoryReader fullHistory, GetTask query) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setSummary(task.buildSummary());
    for (OpenStep step :
        query.getOmitUnresolvedEffects() ? List.<OpenStep>of() : task.getOpenSteps()) {
      if (step.isUnresolved()) {
        snapshot.addUnresolvedEffects(step.buildSummary());
      }
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
<<<<<<< HEAD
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
||||||| 866e7f8
    var history = new HistoryReader(store, task);
=======
    HistoryReader history = query.getOmitPayloads() ? fullHistory.omitPayloads() : fullHistory;
    boolean restoresBodies = !query.getOmitInputBodies() && !query.getOmitPayloads();
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
