package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Message;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SlowDiskHandoverTest extends ClusterTestBase {
  @Test
  void electsSuccessorInNextTerm() {
    setSyncLatency(Duration.ofMillis(900));
    cluster.commitValues(1);
    TestNode oldLeader = cluster.awaitLeader();
    long oldTerm = oldLeader.leaderTerms.getLast();
    String successorName = cluster.getFollowerName();
    // The successor has to sync this entry before it is asked to campaign.
    var isEntrySent = new AtomicBoolean();
    cluster.network.setMessageFilter(
        (_, _, body) -> {
          isEntrySent.compareAndSet(
              false, body instanceof Message.Append append && !append.entries().isEmpty());
          return true;
        });
    var _ = cluster.proposeValues(oldLeader, 1);
    awaitCondition().until(isEntrySent::get);

    oldLeader.replica.transferLeadership(successorName);

    awaitCondition().until(() -> cluster.awaitLeader().leaderTerms.getLast() > oldTerm);
    setSyncLatency(Duration.ZERO);
    assertThat(cluster.getNode(successorName).leaderTerms).contains(oldTerm + 1);
  }

  private void setSyncLatency(Duration latency) {
    TestCluster.NODE_NAMES.forEach(name -> cluster.getNode(name).disk.setSyncLatency(latency));
  }
}
