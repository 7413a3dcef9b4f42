package dev.baton.harness.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Builds and runs external commands. */
public final class Commands {
  private Commands() {}

  public static List<String> joinWords(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Runs the command to its end and returns its output, or throws unless it exits with 0. */
  @CanIgnoreReturnValue
  public static String runCommand(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          "%s exited with %d: %s".formatted(command.getFirst(), exitCode, output));
    }
    return output;
  }
}
