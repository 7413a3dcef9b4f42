package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import dev.baton.sdk.BatonClient;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.TlsConfig;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipChangeTest extends ServerTestBase {
  private static final List<String> OLD_NAMES = List.of("a1", "b1", "c1");
  private static final List<String> NEW_NAMES = List.of("a2", "b2", "c2");

  private InProcessCluster cluster;

  @BeforeEach
  void startTasksOnThreeServers() throws Exception {
    cluster =
        createCluster(
            "cluster", InProcessCluster.allocateNodes("a1", "b1", "c1", "a2", "b2", "c2"));
    cluster.startMembers(OLD_NAMES);
    startWorker(cluster);
    startTasksAndAwaitCalls(createClient(cluster, "a1", TIMEOUT), "task");
  }

  @Test
  void keepsTasksWhileEveryServerIsReplaced() throws Exception {
    // The new servers reach each other before they are added, and must not create shards.
    for (String name : NEW_NAMES) {
      cluster.startServer(name);
    }
    for (String name : NEW_NAMES) {
      addNode(name);
    }
    replyPermits.release(TASK_COUNT);
    for (String name : OLD_NAMES) {
      cluster.waitUntilReady("a2");
      removeNode("a2", name);
    }

    waitForMembers("a2", NEW_NAMES);
    for (String name : OLD_NAMES) {
      cluster.stopServer(name);
    }
    cluster.stopServer("b2");
    cluster.startServer("b2");
    cluster.stopServer("c2");

    assertTasksComplete(createClient(cluster, "b2", TIMEOUT), "task");
    assertThat(receivedKeys).hasSize(TASK_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void rebuildsReplicasOfDeadServer() throws Exception {
    replyPermits.release(TASK_COUNT);
    assertTasksComplete(createClient(cluster, "b1", TIMEOUT), "task");
    cluster.stopServer("a1");

    cluster.startServer("a2");
    addNode("a2");
    removeNode("b1", "a1");

    waitForMembers("b1", List.of("a2", "b1", "c1"));
    cluster.stopServer("b1");
    assertTasksComplete(createClient(cluster, "a2", TIMEOUT), "task");
  }

  @Test
  void cancelsMovesToServerThatDiesAndIsRemoved() throws Exception {
    replyPermits.release(TASK_COUNT);
    BatonClient client = createClient(cluster, "b1", TIMEOUT);
    assertTasksComplete(client, "task");
    cluster.startServer("a2");
    addNode("a2");
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> fetchCluster("b1").at("/nodes/3/replica_count").asInt() > 0);
    cluster.stopServer("a2");

    removeNode("b1", "a2");

    waitForMembers("b1", OLD_NAMES);
    cluster.stopServer("c1");
    assertTasksComplete(client, "task");
  }

  @Test
  void rejoinsWithDiskFromBeforeBothPeersWereReplaced(@TempDir Path backup) throws Exception {
    replyPermits.release(2 * TASK_COUNT);
    assertTasksComplete(createClient(cluster, "c1", TIMEOUT), "task");
    cluster.stopServer("b1");
    Files.move(cluster.getDataDirectory("b1"), backup.resolve("b1"));
    cluster.startServer("b1");
    cluster.waitUntilReady("b1");
    for (String region : List.of("a", "c")) {
      cluster.startServer(region + "2");
      addNode(region + "2");
      removeNode("b1", region + "1");
    }
    waitForMembers("b1", List.of("a2", "b1", "c2"));
    BatonClient client = createClient(cluster, "b1", TIMEOUT);
    startTasksAndAwaitCalls(client, "later");
    assertTasksComplete(client, "later");

    cluster.stopServer("b1");
    Files.move(cluster.getDataDirectory("b1"), backup.resolve("lost"));
    Files.move(backup.resolve("b1"), cluster.getDataDirectory("b1"));
    cluster.startServer("b1");
    cluster.waitUntilReady("b1");
    cluster.stopServer("a2");

    assertTasksComplete(client, "later");
  }

  @Test
  void givesNoReplicaToServerThatWasAddedWithAnotherRegion() throws Exception {
    cluster.startServer("b2");
    addNode("b2", "a");
    submitChange("b1", "POST", "a1/drain", "{\"reason\":\"test\"}");

    await()
        .atMost(TIMEOUT)
        .failFast(() -> fetchCluster("b1").at("/nodes/3/replica_count").asInt() > 0)
        .during(Duration.ofSeconds(1))
        .until(() -> fetchCluster("b1").at("/nodes/3/configured_region").asText().equals("b"));
    assertThat(cluster.fetchPath("b2", "/readyz").body()).contains("region=a", "region=b");

    addNode("a1");
    addNode("b2");
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchCluster("b1").at("/nodes/3/replica_count").asInt() > 0);
  }

  @Test
  void joinsExistingClusterWithEmptyDisksAndOriginalConfiguration() throws Exception {
    replyPermits.release(TASK_COUNT);
    assertTasksComplete(createClient(cluster, "b1", TIMEOUT), "task");
    for (String name : NEW_NAMES) {
      cluster.startServer(name);
      addNode(name);
    }
    OLD_NAMES.forEach(name -> submitChange("b1", "POST", name + "/drain", "{\"reason\":\"test\"}"));
    await().atMost(TIMEOUT).until(() -> !fetchCluster("b1").path("rebalancing").asBoolean());
    for (String name : OLD_NAMES) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }

    cluster.startMembers(OLD_NAMES);

    assertThat(fetchCluster("a1").path("nodes")).hasSize(6);
    assertTasksComplete(createClient(cluster, "a1", TIMEOUT), "task");
  }

  @Test
  void formsMajorityWithServerWhoseAdditionItMissed() throws Exception {
    replyPermits.release(TASK_COUNT);
    assertTasksComplete(createClient(cluster, "b1", TIMEOUT), "task");
    cluster.stopServer("c1");
    cluster.startServer("a2");
    addNode("a2");
    removeNode("b1", "a1");
    waitForMembers("a2", List.of("a2", "b1", "c1"));
    cluster.stopServer("a1");
    cluster.stopServer("b1");

    cluster.startServer("c1", cluster.createConfig(OLD_NAMES));

    assertTasksComplete(createClient(cluster, "c1", TIMEOUT), "task");
  }

  @Test
  void keepsDataOfSourceUntilEveryVoterHasConfirmedItsCopy() throws Exception {
    replyPermits.release(TASK_COUNT);
    Path shardDirectory = cluster.getDataDirectory("a1").resolve("shards/0");
    cluster.stopServer("c1");
    cluster.startServer("a2");
    addNode("a2");
    submitChange("b1", "POST", "a1/drain", "{\"reason\":\"test\"}");

    await()
        .atMost(TIMEOUT)
        .failFast(() -> Files.notExists(shardDirectory))
        .during(Duration.ofSeconds(2))
        .until(() -> !fetchCluster("b1").path("rebalancing").asBoolean());

    cluster.startServer("c1");
    await().atMost(TIMEOUT).until(() -> Files.notExists(shardDirectory));
  }

  @Test
  void removesServerThatCannotSaveMembershipAndDisconnectsIt() throws Exception {
    replyPermits.release(TASK_COUNT);
    Files.createDirectory(cluster.getDataDirectory("c1").resolve("membership.tmp"));
    cluster.startServer("c2");
    addNode("c2");

    removeNode("b1", "c1");

    waitForMembers("b1", List.of("a1", "b1", "c2"));
    await().atMost(TIMEOUT).until(() -> !cluster.isReady("c1"));
  }

  @Test
  void refusesCertificateOfRemovedServer() throws Exception {
    replyPermits.release(TASK_COUNT);
    addNode("c2");
    removeNode("b1", "c2");
    waitForMembers("b1", OLD_NAMES);
    copyCertificate("c2", "a2");

    cluster.startServer("a2");
    addNode("a2");

    Callable<Boolean> isConnected = () -> fetchCluster("b1").at("/nodes/3/reachable").asBoolean();
    var observation = Stopwatch.createStarted();
    await()
        .atMost(TIMEOUT)
        .until(() -> isConnected.call() || observation.elapsed().toSeconds() > 30);
    assertThat(observation.elapsed())
        .as("time without a connection")
        .isGreaterThan(Duration.ofSeconds(30));
  }

  @Test
  void acceptsCertificateOfRemovedServerThatAllMembersShare() throws Exception {
    replyPermits.release(TASK_COUNT);
    assertTasksComplete(createClient(cluster, "b1", TIMEOUT), "task");
    addNode("c2");
    removeNode("b1", "c2");
    waitForMembers("b1", OLD_NAMES);
    for (String name : OLD_NAMES) {
      cluster.stopServer(name);
      copyCertificate("c2", name);
    }

    cluster.startMembers(OLD_NAMES);

    assertTasksComplete(createClient(cluster, "b1", TIMEOUT), "task");
  }

  private void copyCertificate(String sourceName, String targetName) throws IOException {
    TlsConfig source = cluster.getConfig().security().tls().resolveForNode(sourceName);
    TlsConfig target = cluster.getConfig().security().tls().resolveForNode(targetName);
    Files.write(target.certificateFile(), Files.readAllBytes(source.certificateFile()));
    Files.write(target.privateKeyFile(), Files.readAllBytes(source.privateKeyFile()));
  }

  private void addNode(String name) {
    addNode(name, cluster.getNode(name).region());
  }

  private void addNode(String name, String region) {
    NodeConfig node = cluster.getNode(name);
    String body =
        "{\"region\":\"%s\",\"address\":\"%s\",\"reason\":\"test\"}"
            .formatted(region, node.address());
    submitChange("b1", "PUT", name, body);
  }

  private void removeNode(String serverName, String name) {
    submitChange(serverName, "POST", name + "/remove", "{\"reason\":\"test\"}");
  }

  /** Repeats the request during an election, as clients do. */
  private void submitChange(String serverName, String method, String path, String body) {
    var response =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> cluster.sendRequest(serverName, method, "/v1/cluster/nodes/" + path, body),
                reply -> reply.statusCode() != 503);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
  }

  private JsonNode fetchCluster(String serverName) throws Exception {
    return new ObjectMapper().readTree(cluster.fetchPath(serverName, "/v1/cluster").body());
  }

  private void waitForMembers(String serverName, List<String> expectedNames) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status = fetchCluster(serverName);
              assertThat(status.path("nodes").valueStream().map(node -> node.path("name").asText()))
                  .as("%s", status)
                  .hasSameElementsAs(expectedNames);
            });
  }
}
