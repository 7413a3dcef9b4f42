package dev.baton.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code baton} command. */
@Command(
    name = "baton",
    description = "A durable task runner that survives the loss of a region.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      CommandLine.HelpCommand.class,
      ServerCommand.class,
      WorkerCommand.class,
    })
public final class BatonCommand {
  private BatonCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BatonCommand()).execute(arguments));
  }
}
