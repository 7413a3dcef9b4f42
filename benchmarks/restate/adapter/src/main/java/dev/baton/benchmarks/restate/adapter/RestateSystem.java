package dev.baton.benchmarks.restate.adapter;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.client.TaskClient;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.SystemUnderTest;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.NamespaceNetwork;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.workload.ProviderSettings;
import io.vertx.core.json.Json;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs one Restate node with all roles, and one instance of the service, on each host. */
final class RestateSystem implements SystemUnderTest {
  private static final String SERVICE_CLASS = "dev.baton.benchmarks.restate.service.ServiceMain";
  private static final int NODE_PORT = 5122;
  private static final int ADMIN_PORT = 9070;
  // Each host has its own loopback interface, so each node invokes the service on its own host.
  private static final URI SERVICE_URL = URI.create("http://127.0.0.1:9080");
  private static final Duration PROVIDER_TIMEOUT_MARGIN = Duration.ofSeconds(10);

  private final ClusterLayout layout;
  private final Path projectDirectory;
  private final ClusterSetup setup;

  RestateSystem(ClusterLayout layout, Path projectDirectory) throws IOException {
    checkArgument(
        layout.network() instanceof NamespaceNetwork, "A Restate cluster needs network namespaces");
    checkArgument(
        layout.spec().workersPerServer() == 1,
        "cluster.workers_per_server=%s, expected 1 for Restate",
        layout.spec().workersPerServer());
    this.layout = layout;
    this.projectDirectory = projectDirectory;
    String sharedConfig = Files.readString(projectDirectory.resolve("restate.toml"));
    for (HostId host : layout.listHosts()) {
      Files.writeString(getConfigFile(host), sharedConfig + formatNodeConfig(host));
    }
    HostId firstHost = layout.listHosts().getFirst();
    setup =
        new ClusterSetup(
            projectDirectory.resolve("target/restatectl"),
            getUrl(firstHost, NODE_PORT),
            getUrl(firstHost, ADMIN_PORT),
            SERVICE_URL,
            layout.listHosts().size());
  }

  @Override
  public List<String> buildServerCommand(
      HostId host, Path dataDirectory, List<String> javaOptions) {
    return List.of(
        projectDirectory.resolve("target/restate-server").toString(),
        "--no-logo",
        "--config-file=" + getConfigFile(host),
        "--base-dir=" + dataDirectory);
  }

  @Override
  public Map<String, String> buildServerEnvironment(Path memoryDirectory) {
    return Map.of();
  }

  @Override
  public List<String> buildWorkerCommand(HostId host, List<String> javaOptions) {
    return JavaCommand.buildCommand(
        javaOptions,
        "%1$s/classes:%1$s/dependency/*".formatted(projectDirectory.resolve("service/target")),
        SERVICE_CLASS,
        List.of(
            Integer.toString(SERVICE_URL.getPort()),
            Integer.toString(Topology.REGIONS.indexOf(host.region())),
            formatProviders()));
  }

  @Override
  public boolean isServerReady(HostId host) throws InterruptedException {
    return setup.tryCompleteSetup() && setup.isIngressReady(layout.getServerUrl(host));
  }

  @Override
  public TaskClient createClient() {
    return new RestateClient(Topology.REGIONS.stream().map(layout::listServerUrls).toList());
  }

  private URI getUrl(HostId host, int port) {
    return URI.create("http://%s:%d".formatted(layout.network().getHostAddress(host), port));
  }

  private Path getConfigFile(HostId host) {
    return layout.directory().root().resolve("restate-%s.toml".formatted(host.getName()));
  }

  private String formatNodeConfig(HostId host) {
    List<URI> nodeUrls = layout.listHosts().stream().map(node -> getUrl(node, NODE_PORT)).toList();
    return """

        node-name = "%s"
        location = "%s"
        bind-ip = "0.0.0.0"
        advertised-address = "%s"
        ingress.bind-port = %d
        metadata-client.addresses = %s
        """
        .formatted(
            host.getName(),
            host.region(),
            getUrl(host, NODE_PORT),
            host.getFirstPort(),
            Json.encode(nodeUrls));
  }

  private String formatProviders() {
    var providers = new JsonObject();
    for (ProviderSettings provider : layout.providers()) {
      URI url = layout.getProviderUrl(provider);
      providers.put(
          provider.name(),
          new JsonObject()
              .put("host", url.getHost())
              .put("port", url.getPort())
              .put("timeoutMillis", provider.maxLatency().plus(PROVIDER_TIMEOUT_MARGIN).toMillis())
              .put(
                  "needsStatusQuery", !provider.deduplicates() && provider.answersStatusQueries()));
    }
    return providers.encode();
  }
}
