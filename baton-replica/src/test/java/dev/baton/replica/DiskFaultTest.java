package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.baton.replica.rpc.RpcDispatcher;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {".segment", ".sst", "history-", "MANIFEST"})
  void repairsFlippedByteFromPeers(String fileNamePart) throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.crashNode("c");

    flipMiddleBytes("c", fileNamePart);
    cluster.startNode("c");

    cluster.assertNoLoss("c");
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void repairsEntriesThatLeaderCannotRead() throws IOException {
    String laggingName = cluster.getFollowerName();
    cluster.network.isolateNode(laggingName);
    cluster.commitValues(40);
    TestNode leader = cluster.awaitLeader();

    flipMiddleBytes(leader.name, ".segment");
    cluster.network.reconnectNode(laggingName);

    awaitCondition().until(() -> leader.loadCount.get() > 1);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void deletesOldSegmentsOfLogThatHardlyGrows() throws IOException {
    Path firstSegment = cluster.listFiles("a", ".segment").getFirst();

    for (int count = 0; count < 2; count++) {
      for (String name : TestCluster.NODE_NAMES) {
        cluster.getNode(name).journal.expireLog();
      }
      cluster.commitValues(1);
    }

    awaitCondition().until(() -> !Files.exists(firstSegment));
  }

  @Test
  void resumesAfterFullDiskIsFreed() {
    TestNode node = cluster.awaitLeader();

    node.disk.setFull(true);
    cluster.commitValues(20);
    awaitCondition().until(() -> node.loadCount.get() > 1);
    node.disk.setFull(false);

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void failsVoteRequestsWhileItsReplicaIsStopped() {
    TestNode node = cluster.awaitLeader();
    ShardChannel channel =
        new RpcDispatcher(cluster.network.createTransport("candidate")).openChannel(0);
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId("shard")
            .setServerId("candidate:1")
            .setPeerId(node.name + ":1")
            .setTerm(1)
            .setLastLogTerm(0)
            .setLastLogIndex(0)
            .setPreVote(false)
            .build();

    node.disk.setFull(true);
    cluster.commitValues(5);

    // A candidate repeats a request that times out, and supports no other candidate meanwhile.
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(
                        channel.sendRequest(
                            node.name, Lane.CONTROL, RpcMethod.REQUEST_VOTE, request, TIMEOUT))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("has stopped"));
  }

  @Test
  void replacesLeaderWithStalledDisk() {
    TestNode leader = cluster.awaitLeader();

    FaultySegmentStore disk = leader.disk;
    // Every write of the faulty store takes its monitor.
    synchronized (disk) {
      var _ = cluster.proposeValues(leader, 5);
      awaitCondition().until(() -> !cluster.awaitLeader().name.equals(leader.name));
      cluster.commitValues(5);
    }

    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void acknowledgesNothingAfterFailedSync() {
    cluster.crashNode(cluster.getFollowerName());
    TestNode leader = cluster.awaitLeader();
    TestNode follower = cluster.getNode(TestCluster.getOtherNames(leader.name).getLast());
    int acknowledgedCount = cluster.getAcknowledgedCount();

    follower.disk.setSyncFailing(true);

    assertThat(cluster.proposeValues(leader, 5)).succeedsWithin(TIMEOUT);
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    follower.disk.setSyncFailing(false);
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void acknowledgesNoResentEntryAfterStalledSyncFails() {
    TestNode leader = cluster.awaitLeader();
    TestNode follower = cluster.getNode(cluster.getFollowerName());
    int acknowledgedCount = cluster.getAcknowledgedCount();
    var requestCount = new AtomicInteger();

    FaultySegmentStore disk = follower.disk;
    synchronized (disk) {
      cluster.network.setFilter(
          (_, receiverName, lane, _) ->
              lane != Lane.REPLICATION
                  || (receiverName.equals(follower.name) && requestCount.incrementAndGet() > 0));
      var _ = cluster.proposeValues(leader, 1);
      // The entry, a probe after its timeout, and the entry again.
      awaitCondition().until(() -> requestCount.get() >= 3);
      disk.setSyncFailing(true);
    }
    awaitCondition().until(() -> follower.loadCount.get() > 1);

    assertThat(cluster.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    disk.setSyncFailing(false);
    cluster.network.clearFilter();
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  private void flipMiddleBytes(String nodeName, String fileNamePart) throws IOException {
    List<Path> files = cluster.listFiles(nodeName, fileNamePart);
    assertThat(files).isNotEmpty();
    for (Path path : files) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = file.length() / 2;
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(~value);
      }
    }
  }
}
