package dev.baton.core.apply;

import static java.util.Objects.requireNonNull;

import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.TaskProgress;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a request that a router has delivered again the result of its first delivery. */
record RequestDeduplicator(ShardState state) {
  /** A router repeats a request for under two seconds, in which a task gets few others. */
  private static final int MAX_REQUEST_ID_COUNT = 16;

  CommandResult applyOnce(Command command, Function<Command, CommandResult> applier) {
    long requestId = command.getRequestId();
    String taskId = findTaskId(command);
    if (requestId == 0 || taskId == null || state.isFormat3()) {
      return applier.apply(command);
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
    TaskProgress.Builder progress = tasks.editProgress(requireNonNull(tasks.findLiveTask(taskId)));
    List<Long> earlierIds =
        progress.getRecentRequestIdsList().stream().limit(MAX_REQUEST_ID_COUNT - 1).toList();
    progress
        .clearRecentRequestIds()
        .addRecentRequestIds(requestId)
        .addAllRecentRequestIds(earlierIds);
    return result;
  }

  private static @Nullable String findTaskId(Command command) {
    return switch (command.getKindCase()) {
      case START_TASK -> command.getStartTask().getTaskId();
      case SIGNAL_TASK -> command.getSignalTask().getTaskId();
      case RETRY_TASK -> command.getRetryTask().getTaskId();
      default -> null;
    };
  }

  private static boolean hasRequestId(@Nullable Task task, long requestId) {
    return task != null && task.getProgress().getRecentRequestIdsList().contains(requestId);
  }
}
