package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderRejectionTest extends ClusterTestBase {
  @Test
  void twoFollowersReplaceLiveLeaderWithoutLosingEntries() {
    cluster.commitValues(10);
    String oldLeaderName = cluster.awaitLeader().name;
    List<TestNode> followers = getOtherNames(oldLeaderName).stream().map(cluster::getNode).toList();

    followers.forEach(node -> node.replica.rejectLeader(oldLeaderName, Duration.ofMinutes(10)));

    awaitCondition().until(() -> followers.stream().anyMatch(TestNode::isLeader));
    cluster.commitValues(10);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void suspendedFollowerKnowsItsLeaderButGetsNoEntriesUntilTheEnd() {
    TestNode leader = cluster.awaitLeader();
    TestNode follower = cluster.getNode(cluster.getFollowerName());
    cluster.assertNoLossOnAnyNode();
    List<Long> values = List.copyOf(follower.getLocalValues());

    leader.replica.suspendReplication(follower.name, Duration.ofMinutes(10));
    cluster.commitValues(10);

    awaitCondition()
        .during(Duration.ofSeconds(2))
        .untilAsserted(
            () -> {
              assertThat(follower.getLocalValues()).isEqualTo(values);
              assertThat(follower.replica.getLeaderName()).isEqualTo(leader.name);
            });
    leader.replica.suspendReplication(follower.name, Duration.ZERO);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void oneFollowerCannotReplaceLeaderAndFollowsItAgainAfterTheDuration() {
    TestNode leader = cluster.awaitLeader();
    long term = leader.leaderTerms.getLast();
    String followerName = cluster.getFollowerName();
    Replica follower = cluster.getNode(followerName).replica;
    awaitCondition().until(() -> follower.getLeaderName() != null);

    follower.rejectLeader(leader.name, Duration.ofSeconds(4));

    int valueCount = cluster.getNode(followerName).getLocalValues().size();
    cluster.commitValues(10);
    awaitCondition()
        .during(Duration.ofMillis(600))
        .until(() -> cluster.getNode(followerName).getLocalValues().size() == valueCount);
    cluster.assertNoLossOnAnyNode();
    assertThat(cluster.awaitLeader().leaderTerms.getLast()).isEqualTo(term);
  }
}
