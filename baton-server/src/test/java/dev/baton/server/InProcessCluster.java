package dev.baton.server;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import java.io.IOException;
import java.net.BindException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Real servers with TLS and tokens in this process, on loopback ports. */
final class InProcessCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SHARD_COUNT = 3;

  private final Path directory;
  private final ClusterConfig config;
  private final Map<String, BatonServer> servers = new HashMap<>();
  private final HttpClient httpClient;

  InProcessCluster(Path directory, List<NodeConfig> nodes, URI providerUrl) throws Exception {
    this(directory, nodes, providerUrl, /* extraYaml= */ "");
  }

  InProcessCluster(Path directory, List<NodeConfig> nodes, URI providerUrl, String extraYaml)
      throws Exception {
    this.directory = directory;
    var _ =
        ClusterInitializer.initializeCluster(directory, "test", nodes, Map.of("card", providerUrl));
    Path configFile = directory.resolve(ClusterInitializer.CONFIG_FILE);
    Files.writeString(
        configFile, "shard_count: " + SHARD_COUNT + "\n" + extraYaml, StandardOpenOption.APPEND);
    config = ConfigLoader.loadConfig(configFile);
    httpClient =
        createEndpoint(nodes.getFirst().name(), "viewer").createHttpClientBuilder().build();
  }

  /** The first letter of each name is the node's region. */
  static List<NodeConfig> allocateNodes(String... names) throws BindException {
    int firstPort = LoopbackPorts.findFreeRange(names.length * NodeConfig.PORT_COUNT);
    return NodeConfig.createColocatedNodes(List.of(names), LoopbackPorts.ADDRESS, firstPort);
  }

  /** Starts {@code nodeNames} with a configuration that lists no other node. */
  void startMembers(List<String> nodeNames) throws IOException {
    startServers(nodeNames);
    nodeNames.forEach(this::waitUntilReady);
  }

  /** As {@link #startMembers}, but does not wait for readiness. */
  void startServers(List<String> nodeNames) throws IOException {
    for (String nodeName : nodeNames) {
      startServer(nodeName, createConfig(nodeNames));
    }
  }

  ClusterConfig createConfig(List<String> nodeNames) {
    return createConfig(nodeNames, /* clusterId= */ null);
  }

  ClusterConfig createConfig(List<String> nodeNames, @Nullable String clusterId) {
    return new ClusterConfig(
        config.clusterName(),
        clusterId,
        SHARD_COUNT,
        null,
        null,
        null,
        Lists.transform(nodeNames, config::getNode),
        config.security(),
        config.providers(),
        config.tracing());
  }

  void startServer(String nodeName) throws IOException {
    startServer(nodeName, config);
  }

  void startServer(String nodeName, ClusterConfig serverConfig) throws IOException {
    startServer(nodeName, serverConfig, /* listenAddress= */ null);
  }

  void startServer(String nodeName, ClusterConfig serverConfig, @Nullable HostAndPort listenAddress)
      throws IOException {
    var options =
        new ServerOptions(
            nodeName,
            getDataDirectory(nodeName),
            directory.resolve("markers"),
            false,
            listenAddress);
    servers.put(nodeName, BatonServer.start(serverConfig, options));
  }

  ClusterConfig getConfig() {
    return config;
  }

  BatonServer getServer(String nodeName) {
    return servers.get(nodeName);
  }

  void stopServer(String nodeName) throws IOException {
    servers.remove(nodeName).close();
  }

  void waitUntilReady(String nodeName) {
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> isReady(nodeName));
  }

  boolean isReady(String nodeName) throws IOException, InterruptedException {
    return fetchPath(nodeName, "/readyz").statusCode() == 200;
  }

  ClusterEndpoint createEndpoint(String nodeName, String role) throws IOException {
    return ClusterEndpoint.of("https://" + config.getNode(nodeName).address())
        .withCaFile(config.security().tls().caFile())
        .withToken(ClusterInitializer.readToken(directory, role));
  }

  HttpResponse<String> fetchPath(String nodeName, String path)
      throws IOException, InterruptedException {
    return sendRequest(nodeName, "GET", path, "");
  }

  Path getDataDirectory(String nodeName) {
    return directory.resolve(nodeName);
  }

  NodeConfig getNode(String nodeName) {
    return config.getNode(nodeName);
  }

  /** {@code headers} alternates names and values. */
  HttpResponse<String> sendRequest(
      String nodeName, String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    ClusterEndpoint endpoint = createEndpoint(nodeName, "operator");
    var request =
        HttpRequest.newBuilder(endpoint.getServerUrls().getFirst().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    endpoint.getHeaders().forEach(request::header);
    if (headers.length > 0) {
      request.headers(headers);
    }
    return httpClient.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() throws IOException {
    httpClient.shutdownNow();
    for (BatonServer server : servers.values()) {
      server.close();
    }
  }
}
