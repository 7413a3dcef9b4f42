package dev.baton.cli.client;

import java.io.Console;
import picocli.CommandLine.Option;

/** The options of the commands that show a preview before they act. */
final class ConfirmationOptions {
  @Option(names = "--dry-run", description = "Shows the preview, and changes nothing.")
  boolean isDryRun;

  @Option(names = "--yes", description = "Proceeds after the preview without asking.")
  private boolean isConfirmed;

  /** Without a terminal, only --yes confirms. */
  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null without a terminal.
  boolean confirmAction(String action, int count, String pluralNoun) {
    if (isConfirmed) {
      return true;
    }
    Console console = System.console();
    return console != null
        && console.isTerminal()
        && "yes".equals(console.readLine("Type yes to %s %d %s: ", action, count, pluralNoun));
  }
}
