package dev.baton.server;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.FailoverHttpClient;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.plan.PlanTask;
import dev.baton.server.config.ClusterConfig;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * The contents of a fixture: a ZIP file with the data directory of each node, and the status that
 * each task had. There are three tasks for each of {@link #ID_PREFIXES}.
 */
abstract class DataFixtureTestBase extends ServerTestBase {
  static final Path FIXTURE_DIRECTORY = Path.of("src", "test", "cluster-directories");
  static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");

  /** The tasks with the first prefix are in the state store, and the others only in the log. */
  static final List<String> ID_PREFIXES = List.of("snapshot-", "log-");

  static final String FINISHED = "finished";
  static final String WAITING = "waiting";
  static final String UNRESOLVED = "unresolved";
  static final List<String> ID_SUFFIXES = List.of(FINISHED, WAITING, UNRESOLVED);

  /** Keeps the finished tasks, however old a fixture is. */
  private static final Duration RETENTION = Duration.ofDays(36_500);

  InProcessCluster cluster;

  @BeforeEach
  void createStoppedCluster() throws Exception {
    cluster =
        createCluster("cluster", InProcessCluster.allocateNodes(NODE_NAMES.toArray(String[]::new)));
  }

  /** Does not wait for readiness. */
  void startServers(long snapshotIntervalBytes) throws IOException {
    startServers(snapshotIntervalBytes, RETENTION);
  }

  void startServers(long snapshotIntervalBytes, Duration retention) throws IOException {
    ClusterConfig base = cluster.getConfig();
    var config =
        new ClusterConfig(
            base.clusterName(),
            null,
            base.shardCount(),
            retention,
            RETENTION,
            snapshotIntervalBytes,
            base.nodes(),
            base.security(),
            base.providers(),
            base.tracing());
    for (String nodeName : NODE_NAMES) {
      cluster.startServer(nodeName, config);
    }
  }

  void stopServers() throws IOException {
    for (String nodeName : NODE_NAMES) {
      cluster.stopServer(nodeName);
    }
  }

  void waitUntilReady() {
    NODE_NAMES.forEach(cluster::waitUntilReady);
  }

  BatonWorker startPlanWorker() throws IOException {
    return BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
        .registerTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask())
        .start();
  }

  /** Returns the status code. */
  int startTask(String taskId) throws Exception {
    String body =
        """
        {"type": "plan", "labels": {"customer": "Zoë"}, "input": {"steps": [
          {"name": "capture", "effect": {"provider": "card", "path": "/", "body": {"amount": 19.90}}},
          {"name": "approval", "signal": "approved"}]}}
        """;
    return sendRequest("PUT", "/v1/tasks/" + taskId, body).statusCode();
  }

  /** Returns the status code. */
  int signalTask(String taskId) throws Exception {
    return sendRequest("PUT", "/v1/tasks/" + taskId + "/signals/approved", "true").statusCode();
  }

  byte[] fetchStatus(String taskId) throws Exception {
    return sendRequest("GET", "/v1/tasks/" + taskId, "").body();
  }

  void waitForStatus(String taskId, String pointer, String expectedValue) {
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(
            () ->
                JsonCodec.ENVELOPE
                    .readTree(ByteString.copyFrom(fetchStatus(taskId)))
                    .at(pointer)
                    .asText(),
            expectedValue::equals);
  }

  HttpResponse<byte[]> sendRequest(String method, String path, String body) throws Exception {
    try (var client =
        new FailoverHttpClient(
            cluster.createEndpoint("a1", "operator"), InProcessCluster.TIMEOUT)) {
      return client.sendRequest(method, path, ByteString.copyFromUtf8(body));
    }
  }

  /** Copies between file systems. */
  static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
      Files.copy(path, target.resolve(source.relativize(path).toString()));
    }
  }
}
