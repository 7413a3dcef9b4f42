package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.baton.core.apply.EntryView;
import dev.baton.core.port.Election;
import dev.baton.core.port.StateStore;
import dev.baton.raft.Envelope;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Message;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.replica.raft.EnvelopeCodec;
import dev.baton.replica.raft.EnvelopeSender;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers with two shards, of which shard 1 stops and then releases no entry. */
class StoppedShardTest {
  private static final VoterAssignment ASSIGNMENT =
      new VoterAssignment(NODE_NAMES, LineagePosition.EMPTY);

  @TempDir Path root;
  @AutoClose private final InMemoryNetwork network = new InMemoryNetwork();
  private final List<TestNode> nodes = new ArrayList<>();
  private volatile String secondShardLeaderName;
  private volatile long secondShardTerm;

  @AfterEach
  void stopNodes() {
    nodes.forEach(TestNode::close);
    nodes.clear();
  }

  @Test
  void deletesSegmentWithAnEntryOfAStoppedShard() throws IOException {
    startNodes();
    for (TestNode node : nodes) {
      node.journal.startReplica(1, ASSIGNMENT, node.shardExecutor, new ElectionListener(node.name));
    }
    // The first leadership starts once its branch is committed.
    awaitCondition().until(() -> secondShardLeaderName != null);
    stopNodes();
    List<Path> segments =
        MoreFiles.listFiles(root.resolve(secondShardLeaderName).resolve("log")).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .toList();

    startNodes();

    var lastValue = new AtomicLong();
    awaitCondition()
        .until(
            () -> {
              for (TestNode node : nodes) {
                node.proposeEntry(TestNode.createEntry(lastValue.incrementAndGet(), 32 << 10))
                    .exceptionally(_ -> null)
                    .get();
              }
              return !segments.isEmpty() && segments.stream().noneMatch(Files::exists);
            });
  }

  @Test
  void restartsOnlyTheReplicaWhoseApplyFails() throws IOException {
    startNodes();
    var loadCount = new AtomicInteger();
    var replicas = new ArrayList<Replica>();
    for (TestNode node : nodes) {
      replicas.add(
          node.journal.startReplica(
              1,
              ASSIGNMENT,
              node.shardExecutor,
              new ElectionListener(node.name) {
                @Override
                public void onStateLoaded(StateStore store) {
                  loadCount.incrementAndGet();
                }

                @Override
                public void onEntryCommitted(long index, long term, EntryView entry) {
                  throw new IllegalStateException("Injected listener failure");
                }
              }));
    }

    awaitCondition()
        .until(
            () -> {
              replicas.forEach(
                  replica -> replica.propose(secondShardTerm, TestNode.createEntry(1)));
              return loadCount.get() > 2 * nodes.size();
            });

    assertFirstShardCommitsWithoutRestart();
  }

  @Test
  void restartsOnlyTheReplicaThatViolatesAnInvariant() throws IOException {
    startNodes();
    var loadCount = new AtomicInteger();
    var replicasByName = new HashMap<String, Replica>();
    for (TestNode node : nodes) {
      replicasByName.put(
          node.name,
          node.journal.startReplica(
              1,
              ASSIGNMENT,
              node.shardExecutor,
              new ElectionListener(node.name) {
                @Override
                public void onStateLoaded(StateStore store) {
                  loadCount.incrementAndGet();
                }
              }));
    }
    awaitCondition().until(() -> secondShardLeaderName != null && loadCount.get() == nodes.size());
    PeerTransport secondLeader = network.createTransport("x");

    awaitCondition()
        .until(
            () -> {
              String name = secondShardLeaderName;
              sendProbe(
                  secondLeader,
                  name,
                  secondShardTerm,
                  replicasByName.get(name).getCommittedPosition());
              return loadCount.get() > nodes.size();
            });

    assertFirstShardCommitsWithoutRestart();
  }

  /** A leader that receives it has found a second leader in its term. */
  private static void sendProbe(
      PeerTransport sender, String leaderName, long term, LineagePosition committed) {
    var probe = new Message.Append(LogPosition.EMPTY, List.of(), 0, 0, 0);
    List<Message> messages = List.of(new Message(1, term, committed, probe));
    var envelope = new Envelope("x", leaderName, 1, 1, 0, null, 0, messages);
    sender.sendMessage(
        leaderName,
        Lane.CONTROL,
        0,
        EnvelopeSender.SERVICE_ID,
        EnvelopeCodec.encodeEnvelope(envelope, messages, RaftGenerations.getDefaultInstance()));
  }

  private void assertFirstShardCommitsWithoutRestart() {
    var lastValue = new AtomicLong();
    awaitCondition()
        .until(
            () -> {
              for (TestNode node : nodes) {
                var _ = node.proposeEntry(TestNode.createEntry(lastValue.incrementAndGet()));
              }
              return nodes.stream().allMatch(node -> node.entryCount.get() > 0);
            });
    assertThat(nodes).allSatisfy(node -> assertThat(node.loadCount).hasValue(1));
  }

  private void startNodes() throws IOException {
    for (String name : NODE_NAMES) {
      var options =
          new JournalOptions(
              "test",
              name,
              2,
              root.resolve(name),
              root.resolve(name + "-marker"),
              false,
              TestCluster.SNAPSHOT_INTERVAL_BYTES);
      nodes.add(
          new TestNode(
              options,
              network.createTransport(name),
              ASSIGNMENT,
              journal -> journal.finishFirstStart(List.of(0, 1))));
    }
  }

  private class ElectionListener implements ReplicaListener {
    private final String nodeName;

    ElectionListener(String nodeName) {
      this.nodeName = nodeName;
    }

    @Override
    public void onLeadershipStarted(Election election) {
      secondShardTerm = election.term();
      secondShardLeaderName = nodeName;
    }

    @Override
    public void onStateLoaded(StateStore store) {}

    @Override
    public void onEntryCommitted(long index, long term, EntryView entry) {}

    @Override
    public void onSnapshotRequested() {}

    @Override
    public void onLeadershipStopped() {}
  }
}
