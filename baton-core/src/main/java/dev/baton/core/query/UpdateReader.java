package dev.baton.core.query;

import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.AttachmentTable;
import dev.baton.core.state.ClientUpdates;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.UpdateReply;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the reply to an update that was saved. */
final class UpdateReader {
  private UpdateReader() {}

  static PreparedQuery prepareRead(ShardState state, SignalTask update) {
    Task heapTask = state.getTasks().findTaskOnHeap(update.getTaskId());
    if (heapTask != null) {
      return captureRead(heapTask, update, state.getTransaction()::prepareIndexRead);
    }
    StateReader store = state.getStore();
    Supplier<@Nullable Task> taskRead = state.getTasks().prepareStoredTaskRead(update.getTaskId());
    return PreparedQuery.createStoreRead(
        () -> {
          Task task = taskRead.get();
          return task == null || task.isExpired()
              ? rejectUnknownUpdate(update)
              : captureRead(task, update, key -> () -> store.get(Keyspace.INDEX, key)).readResult();
        });
  }

  private static PreparedQuery captureRead(
      Task task, SignalTask update, Function<byte[], Supplier<byte @Nullable []>> reader) {
    long instance = task.getInstance();
    boolean hasEnded = ClientUpdates.hasEnded(task);
    Supplier<@Nullable UpdateRecord> recordRead =
        AttachmentTable.prepareUpdateRead(task, update.getName(), update.getSignalId(), reader);
    return PreparedQuery.createStoreRead(
        () -> {
          UpdateRecord record = recordRead.get();
          if (record == null) {
            return rejectUnknownUpdate(update);
          }
          UpdateReply reply = ClientUpdates.findReply(record, instance, hasEnded);
          QueryResult.Builder result = QueryPlanner.startResult();
          return (reply == null ? result : result.setUpdateReply(reply)).build();
        });
  }

  private static QueryResult rejectUnknownUpdate(SignalTask update) {
    return QueryPlanner.buildFailure(
        RESULT_CODE_TASK_NOT_FOUND,
        "The update with update_id=%s of the task with id=%s is no longer saved."
            .formatted(update.getSignalId(), update.getTaskId()));
  }
}
