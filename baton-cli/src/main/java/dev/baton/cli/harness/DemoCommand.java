package dev.baton.cli.harness;

import com.google.common.io.Resources;
import dev.baton.harness.scenario.RunRequest;
import dev.baton.harness.scenario.ScenarioLauncher;
import dev.baton.harness.scenario.ScenarioOverrides;
import dev.baton.harness.system.ProcessStatus;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code baton demo} command. */
@Command(
    name = "demo",
    description = "Runs bookings on three local regions, crashes one, and checks the result.")
public final class DemoCommand implements Callable<Integer> {
  private static final String INTRODUCTION =
      """
      Booking tasks call four simulated providers from three regions, and then one region crashes.
      Watch "overdue" (tasks with a call over 1 s late) and "unresolved" (calls with an unknown
      outcome) rise and return to zero. The verdict uses only what clients and providers recorded.
      """;

  @Mixin private OutputDirectoryOption outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, URISyntaxException {
    System.out.println(INTRODUCTION);
    URI scenario = Resources.getResource(DemoCommand.class, "demo.yaml").toURI();
    var request =
        new RunRequest(
            "demo",
            scenario,
            ScenarioOverrides.NONE,
            ProcessStatus.listAllowedCores(),
            outputDirectory.path,
            null,
            null);
    return ScenarioLauncher.runScenario(request, System.out).getExitCode();
  }
}
