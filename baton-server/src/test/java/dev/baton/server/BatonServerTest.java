package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sdk.BatonClient;
import dev.baton.server.config.NodeConfig;
import java.time.Duration;
import java.util.List;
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
}
