package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderEvacuationTest extends ServerTestBase {
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");

  @Test
  void evacuationSurvivesRestartOfAllServersUntilItIsEnded() throws Exception {
    InProcessCluster cluster = startCluster(NODE_NAMES.toArray(String[]::new));
    assertThat(submitChange(cluster, "x", "evacuate")).isEqualTo(409);
    assertThat(submitChange(cluster, "a", "evacuate")).isEqualTo(202);
    assertThat(submitChange(cluster, "b", "evacuate")).isEqualTo(409);
    waitUntilEvacuated(cluster);

    for (String name : NODE_NAMES) {
      cluster.stopServer(name);
    }
    cluster.startMembers(NODE_NAMES);
    waitUntilEvacuated(cluster);

    assertThat(submitChange(cluster, "a", "restore")).isEqualTo(202);
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchCluster(cluster).at("/nodes/0/leader_count").asInt() == 1);
    assertThat(fetchCluster(cluster).has("evacuated_region")).isFalse();
  }

  private static int submitChange(InProcessCluster cluster, String region, String action)
      throws Exception {
    String path = "/v1/cluster/regions/%s/%s".formatted(region, action);
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> cluster.sendRequest("b1", "POST", path, "{\"reason\":\"test\"}").statusCode(),
            statusCode -> statusCode != 503);
  }

  private static void waitUntilEvacuated(InProcessCluster cluster) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status = fetchCluster(cluster);
              assertThat(status.path("evacuated_region").asText()).isEqualTo("a");
              assertThat(status.findValuesAsText("leader")).isSubsetOf("b1", "c1");
            });
  }

  private static JsonNode fetchCluster(InProcessCluster cluster) throws Exception {
    return new ObjectMapper().readTree(cluster.fetchPath("a1", "/v1/cluster").body());
  }
}
