package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Stopwatch;
import dev.baton.raft.Configuration;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Message;
import dev.baton.replica.rpc.RpcMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops each participant at each stage of a move, and then erases one region. {@code -DmoveSeed}
 * selects the kind of each fault and the region.
 */
class MoveFaultTest extends ClusterTestBase {
  private static final String TARGET_NAME = "d";

  enum Stage {
    LOG_COPY,
    STATE_COPY,
    HISTORY_COPY,
    COMPLETED,
    /** Only the leader and the target have the joint configuration. */
    JOINT_CONSENSUS,
    /** The source has deleted its replica. */
    SOURCE_REMOVED
  }

  enum Participant {
    LEADER,
    FOLLOWER,
    TARGET,
    SOURCE
  }

  enum Fault {
    RESTART,
    REBOOT,
    /** The participant is down for long enough to count as unreachable. */
    OUTAGE
  }

  private String sourceName;
  private volatile LineagePosition movePosition;

  static List<Arguments> listCases() {
    var random = new Random(Long.getLong("moveSeed", 1));
    var cases = new ArrayList<Arguments>();
    for (Stage stage : Stage.values()) {
      for (Participant participant : Participant.values()) {
        Fault fault = Fault.values()[random.nextInt(3)];
        // The source and the target share a region.
        cases.add(arguments(stage, participant, fault, Participant.values()[random.nextInt(3)]));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void retainsAcknowledgedWrites(Stage stage, Participant stopped, Fault fault, Participant erased)
      throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    cluster.commitUntilLogIsTruncated();
    String leaderName = cluster.awaitLeader().name;
    String followerName = TestCluster.getOtherNames(leaderName).getFirst();
    sourceName = TestCluster.getOtherNames(leaderName).getLast();
    Map<Participant, String> names =
        Map.of(
            Participant.LEADER, leaderName,
            Participant.FOLLOWER, followerName,
            Participant.TARGET, TARGET_NAME,
            Participant.SOURCE, sourceName);

    if (stage == Stage.JOINT_CONSENSUS) {
      advanceToJointConsensus();
    } else {
      advanceToStage(stage);
      cluster.commitValues(5);
    }
    if (stage == Stage.SOURCE_REMOVED) {
      removeSource(List.of(leaderName, followerName, TARGET_NAME));
    }
    injectFault(stage, fault, names.get(stopped));
    cluster.network.clearFilter();
    awaitCondition().until(this::tryCompleteMove);
    var assignment =
        new VoterAssignment(List.of(leaderName, followerName, TARGET_NAME), movePosition);
    // An operator may discard the source's disk as soon as the move is complete.
    cluster.crashNode(sourceName);
    assignment
        .voterNames()
        .forEach(name -> cluster.getNode(name).journal.updateAssignment(0, assignment));
    cluster.commitValues(5);
    cluster.crashNode(names.get(erased));
    cluster.restoreDisk(names.get(erased));
    cluster.startNode(names.get(erased), assignment);

    cluster.assertNoLossOnAnyNode();
  }

  private void advanceToStage(Stage stage) throws IOException {
    var hasBlockedRequest = new AtomicBoolean();
    cluster.network.setFilter(
        (senderName, _, _, serviceId) -> {
          boolean isBlocked = senderName.equals(TARGET_NAME) && isRequestOfStage(stage, serviceId);
          hasBlockedRequest.compareAndSet(false, isBlocked);
          return !isBlocked;
        });
    cluster.network.setMessageFilter(
        (_, _, body) -> {
          boolean isBlocked = stage == Stage.LOG_COPY && body instanceof Message.CopyRequest;
          hasBlockedRequest.compareAndSet(false, isBlocked);
          return !isBlocked;
        });
    cluster.startNode(TARGET_NAME);
    awaitCondition()
        .until(
            () ->
                tryCompleteMove()
                    || (hasBlockedRequest.get()
                        && (stage == Stage.LOG_COPY
                            || cluster
                                .awaitLeader()
                                .replica
                                .getVoterNames()
                                .contains(TARGET_NAME))));
  }

  private void advanceToJointConsensus() throws IOException {
    cluster.startNode(TARGET_NAME);
    awaitCondition().until(cluster.getNode(TARGET_NAME).replica::hasJoined);
    cluster.commitValues(5);
    awaitCondition()
        .until(
            () -> {
              // A new leader must be able to replicate its first entry.
              cluster.network.clearFilter();
              TestNode leader = cluster.awaitLeader();
              if (leader.name.equals(sourceName)) {
                tryCompleteMove();
                return false;
              }
              var isJoint = new AtomicBoolean();
              cluster.network.setMessageFilter(
                  (_, receiverName, body) -> {
                    if (!(body instanceof Message.Append append)) {
                      return true;
                    }
                    isJoint.compareAndSet(
                        false,
                        append.entries().stream()
                            .anyMatch(
                                entry ->
                                    entry.payload() instanceof Configuration voters
                                        && voters.isJoint()));
                    return !isJoint.get() || receiverName.equals(TARGET_NAME);
                  });
              CompletableFuture<LineagePosition> move =
                  leader.replica.replaceVoter(sourceName, TARGET_NAME);
              awaitCondition().until(() -> move.isDone() || isJoint.get());
              return isJoint.get() || movePosition != null;
            });
  }

  private void removeSource(List<String> voterNames) throws IOException {
    Journal source = cluster.getNode(sourceName).journal;
    var assignment = new VoterAssignment(voterNames, movePosition);
    awaitCondition().until(() -> source.canRemoveReplica(0, assignment));
    source.removeReplica(0);
  }

  private boolean isRequestOfStage(Stage stage, int serviceId) {
    TestNode target = cluster.getNode(TARGET_NAME);
    return switch (stage) {
      case STATE_COPY -> serviceId == RpcMethod.READ_CHUNK.serviceId();
      case HISTORY_COPY ->
          serviceId == RpcMethod.READ_HISTORY.serviceId()
              && target != null
              && !target.isCopyingRecentHistories();
      case LOG_COPY, JOINT_CONSENSUS, COMPLETED, SOURCE_REMOVED -> false;
    };
  }

  private void injectFault(Stage stage, Fault fault, String name) throws IOException {
    if (fault == Fault.REBOOT) {
      cluster.cutPower(List.of(name));
    } else {
      cluster.crashNode(name);
    }
    if (fault == Fault.OUTAGE) {
      if (stage != Stage.JOINT_CONSENSUS) {
        cluster.awaitLeader();
      }
      var outage = Stopwatch.createStarted();
      awaitCondition()
          .until(
              () ->
                  tryCompleteMove() || outage.elapsed().compareTo(TestCluster.ELECTION_WINDOW) > 0);
    }
    cluster.startNode(name);
  }

  /** Does not wait for a leader, because none may be electable during joint consensus. */
  private boolean tryCompleteMove() {
    try {
      if (movePosition == null) {
        movePosition =
            cluster
                .findLeader()
                .map(leader -> cluster.tryReplaceVoter(leader, sourceName, TARGET_NAME))
                .orElse(null);
      }
      return movePosition != null;
    } catch (CompletionException _) {
      return false;
    }
  }
}
