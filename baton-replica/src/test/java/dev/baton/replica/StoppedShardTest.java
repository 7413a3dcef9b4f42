package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;

import com.google.common.io.MoreFiles;
import dev.baton.core.port.Election;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers with two shards, of which shard 1 stops and then releases no entry. */
class StoppedShardTest {
  private static final VoterAssignment ASSIGNMENT =
      new VoterAssignment(NODE_NAMES, LogPosition.EMPTY);

  @TempDir Path root;
  @AutoClose private final InMemoryNetwork network = new InMemoryNetwork();
  private final List<TestNode> nodes = new ArrayList<>();
  private volatile String secondShardLeaderName;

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
    // A leadership starts once the term's first entry is committed.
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
      nodes.add(new TestNode(options, network.createTransport(name), ASSIGNMENT, _ -> {}));
    }
  }

  private final class ElectionListener implements ReplicaListener {
    private final String nodeName;

    ElectionListener(String nodeName) {
      this.nodeName = nodeName;
    }

    @Override
    public void onLeadershipStarted(Election election) {
      secondShardLeaderName = nodeName;
    }

    @Override
    public void onStateLoaded(StateStore store) {}

    @Override
    public void onEntryCommitted(long index, long term, LogEntry entry) {}

    @Override
    public void onSnapshotRequested() {}

    @Override
    public void onLeadershipStopped() {}
  }
}
