package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.replica.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class MoveRedundancyTest extends ClusterTestBase {
  @Test
  void allowsRemovalOnlyAfterEveryVoterHasConfirmedItsCopy() throws IOException {
    cluster.startNode("d");
    var assignment = new VoterAssignment(List.of("a", "b", "d"), cluster.replaceVoter("c", "d"));
    Journal source = cluster.getNode("c").journal;

    cluster.crashNode("b");
    assertThat(source.canRemoveReplica(0, assignment)).isFalse();

    cluster.startNode("b");
    awaitCondition().until(() -> source.canRemoveReplica(0, assignment));
  }

  @Test
  void waitsForTargetThatDiedWithoutState() throws IOException {
    cluster.commitUntilLogIsTruncated();
    cluster.network.setFilter(
        (_, _, _, serviceId) -> serviceId != RpcMethod.OPEN_CHECKPOINT.serviceId());
    cluster.startNode("d");
    awaitRefusal("c", "d", "node=d is still copying the state");

    cluster.crashNode("d");

    awaitRefusal("c", "d", "node=d is unreachable");
    cluster.network.clearFilter();
    cluster.startNode("d");
    cluster.replaceVoter("c", "d");
    assertThat(cluster.getNode("d").replica.hasState()).isTrue();
  }

  @Test
  void copiesHistoriesFromSourceWhileAnotherVoterIsDown() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.commitUntilLogIsTruncated();
    cluster.network.setFilter(
        (senderName, _, _, serviceId) -> {
          TestNode sender = cluster.getNode(senderName);
          return serviceId != RpcMethod.READ_HISTORY.serviceId()
              || (sender != null && sender.isCopyingRecentHistories());
        });
    cluster.startNode("d");
    awaitCondition().until(cluster.getNode("d").replica::hasJoined);
    cluster.crashNode("b");

    awaitRefusal("c", "d", "node=d is still copying the history");
    assertThat(cluster.getNode("d").journal.hasCompleteCopy(0)).isFalse();

    // The source is no longer a voter, but may hold the only copy.
    cluster.network.setFilter(
        (_, receiverName, _, serviceId) ->
            serviceId != RpcMethod.READ_HISTORY.serviceId() || receiverName.equals("c"));
    cluster.replaceVoter("c", "d");
    cluster.crashNode("c");
    cluster.assertNoLoss("d");
  }

  private void awaitRefusal(String sourceName, String targetName, String expectedReason) {
    String reason =
        awaitCondition()
            .until(
                () -> {
                  try {
                    return "Completed at " + cluster.tryReplaceVoter(sourceName, targetName);
                  } catch (CompletionException e) {
                    return e.getMessage();
                  }
                },
                result -> result.startsWith("Completed") || result.contains(expectedReason));
    assertThat(reason).contains(expectedReason);
  }

  @Test
  void completesMoveUnderLoadWhileAnotherVoterSyncsSlowly() throws IOException {
    List<String> followerNames = TestCluster.getOtherNames(cluster.awaitLeader().name);
    TestNode slowVoter = cluster.getNode(followerNames.getFirst());
    slowVoter.disk.setSyncLatency(Duration.ofMillis(1500));
    try (var writer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          writer.scheduleWithFixedDelay(() -> cluster.commitValues(1, 10), 0, 100, MILLISECONDS);
      cluster.startNode("d");

      cluster.replaceVoter(followerNames.getLast(), "d");
    }

    slowVoter.disk.setSyncLatency(Duration.ZERO);
    cluster.assertNoLoss("d");
  }
}
