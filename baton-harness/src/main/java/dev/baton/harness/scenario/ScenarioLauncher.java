package dev.baton.harness.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.cluster.CoreAllocation;
import dev.baton.harness.cluster.JavaOptions;
import dev.baton.harness.system.Commands;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.system.Sandbox;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Runs a scenario in a {@link ScenarioMain} process, inside a sandbox if the machine allows. */
public final class ScenarioLauncher {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);

  private ScenarioLauncher() {}

  /** Throws {@link IllegalArgumentException} if the scenario is invalid. */
  public static RunOutcome runScenario(RunRequest request, PrintStream output)
      throws IOException, InterruptedException {
    Scenario scenario = request.loadScenario();
    request.prepareOutputs();
    Optional<String> unavailableReason =
        Sandbox.findUnavailableReason(scenario.listSandboxDevices());
    if (unavailableReason.isPresent()) {
      if (scenario.needsNamespaces()) {
        output.printf(
            "Not run: the scenario needs Linux user namespaces, but %s%n", unavailableReason.get());
        return RunOutcome.UNSUPPORTED;
      }
      output.printf(
          "Network namespaces are not available (%s).%nRunning on loopback: there is no delay between regions, and a crash resets connections.%n",
          unavailableReason.get());
    }
    Process process =
        new ProcessBuilder(buildCommand(request, scenario, unavailableReason.isEmpty()))
            .redirectErrorStream(true)
            .start();
    try (var scope = new ResourceScope()) {
      scope.register(() -> stopProcess(process));
      process.getInputStream().transferTo(output);
      return process.waitFor() == 0 ? RunOutcome.PASSED : RunOutcome.FAILED;
    }
  }

  private static List<String> buildCommand(
      RunRequest request, Scenario scenario, boolean usesSandbox) throws IOException {
    var cores = new CoreAllocation(request.cores(), scenario.cluster());
    List<String> command =
        JavaCommand.buildCommand(
            new JavaOptions(cores).listLoadGeneratorOptions(),
            ScenarioMain.class.getName(),
            List.of(new ObjectMapper().writeValueAsString(request), Boolean.toString(usesSandbox)));
    return Commands.joinWords(
        cores.getHarnessCommandPrefix(), usesSandbox ? Sandbox.wrapCommand(command) : command);
  }

  private static void stopProcess(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (!process.waitFor(CLEANUP_TIMEOUT)) {
      process.destroyForcibly();
    }
  }
}
