package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.sdk.BatonClient;
import dev.baton.server.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class BatonServerTest extends ServerTestBase {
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
    cluster.startMembers(nodeNames);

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

  @Test
  void keepsMajorityUntilDrainingPeerHasSavedItsResults() throws Exception {
    List<String> nodeNames = List.of("a1", "b1", "c1");
    InProcessCluster cluster = startCluster(nodeNames.toArray(String[]::new));
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    client.startTask("task", TASK_TYPE, 7);
    await().atMost(TIMEOUT).until(() -> !receivedKeys.isEmpty());

    try (var executor = Executors.newCachedThreadPool()) {
      var drains =
          nodeNames.stream()
              .map(name -> CompletableFuture.runAsync(cluster.getServer(name)::drain, executor))
              .toList();
      try {
        // Exceeds the time for which a server waits for a handover.
        await()
            .during(Duration.ofSeconds(6))
            .atMost(TIMEOUT)
            .failFast(() -> drains.stream().anyMatch(CompletableFuture::isDone))
            .until(() -> drains.stream().noneMatch(CompletableFuture::isDone));
      } finally {
        replyPermits.release();
      }
    }

    assertThat(client.awaitResult("task", Integer.class, TIMEOUT)).isEqualTo(7);
  }

  @Test
  void losesShardsAndReadinessWhileShardThreadsAreBlocked() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    replyPermits.release(TASK_COUNT);
    String leaderName =
        await().atMost(TIMEOUT).until(() -> findLeader(cluster, "a1"), Objects::nonNull);
    String peerName = leaderName.equals("a1") ? "b1" : "a1";
    var release = new CompletableFuture<Boolean>();

    var _ = cluster.getServer(leaderName).getShards().inspectShards(_ -> release.join());

    try {
      await().atMost(TIMEOUT).until(() -> !cluster.isReady(leaderName));
      BatonClient client = createClient(cluster, peerName, TIMEOUT);
      startTasksAndAwaitCalls(client, "task");
      assertTasksComplete(client, "task");
    } finally {
      release.complete(true);
    }
    cluster.waitUntilReady(leaderName);
  }

  private static String findLeader(InProcessCluster cluster, String nodeName) throws Exception {
    String status = cluster.fetchPath(nodeName, "/v1/cluster").body();
    return new ObjectMapper().readTree(status).at("/shards/0/leader").textValue();
  }
}
