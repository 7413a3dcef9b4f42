package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs tasks against a provider that has neither deduplication nor status queries. */
class BatonServerTest {
  private static final int TASK_COUNT = 12;
  private static final String TASK_TYPE = "payment";

  @TempDir private Path directory;
  private final Closer resources = Closer.create();
  private final Queue<String> receivedKeys = new ConcurrentLinkedQueue<>();
  private final Semaphore replyPermits = new Semaphore(0);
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

  @Test
  void completesOpenCallsThroughRollingRestart() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);

    for (String nodeName : List.of("a1", "b1", "c1")) {
      startTasksAndAwaitCalls(client, nodeName);
      var drain =
          CompletableFuture.runAsync(
              cluster.getServer(nodeName)::drain, Thread::startVirtualThread);
      waitForMetric(cluster, nodeName, "baton_shard_leaders 0.0");
      waitForMetric(cluster, nodeName, "baton_ready 0.0");
      replyPermits.release(TASK_COUNT);
      drain.join();
      cluster.stopServer(nodeName);
      cluster.startServer(nodeName);
      cluster.waitUntilReady(nodeName);

      assertTasksComplete(client, nodeName);
    }

    assertThat(receivedKeys).hasSize(3 * TASK_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void servesShardsWithoutLocalReplica() throws Exception {
    InProcessCluster cluster = startCluster("a1", "a2", "b1", "c1");
    BatonClient client = createClient(cluster, "a2", TIMEOUT);
    replyPermits.release(TASK_COUNT);

    startTasksAndAwaitCalls(client, "task");

    assertTasksComplete(client, "task");
  }

  @Test
  void savesOpenCallsWhenAllServersDrainAtOnce() throws Exception {
    List<String> nodeNames = List.of("a1", "b1", "c1");
    InProcessCluster cluster = startCluster(nodeNames.toArray(String[]::new));
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    startTasksAndAwaitCalls(client, "task");

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodeNames.forEach(name -> executor.execute(cluster.getServer(name)::drain));
      waitForMetric(cluster, "c1", "baton_ready 0.0");
      replyPermits.release(TASK_COUNT);
    }
    for (String nodeName : nodeNames) {
      cluster.stopServer(nodeName);
    }
    cluster.startAllServers();

    assertTasksComplete(client, "task");
  }

  @Test
  void refusesStartOnServerWhoseCertificateItsPeersDoNotTrust() throws Exception {
    List<NodeConfig> nodes = InProcessCluster.allocateNodes("a1", "b1", "c1");
    InProcessCluster cluster = createCluster("trusted", nodes);
    InProcessCluster otherAuthority = createCluster("untrusted", nodes);
    otherAuthority.startServer("c1");
    cluster.startServer("a1");
    cluster.startServer("b1");

    waitForMetric(cluster, "a1", "baton_peer_reachable{peer=\"b1\",peer_region=\"b\"} 1.0");

    assertThat(cluster.fetchPath("a1", "/metrics").body())
        .contains("baton_peer_reachable{peer=\"c1\",peer_region=\"c\"} 0.0");
    assertThat(otherAuthority.isReady("c1")).isFalse();
    BatonClient client = createClient(otherAuthority, "c1", Duration.ofSeconds(3));
    assertThatThrownBy(() -> client.startTask("task", TASK_TYPE, 1))
        .hasMessageContaining("NO_QUORUM");
  }

  private void echoRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      receivedKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      replyPermits.acquireUninterruptibly();
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Integer capturePayment(TaskContext context, Integer amount) {
    return context.runEffect(
        "capture", EffectRequest.post("card", "/captures", amount, Integer.class));
  }

  private InProcessCluster createCluster(String name, List<NodeConfig> nodes) throws Exception {
    var cluster = new InProcessCluster(directory.resolve(name), nodes, providerUrl);
    resources.register(cluster::close);
    return cluster;
  }

  private InProcessCluster startCluster(String... nodeNames) throws Exception {
    InProcessCluster cluster = createCluster("cluster", InProcessCluster.allocateNodes(nodeNames));
    cluster.startAllServers();
    BatonWorker worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType(TASK_TYPE, 1, Integer.class, BatonServerTest::capturePayment)
            .start();
    resources.register(worker::close);
    return cluster;
  }

  private BatonClient createClient(InProcessCluster cluster, String nodeName, Duration retryTimeout)
      throws IOException {
    var client = new BatonClient(cluster.createEndpoint(nodeName, "client"), retryTimeout);
    resources.register(client::close);
    return client;
  }

  private void startTasksAndAwaitCalls(BatonClient client, String idPrefix) throws Exception {
    int expectedCallCount = receivedKeys.size() + TASK_COUNT;
    for (int index = 0; index < TASK_COUNT; index++) {
      client.startTask(idPrefix + "-" + index, TASK_TYPE, index);
    }
    await().atMost(TIMEOUT).until(() -> receivedKeys.size() == expectedCallCount);
  }

  private static void assertTasksComplete(BatonClient client, String idPrefix) throws Exception {
    for (int index = 0; index < TASK_COUNT; index++) {
      assertThat(client.awaitResult(idPrefix + "-" + index, Integer.class, TIMEOUT))
          .isEqualTo(index);
    }
  }

  private static void waitForMetric(InProcessCluster cluster, String nodeName, String sample) {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.fetchPath(nodeName, "/metrics").body().contains(sample));
  }
}
