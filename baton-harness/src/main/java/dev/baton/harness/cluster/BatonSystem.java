package dev.baton.harness.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Joiner;
import dev.baton.harness.client.BatonHttpClient;
import dev.baton.harness.client.BatonJson;
import dev.baton.harness.client.BlockingApiClient;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.worker.TripTask;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs Baton through its public commands, configuration file and HTTP API. */
public final class BatonSystem implements SystemUnderTest {
  static final String MAIN_CLASS = "dev.baton.cli.BatonCommand";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROVIDER_TIMEOUT_MARGIN = Duration.ofSeconds(10);
  private static final YAMLMapper MAPPER = new YAMLMapper();

  private final ClusterLayout layout;
  private final BatonMembership membership;
  private final ClusterEndpoint endpoint;
  private final OperatorClient operator;

  public BatonSystem(ClusterLayout layout) throws IOException {
    this.layout = layout;
    endpoint = createEndpoint(layout);
    operator = new OperatorClient(layout, endpoint);
    membership = new BatonMembership(layout, operator);
    for (HostId host : layout.listHosts()) {
      MAPPER.writeValue(getConfigFile(host).toFile(), buildConfig(host));
    }
  }

  @Override
  public List<String> buildServerCommand(
      HostId host, Path dataDirectory, List<String> javaOptions) {
    return JavaCommand.buildCommand(
        javaOptions,
        MAIN_CLASS,
        List.of(
            "server",
            "--config=" + getConfigFile(host),
            "--node=" + host.getName(),
            "--data-dir=" + dataDirectory));
  }

  @Override
  public Map<String, String> buildServerEnvironment(Path memoryDirectory) {
    return Map.of("BATON_MARKER_DIR", memoryDirectory.toString());
  }

  @Override
  public List<String> buildWorkerCommand(HostId host, List<String> javaOptions) {
    var nearestFirstUrls = new LinkedHashSet<URI>(layout.listServerUrls(host.region()));
    layout.listHosts().forEach(other -> nearestFirstUrls.add(layout.getServerUrl(other)));
    var arguments = new ArrayList<String>();
    arguments.add(layout.spec().typedTasks() ? "trip-worker" : "worker");
    arguments.add("--server=" + Joiner.on(',').join(nearestFirstUrls));
    arguments.add("--region=" + layout.getConfiguredRegion(host));
    if (layout.spec().secure()) {
      arguments.add("--ca-file=" + layout.getCredentials().getCaFile());
      arguments.add("--token-file=" + layout.getCredentials().getTokenFile("worker"));
    }
    return JavaCommand.buildCommand(javaOptions, MAIN_CLASS, arguments);
  }

  @Override
  public boolean isServerReady(HostId host) throws InterruptedException {
    return fetchPage(host, "/readyz").isPresent();
  }

  @Override
  public String fetchMetrics(HostId host) throws InterruptedException {
    return fetchPage(host, "/metrics").orElse("");
  }

  @Override
  public TaskClient createClient() {
    return createClient(layout.listHosts());
  }

  /** Creates a client that knows only the servers of {@code hosts}. */
  public TaskClient createClient(List<HostId> hosts) {
    List<List<URI>> serversByRegion =
        Topology.REGIONS.stream()
            .map(
                region ->
                    hosts.stream()
                        .filter(host -> host.region().equals(region))
                        .map(layout::getServerUrl)
                        .toList())
            .toList();
    String taskType = layout.spec().typedTasks() ? TripTask.TASK_TYPE : "plan";
    return new BatonHttpClient(
        serversByRegion,
        endpoint,
        (taskIndex, plan, calls) ->
            layout.spec().derivedRequests()
                ? BatonJson.formatStartWithOrder(taskType, plan, calls)
                : BatonJson.formatStart(taskType, taskIndex, plan, calls),
        layout.spec().clientFailover());
  }

  @Override
  public BlockingApiClient createApiClient() {
    return new BlockingApiClient(
        Topology.REGIONS.stream().map(region -> layout.listServerUrls(region).getFirst()).toList(),
        endpoint);
  }

  @Override
  public MembershipControl getMembership() {
    return membership;
  }

  @Override
  public BackupControl getBackupControl() {
    return new BackupControl(layout, this::getConfigFile);
  }

  @Override
  public boolean isMember(HostId host) {
    return membership.isMember(host);
  }

  private static ClusterEndpoint createEndpoint(ClusterLayout layout) throws IOException {
    var endpoint =
        ClusterEndpoint.of(
            layout.listHosts().stream().map(host -> layout.getServerUrl(host).toString()).toList());
    if (!layout.spec().secure()) {
      return endpoint;
    }
    Credentials credentials = layout.getCredentials();
    return endpoint
        .withCaFile(credentials.getCaFile())
        .withToken(Files.readString(credentials.getTokenFile("operator")).strip());
  }

  private Optional<String> fetchPage(HostId host, String path) throws InterruptedException {
    try {
      HttpResponse<String> response = operator.sendRequest(host, "GET", path, "", REQUEST_TIMEOUT);
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException serverIsDown) {
      return Optional.empty();
    }
  }

  private Path getConfigFile(HostId host) {
    return layout.directory().root().resolve("cluster-%s.yaml".formatted(host.getName()));
  }

  /** A spare host lists itself in place of the other hosts of its region. */
  private List<HostId> listConfiguredHosts(HostId owner) {
    List<HostId> hosts = new ArrayList<>(layout.listInitialHosts());
    if (layout.isSpare(owner)) {
      hosts.removeIf(host -> host.region().equals(owner.region()));
      hosts.add(owner);
    }
    return hosts;
  }

  /** Each file has a header that tells providers which region is calling. */
  private ObjectNode buildConfig(HostId owner) throws IOException {
    ObjectNode config = MAPPER.createObjectNode().put("cluster_name", "test");
    config.put("retention", formatDuration(layout.spec().retention()));
    if (layout.spec().secure()) {
      config.set("security", layout.getCredentials().readSecuritySection());
    } else {
      config.putObject("security").put("mode", "insecure");
    }
    ArrayNode nodes = config.putArray("nodes");
    for (HostId host : listConfiguredHosts(owner)) {
      nodes
          .addObject()
          .put("name", host.getName())
          .put("region", layout.getConfiguredRegion(host))
          .put("address", layout.getServerUrl(host).getAuthority());
    }
    ObjectNode providers = config.putObject("providers");
    for (ProviderSettings provider : layout.providers()) {
      providers.set(provider.name(), buildProviderConfig(provider, owner.region()));
    }
    layout.spec().serverConfig().forEach(config::putPOJO);
    return config;
  }

  private ObjectNode buildProviderConfig(ProviderSettings provider, String region) {
    ObjectNode config = MAPPER.createObjectNode();
    config.put("base_url", layout.getProviderUrl(provider).toString()).put("http_version", "2");
    config.put(
        "request_timeout", formatDuration(provider.maxLatency().plus(PROVIDER_TIMEOUT_MARGIN)));
    config
        .putObject("headers")
        .put("Baton-Test-Region", Integer.toString(Topology.REGIONS.indexOf(region)));
    config.putArray("not_applied_status_codes").add(429).add(503);
    if (layout.spec().secure()) {
      config.putObject("tls").put("ca_file", layout.getCredentials().getCaFile().toString());
    }
    if (provider.deduplicates()) {
      ObjectNode deduplication = config.putObject("deduplication");
      deduplication.put("retention", formatDuration(provider.keyRetention()));
      deduplication.putArray("methods").add("POST").add("PUT").add("PATCH").add("DELETE");
      deduplication.putArray("stored_status_codes").add(402);
    }
    if (provider.answersStatusQueries()) {
      config
          .putObject("status_query")
          .put("path", "/effects/{key}")
          .put("max_per_second", provider.statusQueriesPerSecond());
    }
    layout.spec().providerConfig().forEach(config::putPOJO);
    return config;
  }

  private static String formatDuration(Duration duration) {
    return duration.toMillis() + "ms";
  }
}
