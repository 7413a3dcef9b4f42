package dev.baton.cli.harness;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import dev.baton.harness.scenario.RunRequest;
import dev.baton.harness.scenario.ScenarioLauncher;
import dev.baton.harness.scenario.ScenarioOverrides;
import dev.baton.harness.scenario.ScenarioSuite;
import dev.baton.harness.system.ProcessStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code baton fault-test} command. */
@Command(
    name = "fault-test",
    description =
        "Starts a test cluster, runs a scenario's load and faults, and checks the history.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every promise and expectation held.",
      "1:A scenario failed or is invalid.",
      "3:A scenario needs namespaces, which this machine does not offer."
    })
public final class FaultTestCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "SCENARIO.yaml",
      description = "One scenario, or several for a table of results.")
  private List<Path> scenarioFiles;

  @Option(names = "--report", paramLabel = "FILE.json", description = "Writes the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--chart",
      paramLabel = "FILE.svg",
      description = "Draws calls/s, overdue tasks and unresolved effects over time.")
  private @Nullable Path chartFile;

  @Option(
      names = "--rate",
      paramLabel = "CALLS",
      description =
          "Provider calls per second. Starts, reads, task counts and query caps scale with it.")
  private @Nullable Double callsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The measured time, such as 90s. The times of the faults scale with it.")
  private @Nullable String duration;

  @Option(
      names = "--seed",
      paramLabel = "NUMBER",
      description = "The seed of the workload, providers, network and random faults.")
  private @Nullable Long seed;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      defaultValue = "a",
      description = "The region that fails where the scenario names region a: a, b or c.")
  private String region;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Replaces a value of the scenario, such as cluster.workers_per_server=2.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--server-java-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. {process} stands for the process's name.")
  private List<String> serverJavaOptions = new ArrayList<>();

  @Option(
      names = "--worker-java-option",
      paramLabel = "OPTION",
      description = "A JVM option for the workers.")
  private List<String> workerJavaOptions = new ArrayList<>();

  @Option(
      names = "--jobs",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "How many scenarios run at once, each on its own share of the cores.")
  private int jobCount;

  @Mixin private OutputDirectoryOption outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    var overrides =
        new ScenarioOverrides(
            callsPerSecond, duration, seed, region, settings, serverJavaOptions, workerJavaOptions);
    if (scenarioFiles.size() > 1) {
      checkArgument(
          reportFile == null && chartFile == null,
          "--report and --chart need a single scenario; use --output-dir for several");
      return new ScenarioSuite(scenarioFiles, overrides, jobCount, System.out)
          .runScenarios(outputDirectory.path)
          .getExitCode();
    }
    Path file = scenarioFiles.getFirst();
    var request =
        new RunRequest(
            MoreFiles.getNameWithoutExtension(file),
            file.toUri(),
            overrides,
            ProcessStatus.listAllowedCores(),
            outputDirectory.path,
            reportFile,
            chartFile);
    return ScenarioLauncher.runScenario(request, System.out).getExitCode();
  }
}
