package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;

import dev.baton.core.apply.CommandResults;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Follows a shard's leader. Repeating an attempt is safe, because all have one request ID. */
final class RoutedCommand extends RoutedRequest<CommandResult> {
  private final Command command;

  RoutedCommand(int shard, Command command, RouterParts parts, PendingRequests queue) {
    super(shard, parts, queue);
    this.command =
        command.getRequestId() != 0
            ? command
            : command.toBuilder().setRequestId(ThreadLocalRandom.current().nextLong()).build();
  }

  @Override
  @Nullable String selectTarget(
      @Nullable String leaderName, List<String> unansweredNodeNames, long nowNanos) {
    return leaderName;
  }

  @Override
  CompletableFuture<CommandResult> sendAttempt(String nodeName) {
    return parts.client().sendCommand(nodeName, shard, command, QUORUM_TIMEOUT);
  }

  /** OVERLOADED tells the client that nothing was saved. */
  @Override
  boolean acceptOverloadRefusal(String nodeName, boolean mayHaveApplied) {
    return !mayHaveApplied;
  }

  @Override
  Duration getTimeout(@Nullable String leaderName, boolean hasUnansweredAttempt) {
    return QUORUM_TIMEOUT;
  }

  @Override
  ResultCode getCode(CommandResult attemptResult) {
    return attemptResult.getCode();
  }

  @Override
  CommandResult buildTimeoutResult(boolean mayHaveApplied) {
    return mayHaveApplied
        ? CommandResults.buildRejection(
            RESULT_CODE_COMMIT_UNKNOWN,
            "No majority of shard=%d confirmed the request in time. It may have been saved: repeat it in any region.",
            shard)
        : CommandResults.buildRejection(
            RESULT_CODE_NO_QUORUM,
            "This server reaches no leader of shard=%d. Nothing was saved: try another region.",
            shard);
  }
}
