package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.server.backup.BackupManifest;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.server.backup.BackupReader;
import dev.baton.server.backup.BackupRestorer;
import dev.baton.server.backup.BackupWriter;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The subcommands of {@code baton cluster} that write and read backups. */
final class BackupCommand {
  private static final double MIB = 1 << 20;

  private BackupCommand() {}

  @Command(
      name = "backup",
      description = {
        "Adds a consistent copy of the running cluster to a directory.",
        "It copies only the files that the directory lacks, so a repetition resumes."
      })
  static final class Backup implements Callable<Integer> {
    @Mixin private ClientOptions options;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "An empty directory, or one with backups of this cluster.")
    private Path outputDirectory;

    @Option(
        names = "--keep",
        paramLabel = "COUNT",
        description = "After a success, deletes all but this many backups. Default: deletes none.")
    private int keptCount = Integer.MAX_VALUE;

    @Option(
        names = "--max-mib-per-second",
        paramLabel = "RATE",
        defaultValue = "50",
        description = "Limits the reads from all servers together. Default: ${DEFAULT-VALUE}.")
    private double maxMibPerSecond;

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkArgument(keptCount > 0, "--keep=%s must be positive", keptCount);
      checkArgument(
          maxMibPerSecond > 0, "--max-mib-per-second=%s must be positive", maxMibPerSecond);
      Output output = options.createOutput();
      try (ApiClient client = options.openClient();
          var writer =
              new BackupWriter(outputDirectory, readOrigin(client), output::printWarning)) {
        var run = new BackupRun(client, writer, output, maxMibPerSecond * MIB);
        BackupManifest manifest = run.takeBackup();
        output.printConfirmation(
            describeBackup(manifest).put("copied_bytes", run.getCopiedBytes()),
            "Backup %d holds every write before %s. It has %.1f MiB, or %.1f MiB compressed. %.1f MiB were copied."
                .formatted(
                    manifest.number(),
                    manifest.time(),
                    manifest.sumBytes(StoredFile::sizeBytes) / MIB,
                    manifest.sumBytes(StoredFile::storedBytes) / MIB,
                    run.getCopiedBytes() / MIB));
        List<Integer> deletedNumbers = writer.pruneBackups(keptCount);
        if (!deletedNumbers.isEmpty() && !output.printsJson()) {
          output.printLine("Deleted the backups " + deletedNumbers);
        }
        return ExitCodes.SUCCESS;
      }
    }

    private static BackupWriter.Origin readOrigin(ApiClient client) throws InterruptedException {
      JsonNode sources = client.getJson(BackupRun.SOURCES_PATH);
      return new BackupWriter.Origin(
          sources.path("cluster_name").asText(),
          sources.path("cluster_id").asText(),
          sources.path("directory_format").asInt());
    }
  }

  /** The options of the commands that read a directory of backups, and call no server. */
  static final class ReadOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIR",
        description = "The --output of `baton cluster backup`. It is not changed.")
    private Path directory;

    @Option(names = "--json", description = "Prints JSON instead of text.")
    private boolean printsJson;

    BackupReader createReader() {
      return new BackupReader(directory);
    }

    Output createOutput() {
      return new Output(command.commandLine().getOut(), command.commandLine().getErr(), printsJson);
    }
  }

  @Command(name = "list-backups", description = "Lists the complete backups in a directory.")
  static final class ListBackups implements Callable<Integer> {
    @Mixin private ReadOptions options;

    @Override
    public Integer call() throws IOException {
      BackupReader reader = options.createReader();
      Output output = options.createOutput();
      ObjectNode document = ApiClient.createObject();
      ArrayNode backups = document.putArray("backups");
      int exitCode = ExitCodes.SUCCESS;
      for (int number : reader.listNumbers()) {
        try {
          backups.add(describeBackup(reader.readManifest(number)));
        } catch (IOException e) {
          output.printWarning(String.valueOf(e.getMessage()));
          exitCode = ExitCodes.FAILURE;
        }
      }
      output.printDocument(
          document,
          () ->
              output.printTable(
                  backups,
                  List.of("number", "time", "cluster_name", "size_bytes", "stored_bytes")));
      return exitCode;
    }
  }

  @Command(
      name = "verify-backup",
      description = "Builds each store of a backup in a temporary directory, and reads all of it.")
  static final class Verify implements Callable<Integer> {
    @Mixin private ReadOptions options;

    @Option(names = "--backup", paramLabel = "NUMBER", description = "Default: the latest.")
    private @Nullable Integer number;

    @Option(
        names = "--work-dir",
        paramLabel = "DIR",
        description = "Needs space for four shards. Default: the directory for temporary files.")
    private @Nullable Path workDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var restorer = BackupRestorer.selectBackup(options.createReader(), number, null);
      BackupRestorer.Result result =
          restorer.verifyBackup(
              requireNonNullElse(workDirectory, Path.of(System.getProperty("java.io.tmpdir"))));
      BackupManifest manifest = restorer.manifest();
      String clusterId = manifest.generateClusterId();
      options
          .createOutput()
          .printConfirmation(
              describeResult(manifest, result).put("new_cluster_id", clusterId),
              "Backup %d of %s is intact, with %d unfinished tasks. To restore it, configure `cluster_id: \"%s\"`."
                  .formatted(
                      manifest.number(), manifest.time(), result.liveTaskCount(), clusterId));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "restore",
      description = {
        "Builds one server's data directory from a backup. Run it for every server.",
        "The restored cluster has a new ID, and holds its tasks until they are released."
      })
  static final class Restore implements Callable<Integer> {
    @Mixin private ReadOptions options;

    @Option(
        names = "--backup",
        paramLabel = "NUMBER",
        description = "Default: the one for which the configuration's cluster_id was generated.")
    private @Nullable Integer number;

    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The configuration of the restored cluster, the same for every server.")
    private Path configFile;

    @Option(
        names = "--node",
        required = true,
        paramLabel = "NAME",
        description = "This server's name in the configuration.")
    private String nodeName;

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "This server's data directory. It must be absent or empty.")
    private Path dataDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterConfig config = ConfigLoader.loadConfigWithoutProviders(configFile);
      var restorer =
          BackupRestorer.selectBackup(options.createReader(), number, config.clusterId());
      BackupRestorer.Result result = restorer.restoreNode(config, nodeName, dataDirectory);
      BackupManifest manifest = restorer.manifest();
      options
          .createOutput()
          .printConfirmation(
              describeResult(manifest, result),
              "Restored %d shards with %d unfinished tasks from backup %d of %s. Start every server, then release the held tasks with `baton cluster reconcile`."
                  .formatted(
                      result.shardCount(),
                      result.liveTaskCount(),
                      manifest.number(),
                      manifest.time()));
      return ExitCodes.SUCCESS;
    }
  }

  private static ObjectNode describeResult(BackupManifest manifest, BackupRestorer.Result result) {
    return describeBackup(manifest)
        .put("shard_count", result.shardCount())
        .put("unfinished_task_count", result.liveTaskCount());
  }

  private static ObjectNode describeBackup(BackupManifest manifest) {
    return ApiClient.createObject()
        .put("number", manifest.number())
        .put("time", manifest.time().toString())
        .put("cluster_name", manifest.clusterName())
        .put("cluster_id", manifest.clusterId())
        .put("size_bytes", manifest.sumBytes(StoredFile::sizeBytes))
        .put("stored_bytes", manifest.sumBytes(StoredFile::storedBytes));
  }
}
