package dev.baton.harness.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.cluster.BatonSystem;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.CoreAllocation;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.cluster.SystemUnderTest;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.LoopbackNetwork;
import dev.baton.harness.network.NamespaceNetwork;
import dev.baton.harness.network.Network;
import dev.baton.harness.network.Topology;
import dev.baton.harness.record.Recording;
import dev.baton.harness.report.Report;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.system.Sandbox;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.ExecutionException;

/**
 * The process that runs one scenario and prints its report. The arguments are a {@link RunRequest}
 * as JSON, and whether the process is in a sandbox.
 */
public final class ScenarioMain {
  private static final SystemUnderTest.Factory SYSTEM_FACTORY =
      ServiceLoader.load(SystemUnderTest.Factory.class).findFirst().orElse(BatonSystem::new);

  private ScenarioMain() {}

  public static void main(String[] arguments) throws IOException {
    Sandbox.exitWithParent();
    RunRequest request = new ObjectMapper().readValue(arguments[0], RunRequest.class);
    RunDirectory directory = RunDirectory.createDirectory(request.outputDirectory());
    Path logFile =
        Files.createDirectories(directory.getLogDirectory()).resolve("load-generator.log");
    System.setErr(new PrintStream(logFile.toFile(), UTF_8));
    boolean passed = false;
    try {
      RunDescription run = runOnCluster(request, directory, Boolean.parseBoolean(arguments[1]));
      Report report =
          SYSTEM_FACTORY.createReport(
              run, List.of(new Recording(directory.getRecordDirectory(), 0)));
      publishReport(report, request, directory);
      passed = report.passed();
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException failure) {
      Files.writeString(
          directory.root().resolve("error.txt"), Throwables.getStackTraceAsString(failure));
      printDirectory(directory);
      System.out.println("FAILED: " + Throwables.getRootCause(failure).getMessage());
    }
    System.exit(passed ? 0 : 1);
  }

  private static RunDescription runOnCluster(
      RunRequest request, RunDirectory directory, boolean isInSandbox)
      throws IOException, InterruptedException, ExecutionException {
    Scenario scenario = request.loadScenario();
    long seed = scenario.workload().seed();
    List<HostId> hosts = Topology.listHosts(scenario.cluster().serversPerRegion());
    var cores = new CoreAllocation(request.cores(), scenario.cluster());
    System.out.printf(
        "%s: %.0f calls/s for %d s, seed %d.%nStarting %d servers and their workers in regions a, b and c (%s)...%n",
        request.name(),
        scenario.workload().computeCallsPerSecond(),
        scenario.duration().toSeconds(),
        seed,
        hosts.size(),
        cores.isPinned() ? scenario.cluster().coresPerRegion() + " cores each" : "shared cores");
    try (var scope = new ResourceScope()) {
      Network network =
          scope.register(
              isInSandbox
                  ? new NamespaceNetwork(hosts, scenario.network(), seed)
                  : new LoopbackNetwork(hosts));
      var layout = new ClusterLayout(scenario.cluster(), scenario.providers(), network, directory);
      Path recordDirectory = Files.createDirectories(directory.getRecordDirectory());
      var cluster = new TestCluster(layout, SYSTEM_FACTORY, cores, seed, recordDirectory, scope);
      return new ScenarioRunner(scenario, cluster, recordDirectory, scope).runScenario(request);
    }
  }

  private static void publishReport(Report report, RunRequest request, RunDirectory directory)
      throws IOException {
    if (request.reportFile() != null) {
      report.writeJson(request.reportFile());
    }
    if (request.chartFile() != null) {
      report.writeChart(request.chartFile());
    }
    if (report.passed() && directory.isTemporary()) {
      directory.deleteIfTemporary();
    } else {
      report.writeJson(directory.root().resolve("report.json"));
      report.writeChart(directory.root().resolve("chart.svg"));
      printDirectory(directory);
    }
    System.out.printf("%n%s%n", report.formatText().stripTrailing());
  }

  private static void printDirectory(RunDirectory directory) {
    System.out.println("Logs and records are in " + directory.root());
  }
}
