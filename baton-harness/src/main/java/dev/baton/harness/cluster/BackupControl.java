package dev.baton.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.baton.harness.network.HostId;
import dev.baton.harness.system.Commands;
import dev.baton.harness.system.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs the commands of docs/backup.md. logs/backup.log has their output and durations. */
public final class BackupControl {
  private final ClusterLayout layout;
  private final Function<HostId, Path> configFiles;

  BackupControl(ClusterLayout layout, Function<HostId, Path> configFiles) {
    this.layout = layout;
    this.configFiles = configFiles;
  }

  public void takeBackup() throws IOException {
    runClient("backup", "--output=" + getBackupDirectory());
  }

  /** Fills the empty data directories of {@code hosts} from the latest backup. */
  public void restoreHosts(List<Host> hosts) throws IOException {
    String source = "--from=" + getBackupDirectory();
    String result = runCommand(List.of("verify-backup", source, "--json"));
    JsonNode clusterId =
        new ObjectMapper().readTree(result.substring(result.indexOf('{'))).path("new_cluster_id");
    var mapper = new YAMLMapper();
    for (Host host : hosts) {
      Path configFile = configFiles.apply(host.getId());
      var config = (ObjectNode) mapper.readTree(configFile.toFile());
      mapper.writeValue(configFile.toFile(), config.set("cluster_id", clusterId));
      runCommand(
          List.of(
              "restore",
              source,
              "--config=" + configFile,
              "--node=" + host.getId().getName(),
              "--data-dir=" + host.getDisk().getDataDirectory()));
    }
  }

  /** Throws if a task remains held. {@code appliedCalls} are the lines of the file. */
  public void reconcileTasks(List<String> appliedCalls) throws IOException {
    Path file = Files.write(layout.directory().root().resolve("applied.jsonl"), appliedCalls);
    runClient("reconcile", "--applied=" + file, "--reason=Restore", "--yes", "--idle-timeout=60s");
  }

  private Path getBackupDirectory() {
    return layout.directory().getHostsDirectory().resolve("backups");
  }

  private void runClient(String... commandArguments) throws IOException {
    var arguments = new ArrayList<>(List.of(commandArguments));
    arguments.add(
        "--server="
            + Joiner.on(',').join(Lists.transform(layout.listHosts(), layout::getServerUrl)));
    if (layout.spec().secure()) {
      arguments.add("--ca-file=" + layout.getCredentials().getCaFile());
      arguments.add("--token-file=" + layout.getCredentials().getTokenFile("operator"));
    }
    runCommand(arguments);
  }

  private String runCommand(List<String> arguments) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<String> command =
        JavaCommand.buildCommand(
            List.of("-XX:+UseSerialGC", "-Xmx1g"),
            BatonSystem.MAIN_CLASS,
            Commands.joinWords(List.of("cluster"), arguments));
    // It shares the cores of the clients and providers, whose delay would count as the cluster's.
    String output = Commands.runCommand(Commands.joinWords(List.of("nice", "-n", "19"), command));
    Files.writeString(
        layout.directory().getLogDirectory().resolve("backup.log"),
        "%s took %s: %s%n".formatted(arguments.getFirst(), stopwatch, output),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return output;
  }
}
