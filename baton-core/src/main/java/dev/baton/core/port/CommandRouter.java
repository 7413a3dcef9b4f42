package dev.baton.core.port;

import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import java.util.function.Consumer;

/** Delivers commands to the current leader of a shard, on whichever server that is. */
@FunctionalInterface
public interface CommandRouter {
  /** Does not block. Calls {@code callback} exactly once, on any thread, within 2 seconds. */
  void submitCommand(int shard, Command command, Consumer<CommandResult> callback);
}
