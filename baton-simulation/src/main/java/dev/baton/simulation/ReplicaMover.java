package dev.baton.simulation;

import dev.baton.core.rejoin.LogPosition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A model of the membership record and of the servers' execution of its moves. */
final class ReplicaMover {
  private static final int STEP_INTERVAL_MILLIS = 200;
  // Random faults alone almost never elect the outgoing voter within the joint phase.
  private static final double SOURCE_ELECTION_PROBABILITY = 0.3;

  private final Cluster cluster;
  private Voters assignment = Voters.INITIAL;
  private LogPosition lastMovePosition = LogPosition.EMPTY;
  private int moveCount;

  ReplicaMover(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the machines that must run a replica. It is joint while a move is pending. */
  Voters getAssignment() {
    return assignment;
  }

  LogPosition getLastMovePosition() {
    return lastMovePosition;
  }

  int getMoveCount() {
    return moveCount;
  }

  void startMove() {
    if (!assignment.isJoint() && cluster.committedLog.getStore().getAppliedIndex() > 0) {
      int region = cluster.scheduler.drawInt(0, Network.REGION_COUNT - 1);
      assignment = assignment.startReplacement(region);
      advanceMove(moveCount, assignment, region);
    }
  }

  /**
   * Returns whether the reachable voters are a majority, and each has a snapshot after the move.
   */
  private boolean isSourceForgotten(ServerProcess leader, Voters move) {
    List<ServerProcess> reachableVoters =
        move.newIds().stream()
            .map(id -> cluster.machines.get(id).getServer())
            .filter(
                voter ->
                    !voter.thread.isStopped()
                        && !cluster.network.isCut(voter.region, leader.region))
            .toList();
    Set<String> expectedNames =
        move.newIds().stream().map(String::valueOf).collect(Collectors.toSet());
    return 2 * reachableVoters.size() > expectedNames.size()
        && reachableVoters.stream()
            .allMatch(voter -> voter.disk.getLastIndexByVoter().keySet().equals(expectedNames));
  }

  private void advanceMove(int moveIndex, Voters move, int region) {
    if (moveIndex != moveCount) {
      return;
    }
    cluster.scheduler.schedule(STEP_INTERVAL_MILLIS, () -> advanceMove(moveIndex, move, region));
    ServerProcess server = cluster.drawLeader().getServer();
    boolean hasTargetJoined =
        cluster.machines.get(move.newIds().get(region)).getServer().getRaft() != null;
    server.runOnRaft(
        raft -> {
          if (moveIndex != moveCount || !server.shard.isLeader()) {
            return;
          }
          if (cluster.committedLog.getVoters().equals(move.finishReplacement())) {
            if (isSourceForgotten(server, move)) {
              assignment = move.finishReplacement();
              int snapshotIndex = server.disk.snapshotIndex;
              lastMovePosition =
                  new LogPosition(server.disk.getTermAt(snapshotIndex), snapshotIndex);
              moveCount++;
            }
          } else if (server.id == move.oldIds().get(region)) {
            raft.transferLeadership(move.oldIds().get((region + 1) % Network.REGION_COUNT));
          } else if (hasTargetJoined) {
            raft.startVoterChange(move);
            if (cluster.scheduler.drawBoolean(SOURCE_ELECTION_PROBABILITY)) {
              electSource(server, cluster.machines.get(move.oldIds().get(region)).getServer());
            }
          }
        });
  }

  /** Interrupts {@code leader} after it has sent the joint entry. */
  private void electSource(ServerProcess leader, ServerProcess source) {
    Network.getPeers(leader.region)
        .forEach(peer -> cluster.network.cutLink(leader.region, peer, 200));
    cluster.scheduler.schedule(50, () -> source.runOnRaft(ModelRaft::startElection));
  }
}
