package dev.baton.cli.client;

import java.io.Console;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that change every task that matches a filter. */
final class BulkOptions {
  @Mixin ClientOptions client;
  @Mixin TaskFilterOptions filter;
  @Mixin ReasonOption reason;

  @Option(names = "--dry-run", description = "Shows the matching tasks, and changes none.")
  boolean isDryRun;

  @Option(names = "--yes", description = "Proceeds after the preview without asking.")
  private boolean isConfirmed;

  @Option(
      names = "--max-per-second",
      paramLabel = "COUNT",
      defaultValue = "1000",
      description = "Default: ${DEFAULT-VALUE}, which is also a server's limit.")
  int maxTasksPerSecond;

  /** Without a terminal, only --yes confirms. */
  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null without a terminal.
  boolean confirmAction(String action, int taskCount) {
    if (isConfirmed) {
      return true;
    }
    Console console = System.console();
    return console != null
        && console.isTerminal()
        && "yes".equals(console.readLine("Type yes to %s %d tasks: ", action, taskCount));
  }
}
