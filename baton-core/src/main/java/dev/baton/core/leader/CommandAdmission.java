package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import org.jspecify.annotations.Nullable;

/** Refuses commands while a leader's log is overloaded. */
record CommandAdmission(LeaderContext context, StartAdmission starts) {
  /** Starts are refused first, so that running tasks keep the log's capacity. */
  private static final long MAX_QUEUED_BYTES_FOR_STARTS = 8 << 20;

  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Returns null if {@code command} is admitted. A start then counts toward the rate limit. */
  @Nullable CommandResult findRefusal(Command command) {
    int shard = context.settings().shard();
    long queuedBytes = context.proposals().getQueuedBytes();
    if (queuedBytes > (command.hasStartTask() ? MAX_QUEUED_BYTES_FOR_STARTS : MAX_QUEUED_BYTES)) {
      return CommandResults.buildRejection(
          RESULT_CODE_OVERLOADED,
          "The journal of shard=%d has queued_bytes=%d.",
          shard,
          queuedBytes);
    }
    long delayNanos = context.proposals().getQueueingDelayNanos();
    if (command.hasStartTask() && !starts.tryAdmitStart(delayNanos, context.clock().getMillis())) {
      return CommandResults.buildRejection(
          RESULT_CODE_OVERLOADED,
          "The commits of shard=%d are delayed by %d ms, so it limits new tasks.",
          shard,
          NANOSECONDS.toMillis(delayNanos));
    }
    return null;
  }
}
