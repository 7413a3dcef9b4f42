package dev.baton.harness.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.cluster.BatonSystem;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.LauncherOptions;
import dev.baton.harness.cluster.ResourceSampler;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.network.HostId;
import dev.baton.harness.system.Commands;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.ResourceScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one host's server and workers on this machine, and records their resource use. */
public final class HostRunner {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final Deployment deployment;
  private final HostId host;
  private final RunDirectory directory;
  private final BatonSystem system;

  public HostRunner(
      Deployment deployment,
      String hostName,
      Path outputDirectory,
      @Nullable Path credentialsDirectory)
      throws IOException {
    this.deployment = deployment;
    List<String> hostNames = deployment.listHosts().stream().map(HostId::getName).toList();
    checkArgument(
        hostNames.contains(hostName), "--name=%s, expected one of %s", hostName, hostNames);
    host = deployment.listHosts().get(hostNames.indexOf(hostName));
    ClusterLayout layout = deployment.prepareLayout(outputDirectory, credentialsDirectory);
    directory = layout.directory();
    Files.createDirectory(directory.getLogDirectory());
    system = new BatonSystem(layout);
  }

  /**
   * Runs until the JVM is stopped, and throws if a process exits. To the server, each call is a
   * reboot.
   */
  public void runProcesses(Path dataDirectory) throws IOException, InterruptedException {
    var disk = new Disk(Disk.Kind.PLAIN, dataDirectory.toAbsolutePath());
    try (var scope = new ResourceScope()) {
      Path memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "baton-");
      scope.register(() -> Directories.deleteDirectory(memoryDirectory));
      ManagedProcess server = createServer(disk, memoryDirectory);
      List<ManagedProcess> workers = createWorkers();
      List<ManagedProcess> processes = Stream.concat(Stream.of(server), workers.stream()).toList();
      scope.register(() -> ManagedProcess.killAll(processes));
      var hostSampler = new HostSampler(host.getName(), server, processes);
      for (ManagedProcess process : processes) {
        process.start();
      }
      var sampleFile = new SampleFile(directory, ClockOffset.measureOffset(deployment));
      var sampler = new ResourceSampler(sampleFile);
      while (true) {
        processes.forEach(ManagedProcess::checkNoUnexpectedExit);
        sampler.sampleServer(server, disk);
        workers.forEach(sampler::sampleWorker);
        sampleFile.appendHostSample(hostSampler.takeSample(system.fetchMetrics(host)));
        Thread.sleep(SAMPLE_INTERVAL);
      }
    }
  }

  private ManagedProcess createServer(Disk disk, Path memoryDirectory) {
    List<String> options =
        buildJavaOptions(
            LauncherOptions.listCommonOptions(),
            deployment.scenario().cluster().serverJavaOptions());
    return new ManagedProcess(
        host.getServerName(),
        system.buildServerCommand(host, disk.getDataDirectory(), options),
        system.buildServerEnvironment(memoryDirectory),
        directory.getLogDirectory());
  }

  private List<ManagedProcess> createWorkers() {
    ClusterSpec spec = deployment.scenario().cluster();
    List<String> command =
        system.buildWorkerCommand(
            host,
            buildJavaOptions(LauncherOptions.listWorkerOptions(spec), spec.workerJavaOptions()));
    return IntStream.rangeClosed(1, spec.workersPerServer())
        .mapToObj(
            number ->
                new ManagedProcess(
                    host.getWorkerName(number), command, Map.of(), directory.getLogDirectory()))
        .toList();
  }

  private static List<String> buildJavaOptions(
      List<String> defaultOptions, List<String> scenarioOptions) {
    return Commands.joinWords(
        defaultOptions, Commands.joinWords(LauncherOptions.listAotCacheOptions(), scenarioOptions));
  }
}
