package dev.baton.benchmarks.features;

import com.google.common.collect.Lists;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Three servers and a plan worker, as processes on loopback with the default configuration. */
final class LocalCluster implements AutoCloseable {
  private static final List<String> NODE_NAMES = List.of("a", "b", "c");

  private final Path launcher;
  private final Path directory = Files.createTempDirectory("baton-features-");
  private final List<String> serverUrls = new ArrayList<>();
  private final List<ManagedProcess> servers = new ArrayList<>();
  private final List<ManagedProcess> processes = new ArrayList<>();
  private boolean isSuccessful;

  LocalCluster(Path launcher, String providersConfig) throws IOException, GeneralSecurityException {
    this.launcher = launcher;
    int firstPort = LoopbackPorts.findFreeRange(NODE_NAMES.size() * NodeConfig.PORT_COUNT);
    List<NodeConfig> nodes =
        NodeConfig.createColocatedNodes(NODE_NAMES, LoopbackPorts.ADDRESS, firstPort);
    for (NodeConfig node : nodes) {
      String name = node.name();
      serverUrls.add("https://" + node.address());
      List<String> command =
          createCommand(
              "server",
              "--config=" + ClusterInitializer.CONFIG_FILE,
              "--node=" + name,
              "--data-dir=data/" + name,
              "--marker-dir=markers");
      servers.add(new ManagedProcess("server-" + name, command, Map.of(), directory));
    }
    ClusterInitializer.initializeCluster(directory, "features", nodes, Map.of());
    Files.writeString(
        directory.resolve(ClusterInitializer.CONFIG_FILE),
        providersConfig,
        StandardOpenOption.APPEND);
    processes.addAll(servers);
    processes.add(
        new ManagedProcess(
            "worker",
            createCommand("worker", "--region=a"),
            createClientEnvironment("worker"),
            directory));
  }

  Path getDirectory() {
    return directory;
  }

  List<String> getServerUrls() {
    return serverUrls;
  }

  List<ManagedProcess> getServers() {
    return servers;
  }

  Path getCaFile() {
    return directory.resolve("tls", "ca.crt");
  }

  String readToken(String role) throws IOException {
    return ClusterInitializer.readToken(directory, role);
  }

  ClusterEndpoint createEndpoint(String role) throws IOException {
    return createEndpoint(role, 0);
  }

  ClusterEndpoint createEndpoint(String role, int nearestIndex) throws IOException {
    List<String> urls = new ArrayList<>(serverUrls);
    Collections.rotate(urls, -nearestIndex);
    return ClusterEndpoint.of(urls).withCaFile(getCaFile()).withToken(readToken(role));
  }

  List<String> createCommand(String... arguments) {
    return Lists.asList(launcher.toString(), arguments);
  }

  Map<String, String> createClientEnvironment(String role) throws IOException {
    return Map.of(
        "BATON_SERVER", String.join(",", serverUrls),
        "BATON_CA_FILE", getCaFile().toString(),
        "BATON_TOKEN", readToken(role));
  }

  /** Starts the processes that are not running. */
  void startProcesses() throws IOException {
    for (ManagedProcess process : processes) {
      process.start();
    }
  }

  CpuTime readCpuTime() {
    processes.forEach(ManagedProcess::checkNoUnexpectedExit);
    return CpuTime.readProcesses(
        processes.stream().flatMap(process -> process.getHandle().stream()).toList());
  }

  /** Without this call, {@link #close} keeps the logs. */
  void markSuccessful() {
    isSuccessful = true;
  }

  @Override
  public void close() throws IOException {
    ManagedProcess.killAll(processes);
    Directories.deleteDirectory(isSuccessful ? directory : directory.resolve("data"));
    if (!isSuccessful) {
      System.err.println("The logs are in " + directory);
    }
  }
}
