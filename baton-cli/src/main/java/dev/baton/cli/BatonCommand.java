package dev.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import dev.baton.cli.client.ClusterCommand;
import dev.baton.cli.client.EffectCommand;
import dev.baton.cli.client.ProviderCommand;
import dev.baton.cli.client.ScheduleCommand;
import dev.baton.cli.client.TaskCommand;
import dev.baton.cli.harness.DemoCommand;
import dev.baton.cli.harness.DevCommand;
import dev.baton.cli.harness.DistributedTestCommand;
import dev.baton.cli.harness.FaultTestCommand;
import dev.baton.cli.harness.TripWorkerCommand;
import dev.baton.protocol.Durations;
import java.io.PrintWriter;
import java.lang.reflect.AnnotatedElement;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code baton} command. */
@Command(
    name = "baton",
    description = "A durable task runner that survives the loss of a region.",
    mixinStandardHelpOptions = true,
    versionProvider = BatonCommand.VersionProvider.class,
    scope = ScopeType.INHERIT)
public final class BatonCommand {
  private static final ImmutableList<Class<?>> SUBCOMMANDS =
      ImmutableList.of(
          DemoCommand.class,
          DevCommand.class,
          FaultTestCommand.class,
          TripWorkerCommand.class,
          DistributedTestCommand.class,
          ServerCommand.class,
          WorkerCommand.class,
          TaskCommand.class,
          ScheduleCommand.class,
          EffectCommand.class,
          ProviderCommand.class,
          ClusterCommand.class,
          CreateAotCacheCommand.class);
  private static final ImmutableList<String> CLIENT_COMMAND_NAMES =
      ImmutableList.of("task", "schedule", "effect", "provider", "cluster");

  private BatonCommand() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && CLIENT_COMMAND_NAMES.contains(arguments[0])) {
      ClientPreloader.startPreloading();
    }
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  static CommandLine createCommandLine(String... arguments) {
    var commandLine =
        new CommandLine(new BatonCommand()).addSubcommand(CommandLine.HelpCommand.class);
    for (Class<?> commandClass : selectCommands(SUBCOMMANDS, arguments, 0)) {
      commandLine.addSubcommand(createSubcommand(commandClass, arguments));
    }
    return commandLine
        // An argument that starts with @ is a task ID or names a JSON file.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .registerConverter(String.class, BatonCommand::checkDecodedText)
        .registerConverter(Duration.class, BatonCommand::convertDuration)
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .setExecutionStrategy(BatonCommand::executeCommand)
        .setParameterExceptionHandler((error, _) -> ErrorHandler.reportUsageError(error))
        .setExecutionExceptionHandler(
            (failure, command, _) -> ErrorHandler.reportFailure(failure, command));
  }

  private static int executeCommand(CommandLine.ParseResult arguments) {
    int exitCode = new CommandLine.RunLast().execute(arguments);
    CommandLine command = arguments.commandSpec().commandLine();
    return command.getOut().checkError() ? ErrorHandler.reportOutputError(command) : exitCode;
  }

  /** Adds the command methods that {@code commandClass} does not let picocli add. */
  private static CommandLine createSubcommand(Class<?> commandClass, String[] arguments) {
    var subcommand = new CommandLine(commandClass);
    if (!subcommand.getCommandSpec().isAddMethodSubcommands()) {
      selectCommands(CommandLine.getCommandMethods(commandClass, null), arguments, 1)
          .forEach(subcommand::addSubcommand);
    }
    return subcommand;
  }

  /**
   * Returns the command that {@code arguments[nameIndex]} names, or else all {@code commands}.
   * picocli inspects each added command by reflection, even if it does not run.
   */
  private static <T extends AnnotatedElement> List<T> selectCommands(
      List<T> commands, String[] arguments, int nameIndex) {
    for (T command : commands) {
      if (nameIndex < arguments.length
          && command.getAnnotation(Command.class).name().equals(arguments[nameIndex])) {
        return List.of(command);
      }
    }
    return commands;
  }

  /** The JVM replaces bytes that the locale cannot decode, which would make different IDs equal. */
  private static String checkDecodedText(String text) {
    if (text.contains("\uFFFD")) {
      throw new CommandLine.TypeConversionException(
          "the text is not valid in the locale's encoding; set LC_ALL=C.UTF-8");
    }
    return text;
  }

  private static Duration convertDuration(String text) {
    try {
      return Durations.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Reads the version from the JAR's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"baton " + BatonCommand.class.getPackage().getImplementationVersion()};
    }
  }
}
