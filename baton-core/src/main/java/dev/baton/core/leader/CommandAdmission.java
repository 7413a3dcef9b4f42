package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskType;
import org.jspecify.annotations.Nullable;

/** Refuses commands while a leader's log or workers are overloaded. */
record CommandAdmission(LeaderContext context, StartAdmission starts) {
  /** Starts are refused first, so that running tasks keep the log's capacity. */
  private static final long MAX_QUEUED_BYTES_FOR_STARTS = 8 << 20;

  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Returns null if {@code command} is admitted. A start then counts toward the rate limit. */
  @Nullable CommandResult findRefusal(Command command, WorkerDirectory workers) {
    int shard = context.settings().shard();
    long queuedBytes = context.proposals().getQueuedBytes();
    if (queuedBytes > (command.hasStartTask() ? MAX_QUEUED_BYTES_FOR_STARTS : MAX_QUEUED_BYTES)) {
      return CommandResults.buildRejection(
          RESULT_CODE_OVERLOADED,
          "The journal of shard=%d has queued_bytes=%d.",
          shard,
          queuedBytes);
    }
    return command.hasStartTask()
        ? findStartRefusal(command.getStartTask().getSpecification(), workers)
        : null;
  }

  private @Nullable CommandResult findStartRefusal(
      TaskSpecification task, WorkerDirectory workers) {
    int shard = context.settings().shard();
    long workerDelayMillis =
        workers.findQueueingDelayMillis(
            TaskType.newBuilder()
                .setName(task.getType())
                .setVersion(task.getTypeVersion())
                .build());
    long commitDelayMillis = NANOSECONDS.toMillis(context.proposals().getQueueingDelayNanos());
    Load load =
        Load.selectHigher(
            new Load(Load.Signal.COMMIT_DELAY, commitDelayMillis),
            new Load(Load.Signal.WORKER_DELAY, workerDelayMillis));
    return starts.tryAdmitStart(load, context.clock().getMillis())
        ? null
        : CommandResults.buildRejection(
            RESULT_CODE_OVERLOADED,
            "The leader of shard=%d limits new tasks: %s.",
            shard,
            load.describeCause());
  }
}
