package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.sdk.BatonClient;
import dev.baton.server.config.ClusterConfig;
import dev.baton.testsupport.FileDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Damages each file at the top of the data directory of a server that holds one of the two copies
 * of the latest writes. FileDamageTest covers the files of the log and the stores.
 */
class ServerFileDamageTest extends ServerTestBase {
  private static final long SEED = 25;
  private static final List<String> VOTER_NAMES = List.of("a1", "b1", "c1");

  private final Random random = new Random(SEED);
  private InProcessCluster cluster;

  @Test
  void losesNoAcknowledgedWrite() throws Exception {
    cluster = createCluster("cluster", InProcessCluster.allocateNodes("a1", "b1", "c1", "a2"));
    cluster.startMembers(VOTER_NAMES);
    ClusterConfig config = cluster.createConfig(VOTER_NAMES);
    Path dataDirectory = cluster.getDataDirectory("a1");
    Map<Path, byte[]> oldContents = new TreeMap<>();
    for (String fileName : List.of("identity.properties", "lock", "membership")) {
      Path file = dataDirectory.resolve(fileName);
      oldContents.put(file, Files.readAllBytes(file));
    }
    changeMembership();
    cluster.stopServer("c1");
    BatonClient client = createClient(cluster, "b1", TIMEOUT);
    int taskCount = 0;

    for (Map.Entry<Path, byte[]> file : oldContents.entrySet()) {
      for (FileDamage damage : FileDamage.values()) {
        client.startTask("task-" + taskCount++, TASK_TYPE, 1);
        cluster.stopServer("a1");
        byte[] contents = Files.readAllBytes(file.getKey());
        damage.damageFile(file.getKey(), file.getValue(), random);
        try {
          cluster.startServer("a1", config);
        } catch (IOException e) {
          // The server must have changed nothing, so that the intact file repairs the directory.
          assertThat(e).hasMessageContaining("identity.properties");
          Files.write(file.getKey(), contents);
          cluster.startServer("a1", config);
        }
        cluster.waitUntilReady("a1");
      }
    }
    cluster.stopServer("b1");
    cluster.startServer("c1", config);
    cluster.waitUntilReady("c1");

    for (int index = 0; index < taskCount; index++) {
      String path = "/v1/tasks/task-" + index;
      int statusCode =
          await()
              .atMost(TIMEOUT)
              .until(() -> cluster.fetchPath("c1", path).statusCode(), code -> code != 503);
      assertThat(statusCode).as(path).isEqualTo(200);
    }
  }

  /** Adds a server that never starts, so that an older version of the membership exists. */
  private void changeMembership() throws IOException {
    Path file = cluster.getDataDirectory("a1").resolve("membership");
    byte[] initialContents = Files.readAllBytes(file);
    String body =
        "{\"region\":\"a\",\"address\":\"%s\",\"reason\":\"test\"}"
            .formatted(cluster.getNode("a2").address());
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster.sendRequest("a1", "PUT", "/v1/cluster/nodes/a2", body).statusCode() == 202);
    await().atMost(TIMEOUT).until(() -> !Arrays.equals(Files.readAllBytes(file), initialContents));
  }
}
