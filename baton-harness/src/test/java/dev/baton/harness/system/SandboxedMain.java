package dev.baton.harness.system;

import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs the assertions in a test class's main method inside a sandbox. */
public final class SandboxedMain {
  private SandboxedMain() {}

  public static void runMain(Class<?> mainClass, Path device, String... arguments)
      throws IOException {
    assumeThat(Sandbox.findUnavailableReason(List.of(device))).isEmpty();
    Commands.runCommand(
        Sandbox.wrapCommand(
            JavaCommand.buildCommand(
                JavaCommand.LOW_OVERHEAD_OPTIONS, mainClass.getName(), List.of(arguments))));
  }
}
