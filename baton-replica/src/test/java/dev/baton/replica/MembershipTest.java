package dev.baton.replica;

import static dev.baton.replica.TestCluster.ELECTION_WINDOW;
import static dev.baton.replica.TestCluster.awaitCondition;
import static dev.baton.replica.TestCluster.getOtherNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.raft.Configuration;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Message;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** By default a node starts with the original voters, as if its configuration were out of date. */
class MembershipTest extends ClusterTestBase {
  @Test
  void movesShardToOtherNodes() throws IOException {
    cluster.commitUntilLogIsTruncated();

    for (String oldName : TestCluster.NODE_NAMES) {
      cluster.startNode(oldName + "2");
      cluster.replaceVoter(oldName, oldName + "2");
      cluster.getNode(oldName).journal.removeReplica(0);
      cluster.crashNode(oldName);
      assertThat(cluster.getDataDirectory(oldName).resolve("shards")).isEmptyDirectory();
      cluster.commitValues(5);
    }
    cluster.assertNoLossOnAnyNode();
    assertThat(cluster.awaitLeader().replica.getVoterNames())
        .containsExactlyInAnyOrder("a2", "b2", "c2");

    // The removed nodes must not form a second group.
    cluster.startAllNodes();
    awaitCondition()
        .during(ELECTION_WINDOW)
        .until(
            () ->
                TestCluster.NODE_NAMES.stream()
                    .allMatch(name -> cluster.getNode(name).leaderTerms.isEmpty()));
  }

  @Test
  void rejoinsWithDiskFromBeforeReplacementOfDeadVoter() throws IOException {
    cluster.crashNode("b");
    cluster.backUpDisk("b");
    cluster.startNode("b");
    cluster.crashNode("c");
    cluster.startNode("d");
    cluster.replaceVoter("c", "d");
    cluster.network.isolateNode("a");
    cluster.commitValues(20);

    cluster.network.isolateNode("d");
    cluster.crashNode("b");
    cluster.restoreDisk("b");
    cluster.startNode("b");
    cluster.startNode("c");
    cluster.network.reconnectNode("a");

    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());
    cluster.crashNode("c");
    cluster.network.reconnectNode("d");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void waitsForSuccessorWhenRemovedReplicaStartsAgain() throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.crashNode("a");
    cluster.replaceVoter("c", "d");
    cluster.getNode("c").journal.removeReplica(0);
    cluster.commitValues(5);
    cluster.network.setFilter(
        (senderName, receiverName, _, _) -> !senderName.equals("d") && !receiverName.equals("d"));
    List.of("b", "c").forEach(cluster::crashNode);
    cluster.restoreDisk("b");

    // No log of the original voters names d.
    cluster.startAllNodes();

    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());
    cluster.network.clearFilter();
    awaitCondition().until(cluster.getNode("c").replica::hasJoined);
    cluster.assertNoLoss("b");
    cluster.crashNode("c");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void waitsForSuccessorWhenRemovedReplicaHasLostItsDisk() throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.crashNode("a");
    var assignment = new VoterAssignment(List.of("a", "b", "d"), cluster.replaceVoter("c", "d"));
    cluster.commitValues(5);
    cluster.network.setFilter(
        (senderName, receiverName, _, _) -> !senderName.equals("d") && !receiverName.equals("d"));
    for (String name : List.of("b", "c")) {
      cluster.crashNode(name);
      cluster.restoreDisk(name);
    }

    // No log of the original voters names d. Only c, the target of a move back, knows of the move.
    cluster.startNode("a");
    cluster.startNode("b");
    cluster.startNode("c", assignment);
    awaitCondition()
        .failFast(cluster.getNode("b").replica::hasJoined)
        .during(ELECTION_WINDOW)
        .until(() -> !cluster.hasLeader());

    cluster.network.clearFilter();
    cluster.getNode("b").journal.updateAssignment(0, assignment);
    cluster.assertNoLoss("b");
    cluster.crashNode("c");
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void electsAddedVoterWithVoteOfNodeThatMissedChange() throws IOException {
    String leaderName = cluster.awaitLeader().name;
    String laggingName = getOtherNames(leaderName).getFirst();
    String oldName = getOtherNames(leaderName).getLast();
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.network.isolateNode(laggingName);
    cluster.replaceVoter(oldName, "d");
    cluster.crashNode(oldName);
    cluster.commitValues(5);

    cluster.crashNode(leaderName);
    cluster.network.reconnectNode(laggingName);

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void restartsWithMarkerWhileOnlyUnknownVoterRuns() throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.crashNode("a");
    cluster.replaceVoter("c", "d");
    cluster.crashNode("c");
    cluster.commitValues(5);
    cluster.crashNode("b");

    cluster.startNode("a");

    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void refusesReadThatOnlyNewVoterConfirmsDuringJointConsensus() throws IOException {
    TestNode leader = cluster.awaitLeader();
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    var isJoint = new AtomicBoolean();
    cluster.network.setMessageFilter(
        (_, receiverName, body) -> {
          if (body instanceof Message.Append append
              && append.entries().stream()
                  .anyMatch(
                      entry ->
                          entry.payload() instanceof Configuration voters && voters.isJoint())) {
            isJoint.set(true);
          }
          return !isJoint.get() || receiverName.equals("d");
        });
    awaitCondition()
        .until(
            () -> {
              var _ = leader.replica.replaceVoter(cluster.getFollowerName(), "d");
              return isJoint.get();
            });

    assertThat(leader.readValues())
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class);
  }

  @Test
  void acceptsNoProposalsOnOutgoingVoterThatWinsElection() throws IOException {
    cluster.commitValues(5);
    TestNode leader = cluster.awaitLeader();
    TestNode outgoingVoter = cluster.getNode(cluster.getFollowerName());
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    var outgoingVoterElected = new AtomicBoolean();
    // The outgoing voter's log ends with the joint entry. The third voter lacks it, and so cannot
    // be elected. The new voter has the lowest priority.
    var jointNames = ConcurrentHashMap.<String>newKeySet();
    cluster.network.setMessageFilter(
        (senderName, receiverName, body) -> {
          if (!(body instanceof Message.Append append)) {
            return !(body instanceof Message.ForwardedEntries);
          }
          if (senderName.equals(outgoingVoter.name)) {
            outgoingVoterElected.set(true);
          }
          if (!senderName.equals(leader.name) || append.entries().isEmpty()) {
            return true;
          }
          if (append.entries().getLast().payload() instanceof Configuration voters
              && voters.containsVoter("d")) {
            return voters.isJoint()
                && List.of("d", outgoingVoter.name).contains(receiverName)
                && jointNames.add(receiverName);
          }
          return true;
        });
    awaitCondition()
        .until(
            () -> {
              var _ = leader.replica.replaceVoter(outgoingVoter.name, "d");
              return jointNames.size() == 2;
            });
    List<Long> expectedTerms = List.copyOf(outgoingVoter.leaderTerms);

    cluster.crashNode(leader.name);
    cluster.commitValues(5);

    assertThat(outgoingVoterElected).isTrue();
    assertThat(outgoingVoter.leaderTerms).isEqualTo(expectedTerms);
    cluster.crashNode(outgoingVoter.name);
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void recoversWithoutRemovedVoterFromDiskRollbackAndPowerLoss() throws IOException {
    cluster.commitValues(5);
    cluster.assertNoLossOnAnyNode();
    cluster.crashNode("b");
    cluster.backUpDisk("b");
    cluster.startNode("b");
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.network.isolateNode("a");
    LineagePosition movePosition = cluster.replaceVoter("c", "d");
    cluster.crashNode("c");

    // Only b and d have a snapshot after the change, and each loses it in turn.
    List<String> voterNames = List.of("a", "b", "d");
    for (String restoredName : List.of("b", "d")) {
      cluster.cutPower(voterNames);
      cluster.restoreDisk(restoredName);
      // Without a commit, no voter saves a new snapshot.
      cluster.network.setFilter((_, _, lane, _) -> lane != Lane.REPLICATION);
      for (String name : voterNames) {
        cluster.startNode(name, new VoterAssignment(voterNames, movePosition));
      }
      awaitCondition()
          .until(
              () ->
                  voterNames.stream().allMatch(name -> cluster.getNode(name).replica.hasJoined()));
    }

    cluster.network.clearFilter();
    cluster.assertNoLossOnAnyNode();
  }

  @Test
  void refusesInvalidReplacement() throws IOException {
    TestNode leader = cluster.awaitLeader();
    List<String> followerNames = getOtherNames(leader.name);
    cluster.network.setFilter((senderName, _, _, _) -> !senderName.equals("d"));
    cluster.startNode("d");

    // The leader refuses for another reason while no follower is current.
    awaitCondition()
        .untilAsserted(
            () ->
                assertThatThrownBy(leader.replica.replaceVoter(followerNames.getFirst(), "d")::join)
                    .hasMessageContaining("node=d is still copying"));
    assertThatThrownBy(
            leader.replica.replaceVoter(followerNames.getFirst(), followerNames.getLast())::join)
        .hasMessageContaining("Exactly one of");
    assertThatThrownBy(leader.replica.replaceVoter(leader.name, followerNames.getLast())::join)
        .hasMessageContaining("Transfer the leadership");
    assertThat(leader.replica.getVoterNames()).isEqualTo(TestCluster.NODE_NAMES);
  }
}
