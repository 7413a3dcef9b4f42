package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Gives each test a running three-node cluster. The tests mostly wait, so they run concurrently.
 */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterTestBase {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path root;
  TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(root, getSnapshotIntervalBytes());
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  long getSnapshotIntervalBytes() {
    return TestCluster.SNAPSHOT_INTERVAL_BYTES;
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  List<Long> awaitValues(String name) {
    return awaitCondition()
        .ignoreExceptions()
        .until(() -> cluster.getNode(name).readValues().get(), Objects::nonNull);
  }

  /** Asserts that the first read of {@code name} already lacks the writes that were given up. */
  void assertStoreIsReplaced(String name, List<Long> expectedValues) {
    assertThat(awaitValues(name)).isEqualTo(expectedValues);
    assertThat(cluster.hasStoreSetAside(name)).as("store of node=%s set aside", name).isTrue();
  }

  void assertLogDoesNotJoin(String name) {
    awaitCondition()
        .failFast(() -> cluster.hasJoinedLog(name))
        .during(TestCluster.ELECTION_WINDOW)
        .until(() -> !cluster.hasJoinedLog(name));
  }

  void advanceToTerm(long minTerm) throws IOException {
    while (cluster.awaitLeader().leaderTerms.getLast() < minTerm) {
      String leaderName = cluster.awaitLeader().name;
      cluster.crashNode(leaderName);
      cluster.startNode(leaderName);
    }
  }

  void acceptLossUntilLeaderIsElected(List<String> names) {
    awaitCondition()
        .until(
            () -> {
              names.forEach(name -> cluster.getNode(name).journal.acceptDataLoss());
              return cluster.hasLeader();
            });
  }
}
