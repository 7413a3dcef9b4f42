package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;

import dev.baton.core.apply.CommandResults;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Repeats each command at random servers until its handler accepts a result. */
final class RepeatedCommands {
  private static final int RETRY_INTERVAL_MILLIS = 200;

  private final Set<Command> openCommands = new HashSet<>();
  private final Cluster cluster;

  RepeatedCommands(Cluster cluster) {
    this.cluster = cluster;
  }

  boolean isIdle() {
    return openCommands.isEmpty();
  }

  /** Runs {@code action} once, after the first result that is OK or DUPLICATE. */
  void submitUntilSaved(Command.Builder builder, Runnable action) {
    Command command = builder.build();
    submitUntil(
        command,
        result -> {
          boolean isSaved =
              CommandResults.isOk(result) || result.getCode() == RESULT_CODE_DUPLICATE;
          if (isSaved && openCommands.remove(command)) {
            action.run();
          }
          return isSaved;
        });
  }

  /** {@code isFinal} sees every result, also those that follow the first final one. */
  void submitUntil(Command command, Predicate<CommandResult> isFinal) {
    openCommands.add(command);
    submitCommand(command, isFinal);
  }

  private void submitCommand(Command command, Predicate<CommandResult> isFinal) {
    if (!openCommands.contains(command)) {
      return;
    }
    cluster.scheduler.scheduleTask(RETRY_INTERVAL_MILLIS, () -> submitCommand(command, isFinal));
    ServerProcess server = cluster.drawServer();
    server.thread.execute(
        () ->
            server.shard.submitCommand(
                command,
                result -> {
                  if (isFinal.test(result)) {
                    openCommands.remove(command);
                  }
                }));
  }
}
