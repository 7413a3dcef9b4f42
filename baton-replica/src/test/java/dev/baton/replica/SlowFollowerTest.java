package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits and reads while one follower answers heartbeats, but makes no progress. */
class SlowFollowerTest extends ClusterTestBase {
  private static final int ENTRY_BYTES = 64 << 10;

  private TestNode leader;
  private TestNode slowFollower;
  private String otherName;

  @Override
  long getSnapshotIntervalBytes() {
    return 1 << 30;
  }

  @BeforeEach
  void assignRoles() {
    leader = cluster.awaitLeader();
    slowFollower = cluster.getNode(TestCluster.getOtherNames(leader.name).getFirst());
    otherName = TestCluster.getOtherNames(leader.name).getLast();
  }

  @Test
  void commitsWithoutFollowerWhoseSyncsAreSlow() {
    slowFollower.disk.setSyncLatency(Duration.ofSeconds(2));

    cluster.commitValues(1_000, ENTRY_BYTES / 4);

    assertReadsSucceed();
    assertThat(cluster.network.getReceivedRequestBytes(slowFollower.name)).isLessThan(15 << 20);
    slowFollower.disk.setSyncLatency(Duration.ZERO);
    cluster.assertNoLoss(slowFollower.name);
  }

  @Test
  void queuesFewEntriesForFollowerWhoseApplyIsBlocked() {
    var applyResumed = new CountDownLatch(1);
    slowFollower.shardExecutor.execute(() -> Uninterruptibles.awaitUninterruptibly(applyResumed));
    try {
      for (int count = 0; count < 100; count++) {
        cluster.commitValues(10, ENTRY_BYTES);
      }

      assertReadsSucceed();
      // 4 MiB of the 62 MiB that are committed. The rest waits in the log.
      assertThat(slowFollower.shardExecutor.getQueue())
          .hasSizeLessThanOrEqualTo((4 << 20) / ENTRY_BYTES);
      awaitCondition().until(slowFollower.replica::hasBacklog);
      // A follower reports its backlog in its next acknowledgement.
      cluster.commitValues(1);
      awaitCondition().until(() -> !leader.replica.isFollowerCurrent(slowFollower.name));
    } finally {
      applyResumed.countDown();
    }
    cluster.assertNoLoss(slowFollower.name);
  }

  @Test
  void withholdsEntriesFromCongestedFollowerUntilTheOtherFails() {
    cluster.assertNoLossOnAnyNode();
    leader.replica.setCongestedPeers(Set.of(slowFollower.name));
    cluster.network.isolateNode(slowFollower.name);
    List<Long> values = List.copyOf(slowFollower.getLocalValues());
    cluster.commitValues(10);
    // Exceeds the lag up to which a reachable follower counts as current.
    awaitCondition()
        .during(Duration.ofSeconds(2))
        .until(() -> !leader.replica.isFollowerCurrent(slowFollower.name));

    cluster.network.reconnectNode(slowFollower.name);
    awaitCondition()
        .during(Duration.ofSeconds(1))
        .untilAsserted(() -> assertThat(slowFollower.getLocalValues()).isEqualTo(values));

    cluster.crashNode(otherName);
    cluster.commitValues(10);
    cluster.assertNoLoss(slowFollower.name);
  }

  private void assertReadsSucceed() {
    cluster.assertNoLoss(leader.name);
    cluster.assertNoLoss(otherName);
  }
}
