package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.replica.catchup.ReplicaStatus;
import java.time.Duration;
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
    long lastIndex = ((ReplicaStatus) oldLeader.replica).getLastAppendedIndex();
    var _ = cluster.proposeValues(oldLeader, 1);
    awaitCondition()
        .until(() -> ((ReplicaStatus) oldLeader.replica).getLastAppendedIndex() > lastIndex);

    oldLeader.replica.transferLeadership(successorName);

    awaitCondition().until(() -> cluster.awaitLeader().leaderTerms.getLast() > oldTerm);
    setSyncLatency(Duration.ZERO);
    assertThat(cluster.getNode(successorName).leaderTerms).contains(oldTerm + 1);
  }

  private void setSyncLatency(Duration latency) {
    TestCluster.NODE_NAMES.forEach(name -> cluster.getNode(name).disk.setSyncLatency(latency));
  }
}
