package dev.baton.harness.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.LoopbackNetwork;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.Settings;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A three-region cluster on loopback for development, with providers that always succeed. */
public final class DevCluster {
  private DevCluster() {}

  /** Runs until the JVM is stopped. A process that is killed meanwhile is not restarted. */
  public static void runCluster(@Nullable Path outputDirectory, PrintStream output)
      throws IOException, InterruptedException {
    var network = new LoopbackNetwork(Topology.listHosts(1));
    RunDirectory directory = RunDirectory.createDirectory(outputDirectory);
    ClusterSpec spec = Settings.createDefaults(ClusterSpec.class);
    List<ProviderSettings> providers =
        Stream.of("card", "airline", "hotel", "email").map(DevCluster::createProvider).toList();
    var layout = new ClusterLayout(spec, providers, network, directory);
    output.println("Starting three servers, three workers and the simulated providers...");
    try (var scope = new ResourceScope()) {
      var cluster =
          new TestCluster(
              layout, BatonSystem::new, new CoreAllocation(List.of(), spec), 1, null, scope);
      scope.registerLast(directory::deleteIfTemporary);
      printAddresses(layout, cluster, output);
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  private static void printAddresses(
      ClusterLayout layout, TestCluster cluster, PrintStream output) {
    for (Host host : cluster.getHosts()) {
      HostId id = host.getId();
      long pid = host.getServer().getHandle().orElseThrow().pid();
      output.printf("  %-18s%s (pid %d)%n", "Server " + id.getName(), layout.getServerUrl(id), pid);
    }
    for (ProviderSettings provider : layout.providers()) {
      output.printf("  %-18s%s%n", "Provider " + provider.name(), layout.getProviderUrl(provider));
    }
    output.printf(
        "  %-18s%s/%n", "Web console", layout.getServerUrl(layout.listHosts().getFirst()));
    output.printf("  %-18s%s%n", "Logs", layout.directory().getLogDirectory());
    output.println("The cluster is ready. Ctrl-C stops it and deletes its data.");
  }

  private static ProviderSettings createProvider(String name) {
    ProviderSettings defaults =
        new ObjectMapper().convertValue(Map.of("name", name), ProviderSettings.class);
    return new ProviderSettings(
        name,
        defaults.callShare(),
        defaults.deduplicates(),
        defaults.keyRetention(),
        defaults.statusQueriesPerSecond(),
        /* meanLatency= */ Duration.ofMillis(100),
        /* maxLatency= */ Duration.ofSeconds(1),
        defaults.latencySigma(),
        /* declineFraction= */ 0.0,
        /* unavailableFraction= */ 0.0,
        /* lostReplyFraction= */ 0.0,
        /* replyBytes= */ 0,
        1000);
  }
}
