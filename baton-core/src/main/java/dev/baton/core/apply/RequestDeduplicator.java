package dev.baton.core.apply;

import static java.util.Objects.requireNonNull;

import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.wire.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a request once, although a router or a client delivers it again. */
record RequestDeduplicator(ShardState state) {
  /** For a task's retries, its other commands, an effect's acknowledgements, a shard's pauses. */
  private static final int MAX_REQUEST_ID_COUNT = 16;

  private static final int MAX_SCHEDULE_REQUEST_ID_COUNT = 256;

  CommandResult applyOnce(Command command, Function<Command, CommandResult> applier) {
    long requestId = command.getRequestId();
    String taskId = findTaskId(command);
    if (requestId == 0 || state.isFormat3()) {
      return applier.apply(command);
    }
    if (command.hasPutSchedule() || command.hasDeleteSchedule()) {
      return applyScheduleChangeOnce(command, applier);
    }
    if (taskId == null) {
      return command.hasSetProviderPaused()
          ? applyPauseOnce(command, applier)
          : applier.apply(command);
    }
    TaskTable tasks = state.getTasks();
    if (hasRequestId(tasks.findLiveTask(taskId), requestId)) {
      return CommandResults.OK;
    }
    CommandResult result = applier.apply(command);
    if (!CommandResults.isOk(result)) {
      // None of these commands changes an archived task, so only this path reads the store.
      return hasRequestId(tasks.findTask(taskId), requestId) ? CommandResults.OK : result;
    }
    boolean isRetry =
        (command.hasRetryTask() || command.hasReleaseTask()) && !state.isBeforeFormat5();
    addRequestId(
        requireNonNull(tasks.findLiveTask(taskId)),
        isRetry
            ? TaskProgress.RECENT_RETRY_IDS_FIELD_NUMBER
            : TaskProgress.RECENT_REQUEST_IDS_FIELD_NUMBER,
        requestId);
    return result;
  }

  /** As {@link #prependId}, in the packed field, because each start and signal has an ID. */
  private void addRequestId(Task task, int fieldNumber, long requestId) {
    Slice earlierIds = task.getProgress().findField(fieldNumber).getSlice();
    int keptBytes = Math.min(earlierIds.getLength(), (MAX_REQUEST_ID_COUNT - 1) * Long.BYTES);
    byte[] requestIds =
        ByteBuffer.allocate(Long.BYTES + keptBytes)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(requestId)
            .put(earlierIds.getArray(), earlierIds.getOffset(), keptBytes)
            .array();
    state.getTasks().editProgress(task).putBytes(fieldNumber, Slice.wrapArray(requestIds));
  }

  /** A request that changed nothing is remembered too, because it could undo a later one. */
  private CommandResult applyPauseOnce(Command command, Function<Command, CommandResult> applier) {
    ShardRecord.Builder record = state.editRecord();
    if (record.getRecentRequestIdsList().contains(command.getRequestId())) {
      return CommandResults.DUPLICATE;
    }
    List<Long> requestIds = prependId(command.getRequestId(), record.getRecentRequestIdsList());
    record.clearRecentRequestIds().addAllRecentRequestIds(requestIds);
    return applier.apply(command);
  }

  /** A late repeat would undo a later change. A refused request stays refused. */
  private CommandResult applyScheduleChangeOnce(
      Command command, Function<Command, CommandResult> applier) {
    ShardRecord.Builder record = state.editRecord();
    List<Long> requestIds = new ArrayList<>(record.getRecentScheduleRequestIdsList());
    if (requestIds.contains(command.getRequestId())) {
      return CommandResults.DUPLICATE;
    }
    CommandResult result = applier.apply(command);
    if (CommandResults.isOk(result) || result.equals(CommandResults.DUPLICATE)) {
      requestIds.add(command.getRequestId());
      int firstIndex = Math.max(0, requestIds.size() - MAX_SCHEDULE_REQUEST_ID_COUNT);
      record
          .clearRecentScheduleRequestIds()
          .addAllRecentScheduleRequestIds(requestIds.subList(firstIndex, requestIds.size()));
    }
    return result;
  }

  static List<Long> prependId(long requestId, List<Long> earlierIds) {
    return Stream.concat(Stream.of(requestId), earlierIds.stream())
        .limit(MAX_REQUEST_ID_COUNT)
        .toList();
  }

  private static @Nullable String findTaskId(Command command) {
    return switch (command.getKindCase()) {
      case START_TASK -> command.getStartTask().getTaskId();
      case SIGNAL_TASK -> command.getSignalTask().getTaskId();
      case RETRY_TASK -> command.getRetryTask().getTaskId();
      case RELEASE_TASK -> command.getReleaseTask().getTaskId();
      default -> null;
    };
  }

  private static boolean hasRequestId(@Nullable Task task, long requestId) {
    return task != null
        && (containsId(task, TaskProgress.RECENT_REQUEST_IDS_FIELD_NUMBER, requestId)
            || containsId(task, TaskProgress.RECENT_RETRY_IDS_FIELD_NUMBER, requestId));
  }

  private static boolean containsId(Task task, int fieldNumber, long requestId) {
    Slice requestIds = task.getProgress().findField(fieldNumber).getSlice();
    for (int index = 0; index < requestIds.getLength(); index += Long.BYTES) {
      if (requestIds.getLong(index) == requestId) {
        return true;
      }
    }
    return false;
  }
}
