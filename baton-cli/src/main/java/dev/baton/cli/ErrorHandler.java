package dev.baton.cli;

import dev.baton.cli.client.ExitCodes;
import dev.baton.cli.client.Output;
import dev.baton.sdk.BatonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports an error that the user can fix as a message, and only a defect as a stack trace. */
final class ErrorHandler {
  private ErrorHandler() {}

  static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    printMessage(command, String.valueOf(error.getMessage()));
    if (!UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
      command.usage(command.getErr());
    }
    return ExitCode.USAGE;
  }

  static int reportOutputError(CommandLine command) {
    printMessage(command, "cannot write to standard output");
    return ExitCode.SOFTWARE;
  }

  static int reportFailure(Exception failure, CommandLine command) throws Exception {
    String message = findUserMessage(failure);
    if (message == null) {
      throw failure;
    }
    printMessage(command, message);
    return failure instanceof BatonException refusal
        ? ExitCodes.convertErrorCode(refusal.getCode())
        : ExitCode.SOFTWARE;
  }

  private static @Nullable String findUserMessage(Exception failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case NotDirectoryException e -> e.getFile() + ": not a directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": the file already exists";
      case BatonException _, IllegalArgumentException _, IOException _, UncheckedIOException _ ->
          Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      default -> null;
    };
  }

  private static void printMessage(CommandLine command, String message) {
    ("baton: " + message).lines().map(Output::escapeText).forEach(command.getErr()::println);
  }
}
