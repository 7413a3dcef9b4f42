package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskElectionTest extends ClusterTestBase {
  /** Exceeds the timeouts of a candidate, a vote request and a follower. */
  private static final Duration SYNC_LATENCY = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(ints = {600, 4000})
  void electsLeaderWhileAllDisksAreSlow(int syncLatencyMillis) {
    String oldLeaderName = cluster.awaitLeader().name;
    setSyncLatency(NODE_NAMES, Duration.ofMillis(syncLatencyMillis));

    cluster.network.isolateNode(oldLeaderName);

    assertSuccessorCommits(oldLeaderName);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electsLeaderWhileOneSurvivorIsSlow(boolean isCandidateSlow) {
    String oldLeaderName = cluster.awaitLeader().name;
    String voterName = getOtherNames(oldLeaderName).getFirst();
    String candidateName = getOtherNames(oldLeaderName).getLast();
    // Only the survivor with the longer log can win.
    cluster.network.isolateNode(voterName);
    cluster.commitValues(1);
    setSyncLatency(List.of(isCandidateSlow ? candidateName : voterName), SYNC_LATENCY);

    cluster.network.isolateNode(oldLeaderName);
    cluster.network.reconnectNode(voterName);

    assertSuccessorCommits(oldLeaderName);
  }

  @Test
  void electsLeaderAfterTransferWhileAllDisksAreSlow() {
    TestNode oldLeader = cluster.awaitLeader();
    String targetName = cluster.getFollowerName();
    awaitCondition().until(() -> oldLeader.replica.isFollowerCurrent(targetName));
    setSyncLatency(NODE_NAMES, SYNC_LATENCY);

    oldLeader.replica.transferLeadership(targetName);

    assertSuccessorCommits(oldLeader.name);
  }

  private void setSyncLatency(List<String> nodeNames, Duration latency) {
    nodeNames.forEach(name -> cluster.getNode(name).disk.setSyncLatency(latency));
  }

  /** Asserts that the next leader commits a value in its first term, with the disks still slow. */
  private void assertSuccessorCommits(String oldLeaderName) {
    awaitCondition().until(() -> !cluster.getNode(oldLeaderName).isLeader());
    TestNode leader = cluster.awaitLeader();
    long term = leader.leaderTerms.getLast();
    int expectedCount = cluster.getAcknowledgedCount() + 1;

    assertThat(cluster.proposeValues(leader, 1)).succeedsWithin(TIMEOUT);

    assertThat(cluster.getAcknowledgedCount()).isEqualTo(expectedCount);
    assertThat(cluster.awaitLeader().leaderTerms.getLast()).isEqualTo(term);
    setSyncLatency(NODE_NAMES, Duration.ZERO);
    cluster.network.reconnectNode(oldLeaderName);
    cluster.assertNoLossOnAnyNode();
  }
}
