package dev.baton.cli;

import static dev.baton.server.security.ClusterInitializer.readToken;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.harness.system.ResourceScope;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.server.BatonServer;
import dev.baton.server.ServerOptions;
import dev.baton.server.config.ConfigWatcher;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/**
 * The training run for the JVM's ahead-of-time cache: a secure cluster in one process runs a few
 * tasks. bin/baton supplies the JVM options that record it. See journal/start-up.md.
 */
@Command(
    name = "create-aot-cache",
    description =
        "Saves a class cache beside the JARs, with which servers and workers start faster.")
final class CreateAotCacheCommand implements Callable<Integer> {
  private static final ImmutableList<String> NODE_NAMES = ImmutableList.of("a1", "b1", "c1");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PROCESS_TIMEOUT_MINUTES = 3;
  private static final int TASK_COUNT = 6;

  /** Continues the generated configuration, which ends with the key {@code providers}. */
  private static final String CONFIG_SUFFIX =
      """
        http1: {base_url: "PROVIDER_URL"}
        http2: {base_url: "PROVIDER_URL", http_version: "2", max_calls_per_second: 1000,
          deduplication: {retention: 1h}, status_query: {path: "/{key}", max_per_second: 10}}
      shard_count: 3
      """;

  @Override
  public Integer call()
      throws IOException, GeneralSecurityException, InterruptedException, TimeoutException {
    // The build waits for this process, and must end even if a component hangs.
    CompletableFuture.delayedExecutor(PROCESS_TIMEOUT_MINUTES, MINUTES)
        .execute(() -> Runtime.getRuntime().halt(ExitCode.SOFTWARE));
    try (var scope = new ResourceScope()) {
      Path directory = Files.createTempDirectory("baton-training-");
      scope.register(() -> Directories.deleteDirectory(directory));
      int firstPort = LoopbackPorts.findFreeRange(NODE_NAMES.size() * NodeConfig.PORT_COUNT);
      List<NodeConfig> nodes =
          NodeConfig.createColocatedNodes(NODE_NAMES, LoopbackPorts.ADDRESS, firstPort);
      ClusterInitializer.initializeCluster(directory, "training", nodes, Map.of());
      Path configFile = directory.resolve(ClusterInitializer.CONFIG_FILE);
      Files.writeString(
          configFile, CONFIG_SUFFIX.replace("PROVIDER_URL", startProvider(scope)), APPEND);
      for (NodeConfig node : nodes) {
        scope.register(startServer(configFile, node.name()));
      }
      ClusterEndpoint endpoint =
          ClusterEndpoint.of(nodes.stream().map(node -> "https://" + node.address()).toList())
              .withCaFile(directory.resolve("tls/ca.crt"));
      scope.register(
          WorkerCommand.startWorker(endpoint.withToken(readToken(directory, "worker")), "a"));
      runTasks(endpoint.withToken(readToken(directory, "client")));
    }
    return ExitCode.OK;
  }

  /** Returns the URL of a provider that accepts every call. */
  private static String startProvider(ResourceScope scope) {
    Vertx vertx = Vertx.vertx();
    scope.register(() -> vertx.close().await());
    int port =
        vertx
            .createHttpServer()
            .requestHandler(request -> request.endHandler(_ -> request.response().end("{}")))
            .listen(0, LoopbackPorts.ADDRESS)
            .await()
            .actualPort();
    return "http://" + HostAndPort.fromParts(LoopbackPorts.ADDRESS, port);
  }

  private static BatonServer startServer(Path configFile, String nodeName) throws IOException {
    Path directory = configFile.resolveSibling(nodeName);
    return BatonServer.start(
        new ConfigWatcher(configFile, nodeName).getInitialConfig(),
        new ServerOptions(nodeName, directory.resolve("data"), directory.resolve("marker"), false));
  }

  private static void runTasks(ClusterEndpoint endpoint)
      throws IOException, InterruptedException, TimeoutException {
    JsonNode plan =
        new ObjectMapper()
            .readTree(
                Resources.toString(
                    Resources.getResource(CreateAotCacheCommand.class, "training-plan.json"),
                    UTF_8));
    try (var client = new BatonClient(endpoint, TIMEOUT)) {
      for (int index = 0; index < TASK_COUNT; index++) {
        String taskId = "training-" + index;
        client.startTask(taskId, Plan.TASK_TYPE, plan);
        client.signalTask(taskId, "confirmed", true);
        var _ = client.awaitResult(taskId, JsonNode.class, TIMEOUT);
      }
    }
  }
}
