package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.raft.Envelope;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.replica.raft.EnvelopeCodec;
import dev.baton.replica.raft.EnvelopeSender;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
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
    // The store must hold whatever the log has not copied again.
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId());
    cluster.crashNode(leader.name);
    cluster.startNode(leader.name);
    cluster.assertNoLoss(leader.name);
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

  /** A candidate would otherwise wait for this server's vote as for a slow disk. */
  @Test
  void refusesVotesWhileItsReplicaIsStopped() {
    TestNode node = cluster.awaitLeader();
    var responses = new CopyOnWriteArrayList<Message.Body>();
    PeerTransport candidate = cluster.network.createTransport("x");
    candidate.registerHandler(
        EnvelopeSender.SERVICE_ID,
        (senderName, bytes) -> {
          EnvelopeCodec.decodeEnvelope(senderName, "x", bytes)
              .envelope()
              .messages()
              .forEach(message -> responses.add(message.body()));
          return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    var request = new Message.VoteRequest(7, new LogPosition(1000, 1000));
    List<Message> messages = List.of(new Message(0, 1000, LineagePosition.EMPTY, request));
    ByteString envelope =
        EnvelopeCodec.encodeEnvelope(
            new Envelope("x", node.name, 1, 1, 0, null, 0, messages),
            messages,
            RaftGenerations.getDefaultInstance());
    node.disk.setFull(true);
    cluster.commitValues(5);

    awaitCondition()
        .until(
            () -> {
              candidate.sendMessage(
                  node.name, Lane.CONTROL, 0, EnvelopeSender.SERVICE_ID, envelope);
              return !responses.isEmpty();
            });

    assertThat(responses.getFirst())
        .isInstanceOfSatisfying(
            Message.VoteResponse.class, response -> assertThat(response.isGranted()).isFalse());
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
      // The entry, and two probes that refer to it.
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
