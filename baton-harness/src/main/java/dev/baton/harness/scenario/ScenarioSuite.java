package dev.baton.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.network.NamespaceNetwork;
import dev.baton.harness.system.ProcessStatus;
import dev.baton.harness.system.Sandbox;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs several scenarios, {@code jobCount} at a time on separate cores, and prints a table. */
public final class ScenarioSuite {
  private final List<Path> files;
  private final ScenarioOverrides overrides;
  private final int jobCount;
  private final PrintStream output;
  private final BlockingQueue<List<Integer>> freeCoreSets;
  private final String rowFormat;

  /** Throws {@link IllegalArgumentException} if any scenario is invalid. */
  public ScenarioSuite(
      List<Path> files, ScenarioOverrides overrides, int jobCount, PrintStream output) {
    this.files = files;
    this.overrides = overrides;
    this.jobCount = jobCount;
    this.output = output;
    files.forEach(file -> ScenarioLoader.loadScenario(file.toUri(), overrides));
    List<String> names = files.stream().map(MoreFiles::getNameWithoutExtension).toList();
    checkArgument(
        names.stream().distinct().count() == names.size(),
        "The scenario names %s are not distinct",
        names);
    rowFormat = "%-" + names.stream().mapToInt(String::length).max().orElseThrow() + "s  %s%n";

    List<Integer> cores = ProcessStatus.listAllowedCores();
    checkArgument(
        jobCount == 1 || (jobCount > 1 && jobCount <= cores.size()),
        "--jobs=%s, expected 1 to the number of cores",
        jobCount);
    checkArgument(
        jobCount == 1
            || Sandbox.findUnavailableReason(List.of(NamespaceNetwork.TUN_DEVICE)).isEmpty(),
        "--jobs=%s needs network namespaces, because on loopback all runs use the same ports",
        jobCount);
    freeCoreSets =
        new LinkedBlockingQueue<>(
            jobCount == 1
                ? List.of(cores)
                : Lists.partition(cores, cores.size() / jobCount).subList(0, jobCount));
  }

  /** Returns the worst outcome. Rows are printed as the scenarios end. */
  public RunOutcome runScenarios(@Nullable Path outputDirectory)
      throws IOException, InterruptedException, ExecutionException {
    RunDirectory directory = RunDirectory.createDirectory(outputDirectory);
    output.printf(
        "Running %d scenarios, %d at a time. Their output is in %s%n",
        files.size(), jobCount, directory.root());
    List<Callable<RunOutcome>> runs =
        Lists.transform(files, file -> () -> runScenario(file, directory));
    var outcomes = new ArrayList<RunOutcome>();
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      for (Future<RunOutcome> run : executor.invokeAll(runs)) {
        outcomes.add(run.get());
      }
    }
    output.printf(
        "%d passed, %d failed, %d not run%n",
        Collections.frequency(outcomes, RunOutcome.PASSED),
        Collections.frequency(outcomes, RunOutcome.FAILED),
        Collections.frequency(outcomes, RunOutcome.UNSUPPORTED));
    if (outcomes.contains(RunOutcome.FAILED)) {
      return RunOutcome.FAILED;
    }
    directory.deleteIfTemporary();
    return outcomes.contains(RunOutcome.UNSUPPORTED) ? RunOutcome.UNSUPPORTED : RunOutcome.PASSED;
  }

  private RunOutcome runScenario(Path file, RunDirectory directory)
      throws IOException, InterruptedException {
    String name = MoreFiles.getNameWithoutExtension(file);
    Path outputFile = directory.root().resolve(name + ".txt");
    List<Integer> cores = freeCoreSets.take();
    try (var runOutput = new PrintStream(outputFile.toFile(), UTF_8)) {
      var request =
          new RunRequest(
              name, file.toUri(), overrides, cores, directory.root().resolve(name), null, null);
      RunOutcome outcome = ScenarioLauncher.runScenario(request, runOutput);
      output.printf(rowFormat, name, summarizeOutput(Files.readAllLines(outputFile)));
      return outcome;
    } finally {
      freeCoreSets.add(cores);
    }
  }

  /** Returns a run's verdict and its failures, because a CI job does not retain the output file. */
  static String summarizeOutput(List<String> lines) {
    return Stream.concat(
            Stream.of(lines.getLast()),
            lines.stream()
                .filter(line -> line.startsWith("Failure: ") || line.startsWith("Violation of ")))
        .collect(joining(System.lineSeparator() + "    "));
  }
}
