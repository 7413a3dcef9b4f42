package dev.baton.cli.harness;

import com.google.common.io.MoreFiles;
import dev.baton.harness.check.Times;
import dev.baton.harness.distributed.Deployment;
import dev.baton.harness.distributed.HostRunner;
import dev.baton.harness.distributed.LoadRunner;
import dev.baton.harness.distributed.RecordMerger;
import dev.baton.harness.distributed.RegionFault;
import dev.baton.harness.distributed.RegionFault.Kind;
import dev.baton.harness.report.Report;
import dev.baton.harness.scenario.RunOutcome;
import dev.baton.harness.scenario.ScenarioLoader;
import dev.baton.harness.scenario.ScenarioOverrides;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton distributed-test}. */
@Command(
    name = "distributed-test",
    description =
        "Runs one part of a scenario on each of several machines, and checks the merged records.")
public final class DistributedTestCommand {
  /** The options that must be the same on every machine. */
  static final class DeploymentOptions {
    @Option(
        names = "--scenario",
        required = true,
        paramLabel = "SCENARIO.yaml",
        description = "A scenario without faults.")
    private Path scenarioFile;

    @Option(
        names = "--server-addresses",
        required = true,
        split = ",",
        paramLabel = "ADDRESS",
        description = "The machine of each host, in the order a1, a2, ..., b1, b2, ...")
    private List<String> serverAddresses;

    @Option(
        names = "--load-addresses",
        required = true,
        split = ",",
        paramLabel = "ADDRESS",
        description =
            "The machine of each load generator. All times refer to the clock of the first.")
    private List<String> loadAddresses;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "Replaces a value of the scenario.")
    private Map<String, String> settings = new LinkedHashMap<>();

    Deployment loadDeployment() {
      var overrides = new ScenarioOverrides(null, null, null, "a", settings, List.of(), List.of());
      return new Deployment(
          ScenarioLoader.loadScenario(scenarioFile.toUri(), overrides),
          serverAddresses,
          loadAddresses);
    }
  }

  /** Has no temporary default, because {@code check} reads the directory afterwards. */
  static final class RequiredOutputDirectory {
    @Option(
        names = "--output-dir",
        required = true,
        paramLabel = "DIR",
        description = "A new or empty directory for logs and records.")
    private Path path;
  }

  /** The output of {@code init}. */
  static final class CredentialsOption {
    @Option(
        names = "--credentials-dir",
        paramLabel = "DIR",
        description = "A copy of the directory that init wrote. A secure scenario requires it.")
    private @Nullable Path path;
  }

  @Command(name = "init", description = "Writes the certificates and tokens of a secure scenario.")
  void createCredentials(
      @Mixin DeploymentOptions options,
      @Option(
              names = "--output-dir",
              required = true,
              paramLabel = "DIR",
              description = "A new or empty directory.")
          Path outputDirectory)
      throws IOException {
    options.loadDeployment().createCredentials(outputDirectory);
  }

  @Command(name = "host", description = "Runs a server and its workers until it is stopped.")
  void runHost(
      @Mixin DeploymentOptions options,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "HOST",
              description = "The host, such as a1.")
          String hostName,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "Holds the server's data. It is kept for a restart.")
          Path dataDirectory,
      @Mixin CredentialsOption credentials,
      @Mixin RequiredOutputDirectory outputDirectory)
      throws IOException, InterruptedException {
    new HostRunner(options.loadDeployment(), hostName, outputDirectory.path, credentials.path)
        .runProcesses(dataDirectory);
  }

  @Command(name = "load", description = "Runs an equal share of the workload, and its providers.")
  void runLoad(
      @Mixin DeploymentOptions options,
      @Option(
              names = "--number",
              required = true,
              paramLabel = "NUMBER",
              description = "The position in --load-addresses, from 1.")
          int loadNumber,
      @Option(
              names = "--start-time",
              required = true,
              paramLabel = "TIME",
              description =
                  "When the preload starts, such as 2027-01-08T12:00:00Z. All servers must be ready by then.")
          Instant startTime,
      @Mixin CredentialsOption credentials,
      @Mixin RequiredOutputDirectory outputDirectory)
      throws IOException, InterruptedException {
    new LoadRunner(options.loadDeployment(), loadNumber, outputDirectory.path, credentials.path)
        .runLoad(startTime);
  }

  @Command(
      name = "check",
      description = "Checks the records of a run. The exit code is 1 if it failed.")
  int checkRecords(
      @Mixin DeploymentOptions options,
      @Option(
              names = "--crash",
              paramLabel = "REGION,START,END[,HEAL]",
              description =
                  "A region that you failed between START and END, and started again at HEAL.")
          @Nullable List<String> crashes,
      @Option(
              names = "--isolation",
              paramLabel = "REGION,START,END[,HEAL]",
              description =
                  "A region that you cut off from the others, but not from the load generators.")
          @Nullable List<String> isolations,
      @Option(
              names = "--report",
              paramLabel = "FILE.json",
              description = "Writes the report as JSON.")
          @Nullable Path reportFile,
      @Parameters(
              arity = "1..*",
              paramLabel = "DIR",
              description = "The output directories of all hosts and load generators.")
          List<Path> directories)
      throws IOException {
    var merger = new RecordMerger(options.loadDeployment(), directories);
    List<RegionFault> faults =
        Stream.concat(parseFaults(Kind.CRASH, crashes), parseFaults(Kind.ISOLATION, isolations))
            .toList();
    System.out.print(merger.formatTimeTable(faults));
    Report report =
        merger.createReport(MoreFiles.getNameWithoutExtension(options.scenarioFile), faults);
    if (reportFile != null) {
      report.writeJson(reportFile);
    }
    System.out.printf(
        "The error of the load generators' clock offsets is at most %.1f ms.%n%n%s",
        (double) merger.getClockError().toNanos() / Times.MILLISECOND, report.formatText());
    return (report.passed() ? RunOutcome.PASSED : RunOutcome.FAILED).getExitCode();
  }

  private static Stream<RegionFault> parseFaults(Kind kind, @Nullable List<String> values) {
    return values == null
        ? Stream.empty()
        : values.stream().map(value -> RegionFault.parseFault(kind, value));
  }
}
