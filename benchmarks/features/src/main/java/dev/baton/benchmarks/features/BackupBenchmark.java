package dev.baton.benchmarks.features;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.baton.harness.system.Directories;
import dev.baton.server.security.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;

/** Times the backup commands, without a rate limit, on a cluster with finished tasks. */
final class BackupBenchmark {
  private final HttpInterface http;
  private final CliInterface cli;
  private final Timings timings;
  private final Path clusterDirectory;
  private final Path backupDirectory;
  private int taskCount;

  BackupBenchmark(Environment environment) {
    http = environment.http();
    cli = new CliInterface(environment.cluster());
    timings = environment.timings();
    clusterDirectory = environment.cluster().getDirectory();
    backupDirectory = clusterDirectory.resolve("data/backups");
  }

  void measureCounts(List<Integer> taskCounts) throws Exception {
    for (int newTaskCount : new TreeSet<>(taskCounts)) {
      addTasks(newTaskCount);
      timings.measureIdleUse();
      measureBackup("A whole backup");
      measureBackup("A further backup without new tasks");
      String source = "--from=" + backupDirectory;
      measureRestore(
          source, measureCommand("Verify", "cluster", "verify-backup", source, "--json"));
      Directories.deleteDirectory(backupDirectory);
    }
  }

  private void addTasks(int newTaskCount) throws Exception {
    Concurrency.runAll(
        newTaskCount - taskCount,
        Concurrency.THREAD_COUNT,
        index ->
            http.startPlan(
                "task-" + (taskCount + index),
                TaskShape.formatPlan(TaskShape.USUAL.formatParallelCalls())));
    taskCount = newTaskCount;
    http.waitUntilAllFinished();
  }

  private void measureBackup(String feature) throws Exception {
    measureCommand(
        feature,
        "cluster",
        "backup",
        "--output=" + backupDirectory,
        "--max-mib-per-second=100000",
        "--json");
  }

  private void measureRestore(String source, JsonNode verification) throws Exception {
    Path dataDirectory = clusterDirectory.resolve("data/restored");
    measureCommand(
        "Restore one server",
        "cluster",
        "restore",
        source,
        "--config=" + writeRestoredConfig(verification.path("new_cluster_id")),
        "--node=a",
        "--data-dir=" + dataDirectory,
        "--json");
    Directories.deleteDirectory(dataDirectory);
  }

  private Path writeRestoredConfig(JsonNode clusterId) throws IOException {
    var mapper = new YAMLMapper();
    var config =
        (ObjectNode)
            mapper.readTree(clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE).toFile());
    Path configFile = clusterDirectory.resolve("restored.yaml");
    mapper.writeValue(configFile.toFile(), config.set("cluster_id", clusterId));
    return configFile;
  }

  /** Returns the command's JSON output, which has the sizes of the backup. */
  private JsonNode measureCommand(String feature, String... arguments) throws Exception {
    var output = new AtomicReference<>("");
    timings.measureOnce(
        feature,
        cli.getName(),
        taskCount + " tasks",
        () -> output.set(cli.runCommand("", arguments)));
    JsonNode result = new ObjectMapper().readTree(output.get());
    System.err.println(result);
    return result;
  }
}
