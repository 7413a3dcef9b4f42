package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs tasks against a provider that has neither deduplication nor status queries. */
abstract class ServerTestBase {
  static final int TASK_COUNT = 12;
  static final String TASK_TYPE = "payment";

  @TempDir Path directory;
  private final Closer resources = Closer.create();
  final Queue<String> receivedKeys = new ConcurrentLinkedQueue<>();
  final Queue<String> receivedTraceParents = new ConcurrentLinkedQueue<>();
  final Semaphore replyPermits = new Semaphore(0);
  volatile int replyStatusCode = 200;
  private URI providerUrl;

  @BeforeEach
  void startProvider() throws IOException {
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.setExecutor(Thread::startVirtualThread);
    provider.createContext("/", this::echoRequest);
    provider.start();
    resources.register(() -> provider.stop(0));
    providerUrl = URI.create("http://127.0.0.1:" + provider.getAddress().getPort());
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  private void echoRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      receivedKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      receivedTraceParents.addAll(
          exchange.getRequestHeaders().getOrDefault("traceparent", List.of()));
      replyPermits.acquireUninterruptibly();
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(replyStatusCode, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Integer capturePayment(TaskContext context, Integer amount) {
    return context.runEffect(
        "capture", EffectRequest.post("card", "/captures", amount, Integer.class));
  }

  InProcessCluster createCluster(String name, List<NodeConfig> nodes) throws Exception {
    return createCluster(name, nodes, /* extraYaml= */ "");
  }

  InProcessCluster createCluster(String name, List<NodeConfig> nodes, String extraYaml)
      throws Exception {
    var cluster = new InProcessCluster(directory.resolve(name), nodes, providerUrl, extraYaml);
    resources.register(cluster::close);
    return cluster;
  }

  InProcessCluster startCluster(String... nodeNames) throws Exception {
    InProcessCluster cluster = createCluster("cluster", InProcessCluster.allocateNodes(nodeNames));
    cluster.startMembers(List.of(nodeNames));
    startWorker(cluster);
    return cluster;
  }

  void startWorker(InProcessCluster cluster) throws IOException {
    BatonWorker worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType(TASK_TYPE, 1, Integer.class, ServerTestBase::capturePayment)
            .start();
    resources.register(worker::close);
  }

  BatonClient createClient(InProcessCluster cluster, String nodeName, Duration retryTimeout)
      throws IOException {
    var client = new BatonClient(cluster.createEndpoint(nodeName, "client"), retryTimeout);
    resources.register(client::close);
    return client;
  }

  void startTasksAndAwaitCalls(BatonClient client, String idPrefix) throws Exception {
    int expectedCallCount = receivedKeys.size() + TASK_COUNT;
    for (int index = 0; index < TASK_COUNT; index++) {
      client.startTask(idPrefix + "-" + index, TASK_TYPE, index);
    }
    await().atMost(TIMEOUT).until(() -> receivedKeys.size() == expectedCallCount);
  }

  static void assertTasksComplete(BatonClient client, String idPrefix) throws Exception {
    for (int index = 0; index < TASK_COUNT; index++) {
      assertThat(client.awaitResult(idPrefix + "-" + index, Integer.class, TIMEOUT))
          .isEqualTo(index);
    }
  }

  static void waitForMetric(InProcessCluster cluster, String nodeName, String sample) {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.fetchPath(nodeName, "/metrics").body().contains(sample));
  }
}
