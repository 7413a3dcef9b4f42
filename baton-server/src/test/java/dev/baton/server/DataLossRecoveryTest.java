package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.journal.file.FileOperations;
import dev.baton.sdk.BatonClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class DataLossRecoveryTest extends ServerTestBase {
  private static final String DECISION = "{\"reason\": \"Both disks are gone\"}";

  @Test
  void repeatsNoCaptureAfterBothDisksThatHeldItAreLost() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    postUntilAccepted(cluster, "/v1/providers/card/pause");
    client.startTask("survivor", TASK_TYPE, 1);
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.fetchPath("b1", "/v1/tasks/survivor").body().contains("effect_key"));
    cluster.stopServer("b1");
    postUntilAccepted(cluster, "/v1/providers/card/resume");
    replyPermits.release(2);
    assertThat(client.awaitResult("survivor", Integer.class, TIMEOUT)).isEqualTo(1);
    for (String name : List.of("a1", "c1")) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }

    for (String name : List.of("a1", "b1", "c1")) {
      cluster.startServer(name);
    }

    assertThat(cluster.fetchPath("b1", "/v1/tasks/survivor").statusCode()).isEqualTo(503);
    assertThat(cluster.sendRequest("b1", "POST", "/v1/cluster/confirm-disks", DECISION).body())
        .contains("\"unreachable_shards\":[0,1,2]");

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              cluster.sendRequest("b1", "POST", "/v1/cluster/accept-data-loss", DECISION);
              return cluster.isReady("a1");
            });
    postUntilAccepted(cluster, "/v1/providers/card/resume");
    client.startTask("later", TASK_TYPE, 2);
    assertThat(client.awaitResult("later", Integer.class, TIMEOUT)).isEqualTo(2);
    assertThat(cluster.fetchPath("b1", "/v1/tasks/survivor").body()).contains("\"data_loss\"");
    assertThat(receivedKeys).hasSize(2).doesNotHaveDuplicates();
  }

  private static void postUntilAccepted(InProcessCluster cluster, String path) {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.sendRequest("a1", "POST", path, DECISION).statusCode() == 200);
  }
}
