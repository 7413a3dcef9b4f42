package dev.baton.simulation;

/** A model of the membership record and of the servers' execution of its moves. */
final class ReplicaMover {
  private static final int STEP_INTERVAL_MILLIS = 200;

  private final Cluster cluster;
  private Voters assignment = Voters.INITIAL;
  private int moveCount;

  ReplicaMover(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the machines that must run a replica. It is joint while a move is pending. */
  Voters getAssignment() {
    return assignment;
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

  /** A voter whose disk still names the source would wait for it after a power loss. */
  private boolean isSourceRemembered(ServerProcess leader, Voters move, int region) {
    return move.newIds().stream()
        .map(id -> cluster.machines.get(id).getServer())
        .filter(
            voter ->
                !voter.thread.isStopped() && !cluster.network.isCut(voter.region, leader.region))
        .anyMatch(
            voter ->
                voter.disk.getLastIndexByVoter().containsKey(move.oldIds().get(region).toString()));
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
            if (!isSourceRemembered(server, move, region)) {
              assignment = move.finishReplacement();
              moveCount++;
            }
          } else if (server.id == move.oldIds().get(region)) {
            raft.transferLeadership(move.oldIds().get((region + 1) % Network.REGION_COUNT));
          } else if (hasTargetJoined) {
            raft.startVoterChange(move);
          }
        });
  }
}
