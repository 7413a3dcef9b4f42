package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import dev.baton.replica.Replica;
import dev.baton.replica.backup.BackupService;
import dev.baton.replica.format.BackupRequest;
import dev.baton.sdk.BatonClient;
import dev.baton.storage.file.FileOperations;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.FileUtils;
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

    assertThat(cluster.fetchPath("b1", "/v1/providers").body()).contains("\"held_task_count\":1");
    assertThat(cluster.fetchPath("b1", "/v1/tasks?held=true").body())
        .contains("survivor")
        .doesNotContain("later");
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              var metrics = new StringBuilder();
              for (String name : List.of("a1", "b1", "c1")) {
                metrics.append(cluster.fetchPath(name, "/metrics").body());
              }
              return metrics.indexOf("baton_held_tasks 1.0") >= 0;
            });
    String release = "{\"filter\": {\"held\": true}, \"dry_run\": false, \"reason\": \"Checked\"}";
    assertThat(cluster.sendRequest("c1", "POST", "/v1/bulk/release", release).body())
        .contains("\"changed\"");
    try (var operator = new BatonClient(cluster.createEndpoint("a1", "operator"), TIMEOUT)) {
      operator.releaseTask("survivor", "Checked");
    }
    assertThat(cluster.fetchPath("b1", "/v1/providers").body()).contains("\"held_task_count\":0");
    assertThat(cluster.fetchPath("b1", "/v1/tasks/survivor").body()).contains("\"data_loss\"");
    assertThat(receivedKeys).hasSize(2);
  }

  @Test
  void repeatsNoCaptureAfterTwoOldCopiesReturnBesideLaggingDisk() throws Exception {
    List<String> restoredNames = List.of("a1", "b1");
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    for (String name : restoredNames) {
      cluster.stopServer(name);
      FileUtils.copyDirectory(
          cluster.getDataDirectory(name).toFile(), directory.resolve(name).toFile());
    }
    for (String name : restoredNames) {
      cluster.startServer(name);
    }
    postUntilAccepted(cluster, "/v1/providers/card/pause");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    client.startTask("survivor", TASK_TYPE, 1);
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.fetchPath("c1", "/v1/tasks/survivor").body().contains("effect_key"));
    flushStores(cluster, "c1");
    cluster.stopServer("c1");
    postUntilAccepted(cluster, "/v1/providers/card/resume");
    replyPermits.release(2);
    assertThat(client.awaitResult("survivor", Integer.class, TIMEOUT)).isEqualTo(1);
    for (String name : restoredNames) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
      Files.move(directory.resolve(name), cluster.getDataDirectory(name));
    }
    FileOperations.deleteDirectory(directory.resolve("cluster/markers"));

    for (String name : List.of("a1", "b1", "c1")) {
      cluster.startServer(name);
    }
    postUntilAccepted(cluster, "/v1/providers/card/resume");

    await()
        .atMost(TIMEOUT)
        .until(
            () -> cluster.fetchPath("c1", "/v1/tasks/survivor").body(),
            status -> status.contains("disks_unconfirmed") || status.contains("\"completed\""));
    assertThat(receivedKeys).hasSize(1);
  }

  @Test
  void addsNodeAfterAcceptedLossOfMembershipChange() throws Exception {
    List<String> voterNames = List.of("a1", "b1", "c1");
    InProcessCluster cluster =
        createCluster("cluster", InProcessCluster.allocateNodes("a1", "b1", "c1", "a2", "b2"));
    cluster.startMembers(voterNames);
    Path membershipFile = cluster.getDataDirectory("a1").resolve("membership");
    byte[] initialMembership = Files.readAllBytes(membershipFile);
    cluster.stopServer("c1");
    assertThat(addNode(cluster, "a2").statusCode()).isEqualTo(202);
    await()
        .atMost(TIMEOUT)
        .until(() -> !Arrays.equals(Files.readAllBytes(membershipFile), initialMembership));
    // The new version remains in membershipFile, but in no log of shard 0.
    for (String name : List.of("a1", "b1")) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name).resolve("log"));
      FileOperations.deleteDirectory(cluster.getDataDirectory(name).resolve("shards"));
    }
    for (String name : voterNames) {
      cluster.startServer(name);
    }
    acceptLossUntilReady(cluster);

    HttpResponse<String> response = addNode(cluster, "b2");

    assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
  }

  @Test
  void retainsMembershipChangeWhenLostVersionReturns() throws Exception {
    List<String> voterNames = List.of("a1", "b1", "c1");
    InProcessCluster cluster =
        createCluster(
            "cluster", InProcessCluster.allocateNodes("a1", "b1", "c1", "a2", "b2", "c2"));
    cluster.startMembers(voterNames);
    cluster.stopServer("c1");
    addNode(cluster, "a2");
    addNode(cluster, "b2");
    Path membershipFile = cluster.getDataDirectory("a1").resolve("membership");
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Files.readString(membershipFile, ISO_8859_1)
                    .contains(cluster.getNode("b2").address().toString()));
    byte[] lostMembership = Files.readAllBytes(membershipFile);
    for (String name : List.of("a1", "b1")) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startServers(voterNames);
    acceptLossUntilReady(cluster);
    addNode(cluster, "c2");

    cluster.stopServer("a1");
    Files.write(membershipFile, lostMembership);
    cluster.startServer("a1", cluster.createConfig(voterNames));
    cluster.waitUntilReady("a1");

    for (String name : voterNames) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.fetchPath(name, "/v1/cluster").body())
                      .contains("\"c2\"")
                      .doesNotContain("\"a2\""));
    }
  }

  @Test
  void createsNoSecondClusterWhileNoMemberReachesEmptyServers() throws Exception {
    List<String> oldNames = List.of("a1", "b1", "c1");
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    replyPermits.release();
    createClient(cluster, "a1", TIMEOUT).startTask("saved", TASK_TYPE, 1);
    String clusterId = fetchCluster(cluster).path("cluster_id").asText();
    // Members that have taken over the shards, but are cut off, send these servers nothing either.
    for (String name : oldNames) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    FileOperations.deleteDirectory(cluster.getDataDirectory("a1").resolveSibling("markers"));

    for (String name : oldNames) {
      cluster.startServer(name, cluster.createConfig(oldNames, clusterId));
    }

    var stopwatch = Stopwatch.createStarted();
    await()
        .forever()
        .until(() -> cluster.isReady("a1") || stopwatch.elapsed().compareTo(TIMEOUT) > 0);
    assertThat(cluster.isReady("a1")).as("ready without the saved task").isFalse();
  }

  @Test
  void createsNoShardsBesideUsedDirectoryThatHasLostItsMembership() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    cluster.stopServer("c1");
    replyPermits.release();
    createClient(cluster, "a1", TIMEOUT).startTask("saved", TASK_TYPE, 1);
    for (String name : List.of("a1", "b1")) {
      cluster.stopServer(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    FileOperations.deleteDirectory(cluster.getDataDirectory("a1").resolveSibling("markers"));
    Files.writeString(cluster.getDataDirectory("c1").resolve("membership"), "corrupt");

    for (String name : List.of("a1", "b1", "c1")) {
      cluster.startServer(name);
    }

    await()
        .atMost(TIMEOUT.multipliedBy(2))
        .until(
            () ->
                cluster.isReady("a1")
                    || cluster.getServer("a1").getJournal().listLostShards().size()
                        == cluster.getConfig().shardCount());
    assertThat(cluster.isReady("a1")).as("ready without the saved task").isFalse();
  }

  @Test
  void restoresVotersOfShardWhoseLogDisagreesWithTheMembership() throws Exception {
    List<String> names = List.of("a1", "b1", "c1");
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    List<Replica> replicas =
        names.stream()
            .map(name -> cluster.getServer(name).getShards().findHost(1).getReplica())
            .toList();

    // Stands for a log that has lost the move which made c1 a voter.
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                replicas.stream()
                    .map(replica -> replica.restoreVoters(List.of("a1", "b1")))
                    .anyMatch(change -> change.handle((_, failure) -> failure == null).join()));

    await()
        .atMost(TIMEOUT)
        .until(() -> fetchCluster(cluster).path("membership_version").asInt() > 1);
    cluster.stopServer("b1");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> replicas.getLast().awaitReadIndex().get());
  }

  private static JsonNode fetchCluster(InProcessCluster cluster) throws Exception {
    return new ObjectMapper().readTree(cluster.fetchPath("a1", "/v1/cluster").body());
  }

  /**
   * Has the effect of a snapshot: after a restart, the replicas know their entries as committed.
   */
  private static void flushStores(InProcessCluster cluster, String nodeName) {
    BackupService service = cluster.getServer(nodeName).getJournal().getBackupService();
    for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
      BackupRequest request = BackupRequest.newBuilder().setShard(shard).setOpen(true).build();
      await()
          .atMost(TIMEOUT)
          .until(() -> service.sendRequest(nodeName, request).join().getRefusal().isEmpty());
    }
  }

  private static void acceptLossUntilReady(InProcessCluster cluster) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              cluster.sendRequest("c1", "POST", "/v1/cluster/accept-data-loss", DECISION);
              return cluster.isReady("a1");
            });
  }

  /** Retries status 503, unless the server has exhausted its compare-and-set attempts. */
  private static HttpResponse<String> addNode(InProcessCluster cluster, String name) {
    String body =
        "{\"region\":\"%s\",\"address\":\"%s\",\"reason\":\"test\"}"
            .formatted(cluster.getNode(name).region(), cluster.getNode(name).address());
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> cluster.sendRequest("a1", "PUT", "/v1/cluster/nodes/" + name, body),
            reply -> reply.statusCode() != 503 || reply.body().contains("keeps changing"));
  }

  private static void postUntilAccepted(InProcessCluster cluster, String path) {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.sendRequest("a1", "POST", path, DECISION).statusCode() == 200);
  }
}
