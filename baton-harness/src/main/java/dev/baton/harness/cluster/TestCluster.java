package dev.baton.harness.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Network;
import dev.baton.harness.network.Topology;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.provider.ProviderProcess;
import dev.baton.harness.provider.ProviderProcessConfig;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.Polling;
import dev.baton.harness.system.ResourceScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The running hosts and simulated providers. */
public final class TestCluster {
  private static final Duration PROVIDER_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final ClusterLayout layout;
  private final SystemUnderTest system;
  private final List<Host> hosts = new ArrayList<>();
  private final ManagedProcess providerProcess;
  private final ProviderControl providerControl;

  /**
   * Starts every process and waits until all servers are ready. Closing {@code scope} stops them
   * and deletes their disks.
   *
   * @param recordDirectory where the providers record every request, or null for no records
   */
  public TestCluster(
      ClusterLayout layout,
      SystemUnderTest.Factory systemFactory,
      CoreAllocation cores,
      long seed,
      @Nullable Path recordDirectory,
      ResourceScope scope)
      throws IOException, InterruptedException {
    this.layout = layout;
    Files.createDirectories(layout.directory().getLogDirectory());
    Path hostsDirectory = Files.createDirectories(layout.directory().getHostsDirectory());
    scope.register(() -> Directories.deleteDirectory(hostsDirectory));
    Path memoryRoot =
        Files.createTempDirectory(
            Files.isWritable(SHARED_MEMORY) ? SHARED_MEMORY : hostsDirectory, "baton-");
    scope.register(() -> Directories.deleteDirectory(memoryRoot));

    if (layout.spec().secure()) {
      layout.getCredentials().createFiles();
    }
    providerProcess = createProviderProcess(layout, cores, seed, recordDirectory);
    scope.register(() -> ManagedProcess.killAll(List.of(providerProcess)));
    providerProcess.start();
    system = systemFactory.createSystem(layout);
    for (HostId id : layout.listHosts()) {
      Host host = scope.register(new Host(id, layout, system, cores, memoryRoot));
      hosts.add(host);
      host.startProcesses();
    }
    providerControl =
        new ProviderControl(layout.network().getProviderAddress(), Topology.PROVIDER_CONTROL_PORT);
    scope.register(providerControl);
    awaitServersReady(hosts);
    providerControl.awaitReady(PROVIDER_TIMEOUT);
  }

  public List<Host> getHosts() {
    return List.copyOf(hosts);
  }

  public Network getNetwork() {
    return layout.network();
  }

  public SystemUnderTest getSystem() {
    return system;
  }

  public ProviderControl getProviderControl() {
    return providerControl;
  }

  public void awaitServersReady(List<Host> selectedHosts) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    for (Host host : selectedHosts) {
      Polling.Condition isReady =
          () -> {
            checkProcesses();
            return !system.isMember(host.getId()) || system.isServerReady(host.getId());
          };
      checkState(
          Polling.waitUntil(POLL_INTERVAL, deadlineNanos, isReady),
          "%s was not ready within %s s; see %s",
          host.getServer().getName(),
          READY_TIMEOUT.toSeconds(),
          host.getServer().getLogFile());
    }
  }

  /** Returns the sum of the series that start with {@code seriesPrefix} on the running servers. */
  public double sumMetric(List<Host> selectedHosts, String seriesPrefix)
      throws InterruptedException {
    double sum = 0;
    for (Host host : selectedHosts) {
      if (host.getServer().isRunning()) {
        sum +=
            system
                .fetchMetrics(host.getId())
                .lines()
                .filter(line -> line.startsWith(seriesPrefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
      }
    }
    return sum;
  }

  /** Throws if a process has exited although no fault stopped it. */
  public void checkProcesses() {
    Stream.concat(
            Stream.of(providerProcess),
            hosts.stream().flatMap(host -> host.getProcesses().stream()))
        .forEach(ManagedProcess::checkNoUnexpectedExit);
  }

  public void checkFreeSpace() {
    layout.directory().checkFreeSpace();
  }

  /** Stops the providers, which completes their records. */
  public void stopProviders() throws InterruptedException {
    providerProcess.terminate(PROVIDER_TIMEOUT);
  }

  ManagedProcess getProviderProcess() {
    return providerProcess;
  }

  private static ManagedProcess createProviderProcess(
      ClusterLayout layout, CoreAllocation cores, long seed, @Nullable Path recordDirectory)
      throws IOException {
    Path configFile = layout.directory().root().resolve("providers.json");
    new ProviderProcessConfig(
            layout.network().getProviderAddress(),
            Topology.PROVIDER_CONTROL_PORT,
            layout.providers(),
            layout.providers().stream()
                .map(provider -> layout.getProviderUrl(provider).getPort())
                .toList(),
            seed,
            recordDirectory,
            layout.spec().secure()
                ? layout.getCredentials().getProviderCertificateDirectory()
                : null)
        .writeTo(configFile);
    return new ManagedProcess(
        "providers",
        JavaCommand.buildCommand(
            new JavaOptions(cores).listProviderOptions(),
            ProviderProcess.class.getName(),
            List.of(configFile.toString())),
        Map.of(),
        layout.directory().getLogDirectory());
  }
}
