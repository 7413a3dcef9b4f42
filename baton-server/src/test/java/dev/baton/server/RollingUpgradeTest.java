package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.protocol.FormatRange;
import dev.baton.protocol.FormatVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers with different ranges of format versions stand for two releases. */
class RollingUpgradeTest extends ServerTestBase {
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");
  private static final int NEW_VERSION = FormatVersions.CLUSTER.newest();
  private static final int OLD_VERSION = NEW_VERSION - 1;
  private static final FormatRange OLD_RELEASE = new FormatRange(OLD_VERSION, OLD_VERSION);
  private static final FormatRange NEW_RELEASE = new FormatRange(OLD_VERSION, NEW_VERSION);

  private final List<String> taskPaths = new ArrayList<>();
  private InProcessCluster cluster;

  @Test
  void enablesNewFormatOnlyOnceEveryServerHasIt() throws Exception {
    cluster =
        createCluster("cluster", InProcessCluster.allocateNodes(NODE_NAMES.toArray(String[]::new)));
    for (String name : NODE_NAMES) {
      cluster.startServer(name, OLD_RELEASE);
    }
    NODE_NAMES.forEach(cluster::waitUntilReady);

    restartServer("a1", NEW_RELEASE);
    restartServer("b1", NEW_RELEASE);
    waitForVersions(OLD_VERSION, NEW_VERSION, NEW_VERSION, OLD_VERSION);

    // A stopped server may return with the old release, and an upgraded one may be rolled back.
    cluster.stopServer("c1");
    waitForVersions(OLD_VERSION, NEW_VERSION, NEW_VERSION, 0);
    cluster.startServer("c1", OLD_RELEASE);
    cluster.waitUntilReady("c1");
    restartServer("b1", OLD_RELEASE);

    restartServer("c1", NEW_RELEASE);
    restartServer("b1", NEW_RELEASE);
    waitForVersions(NEW_VERSION, NEW_VERSION, NEW_VERSION, NEW_VERSION);

    assertThatThrownBy(() -> restartServer("c1", OLD_RELEASE))
        .hasMessageContaining("The cluster has enabled format_version=" + NEW_VERSION);
    for (String path : taskPaths) {
      await().atMost(TIMEOUT).until(() -> cluster.fetchPath("a1", path).statusCode() == 200);
    }
  }

  /** Saves a task while the server is stopped, which it then has to catch up on. */
  private void restartServer(String name, FormatRange release) throws Exception {
    cluster.stopServer(name);
    String otherName = name.equals("a1") ? "b1" : "a1";
    String path = "/v1/tasks/task-" + taskPaths.size();
    taskPaths.add(path);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster
                    .sendRequest(otherName, "PUT", path, "{\"type\":\"trip\",\"input\":1}")
                    .statusCode(),
            statusCode -> statusCode == 200 || statusCode == 201);
    cluster.startServer(name, release);
    cluster.waitUntilReady(name);
  }

  /** The versions must last for several ticks of the coordinator. */
  private void waitForVersions(int enabledVersion, Integer... nodeVersions) {
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofMillis(600))
        .untilAsserted(
            () -> {
              JsonNode status =
                  new ObjectMapper().readTree(cluster.fetchPath("a1", "/v1/cluster").body());
              assertThat(status.path("format_version").asInt()).isEqualTo(enabledVersion);
              assertThat(status.path("nodes"))
                  .map(node -> node.path("format_version").asInt())
                  .containsExactly(nodeVersions);
              assertThat(status.at("/nodes/0/version").asText()).isEqualTo(FormatVersions.RELEASE);
              assertThat(status.at("/shards/0/leader").isTextual()).isTrue();
            });
  }
}
