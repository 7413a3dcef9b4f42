package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Lineage;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Node d copies the shard before an accepted loss, and replaces node c after it. */
class MoveAfterLossTest extends ClusterTestBase {
  private static final LineagePosition LOST_MOVE =
      new LineagePosition(Lineage.EMPTY, new LogPosition(1, 1));

  @Test
  void rejoinsAfterRebootWithTargetThatCopiedOnlySurvivingWrites() throws IOException {
    copyShardToTarget();
    cluster.crashNode("b");
    acceptLossOfTwoDisks();

    assertMoveSurvivesReboot();
  }

  @Test
  void discardsLostWritesOfRunningTarget() throws IOException {
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    copyShardToTarget();
    acceptLossOfTwoDisks();

    assertMoveSurvivesReboot();
  }

  @Test
  void discardsLostWritesOfTargetThatRejoinsBeforeFirstElection() throws IOException {
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    copyShardToTarget();
    cluster.cutPower(List.of("d"));
    cluster.dropVoteRequests();
    acceptLossOfTwoDisks();
    cluster.startNode("d");
    awaitCondition().until(() -> cluster.hasJoinedLog("d"));
    cluster.network.clearFilter();

    assertMoveSurvivesReboot();
  }

  @Test
  void discardsLostWritesOfTargetThatRejoinsAfterFirstElection() throws IOException {
    cluster.crashNode("b");
    cluster.commitUntilLogIsTruncated();
    copyShardToTarget();
    cluster.cutPower(List.of("d"));
    acceptLossOfTwoDisks();
    cluster.commitValues(1);
    cluster.startNode("d");

    assertMoveSurvivesReboot();
  }

  @Test
  void continuesFromCopiesOfVotersThatPrecedeTheAssignedMove() throws IOException {
    Long[] survivingValues = awaitValues("b").toArray(Long[]::new);
    List<String> voterNames = restoreCopiesThatPrecedeMove();
    awaitCondition().until(() -> !cluster.getNode("a").journal.listLostShards().isEmpty());
    assertThat(voterNames).noneMatch(cluster::hasJoinedLog);

    awaitCondition()
        .until(
            () -> {
              voterNames.forEach(name -> cluster.getNode(name).journal.acceptDataLoss());
              return cluster.hasLeader();
            });

    cluster.commitValues(1);
    for (String name : voterNames) {
      assertThat(awaitValues(name))
          .startsWith(survivingValues)
          .hasSizeGreaterThan(survivingValues.length);
    }
  }

  @Test
  void retainsSourceIfLogOfTargetLacksTheAssignedMove() throws IOException {
    copyShardToTarget();
    for (String name : List.of("a", "b", "d")) {
      awaitCondition().until(() -> cluster.getNode(name).journal.hasCompleteCopy(0));
    }
    // The log has used the index of the lost move for another entry.
    var assignment = new VoterAssignment(List.of("a", "b", "d"), LOST_MOVE);

    assertThat(cluster.getNode("c").journal.canRemoveReplica(0, assignment)).isFalse();
  }

  @Test
  void reportsAndRepeatsAssignedMoveThatJoinedVotersLack() throws IOException {
    copyShardToTarget();
    List<String> voterNames = List.of("a", "b", "d");
    var assignment = new VoterAssignment(voterNames, LOST_MOVE);
    voterNames.forEach(name -> cluster.getNode(name).journal.updateAssignment(0, assignment));

    awaitCondition().until(() -> cluster.awaitLeader().replica.differsFromAssignment(assignment));
    LineagePosition position =
        awaitCondition()
            .ignoreExceptions()
            .until(
                () -> cluster.awaitLeader().replica.restoreVoters(voterNames).get(),
                Objects::nonNull);

    cluster.crashNode("c");
    cluster.crashNode("b");
    cluster.commitValues(1);
    cluster.assertNoLoss("d");
    assertThat(
            cluster
                .awaitLeader()
                .replica
                .differsFromAssignment(new VoterAssignment(voterNames, position)))
        .isFalse();
  }

  /** Returns the assigned voters, which run with logs that lack the move from c to d. */
  private List<String> restoreCopiesThatPrecedeMove() throws IOException {
    NODE_NAMES.forEach(cluster::awaitSyncedLog);
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      cluster.backUpDisk(name);
    }
    cluster.startAllNodes();
    copyShardToTarget();
    List<String> voterNames = List.of("a", "b", "d");
    var assignment = new VoterAssignment(voterNames, cluster.replaceVoter("c", "d"));
    cluster.cutPower(List.of("a", "b", "c", "d"));
    for (String name : voterNames) {
      cluster.restoreDisk(name);
      cluster.startNode(name, assignment);
    }
    return voterNames;
  }

  private void copyShardToTarget() throws IOException {
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasState);
  }

  /** Continues from the log of b, which must be stopped. */
  private void acceptLossOfTwoDisks() throws IOException {
    for (String name : List.of("a", "c")) {
      cluster.crashNode(name);
      FileOperations.deleteDirectory(cluster.getDataDirectory(name));
    }
    cluster.startAllNodes();
    awaitCondition()
        .until(
            () -> {
              NODE_NAMES.forEach(name -> cluster.getNode(name).journal.acceptDataLoss());
              return NODE_NAMES.stream().allMatch(cluster::hasJoinedLog);
            });
  }

  private void assertMoveSurvivesReboot() throws IOException {
    cluster.commitValues(1);
    List<String> voterNames = List.of("a", "b", "d");
    var assignment = new VoterAssignment(voterNames, cluster.replaceVoter("c", "d"));
    cluster.crashNode("c");
    cluster.commitValues(1);
    List<Long> expectedValues = awaitValues("b");
    assertThat(awaitValues("d")).isEqualTo(expectedValues);

    cluster.cutPower(voterNames);
    for (String name : voterNames) {
      cluster.startNode(name, assignment);
    }

    voterNames.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }
}
