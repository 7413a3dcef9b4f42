package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ShardHint;
import dev.baton.sdk.BatonClient;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests {@code GET /v1/tasks/{id}?wait=} on a cluster. */
@Timeout(180)
class TaskWaitTest extends ServerTestBase {
  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  private static void startTasksWithoutWorker(BatonClient client) throws InterruptedException {
    for (int index = 0; index < TASK_COUNT; index++) {
      client.startTask("trip-" + index, "type-without-worker", index);
    }
  }

  private List<Future<HttpResponse<String>>> startWaits(InProcessCluster cluster, String nodeName) {
    return IntStream.range(0, TASK_COUNT)
        .mapToObj(index -> "/v1/tasks/trip-" + index + "?wait=60s")
        .map(path -> executor.submit(() -> cluster.fetchPath(nodeName, path)))
        .toList();
  }

  @Test
  void endsWaitsAtReplicasAndOtherServersAcrossATakeover() throws Exception {
    InProcessCluster cluster = startCluster("a1", "a2", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    startTasksWithoutWorker(client);
    List<Future<HttpResponse<String>>> waits = startWaits(cluster, "a2");

    assertThat(cluster.fetchPath("a2", "/v1/tasks/trip-0?wait=1.5s").body())
        .contains("\"state\":\"running\"");
    assertThat(cluster.fetchPath("a2", "/v1/tasks/absent?wait=60s").statusCode()).isEqualTo(404);
    cluster.stopServer("c1");
    assertThat(waits).noneMatch(Future::isDone);
    for (int index = 0; index < TASK_COUNT; index++) {
      client.cancelTask("trip-" + index);
    }

    for (int index = 0; index < TASK_COUNT; index++) {
      assertThat(waits.get(index).get().body()).contains("\"state\":\"cancelled\"");
    }
    assertThat(cluster.fetchPath("b1", "/v1/tasks/trip-0?wait=60s").body())
        .contains("\"state\":\"cancelled\"");
    assertShardHints(cluster);
  }

  /** Exactly one server of region a holds each task, and the other one names it. */
  private static void assertShardHints(InProcessCluster cluster) throws Exception {
    for (int index = 0; index < TASK_COUNT; index++) {
      String firstHint = fetchHintAddress(cluster, "a1", index);
      assertThat(List.of(firstHint, fetchHintAddress(cluster, "a2", index)))
          .isIn(
              List.of(cluster.getNode("a2").address().toString(), ""),
              List.of("", cluster.getNode("a1").address().toString()));
      assertThat(fetchHintAddress(cluster, "b1", index)).isEmpty();
    }
  }

  private static String fetchHintAddress(InProcessCluster cluster, String nodeName, int index)
      throws Exception {
    return cluster
        .fetchPath(nodeName, "/v1/tasks/trip-" + index)
        .headers()
        .firstValue(ShardHint.HEADER_NAME)
        .map(header -> ShardHint.parseHeader(header).address())
        .orElse("");
  }

  @Test
  void endsWaitsAtAServerWithoutAQuorum() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    startTasksWithoutWorker(createClient(cluster, "a1", TIMEOUT));
    List<Future<HttpResponse<String>>> waits = startWaits(cluster, "a1");

    cluster.stopServer("b1");
    cluster.stopServer("c1");

    for (Future<HttpResponse<String>> wait : waits) {
      assertThat(wait.get().body()).contains("NO_QUORUM");
    }
  }
}
