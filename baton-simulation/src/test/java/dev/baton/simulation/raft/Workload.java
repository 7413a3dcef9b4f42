package dev.baton.simulation.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Proposes, reads, compacts and moves replicas at random. Deposed leaders get requests too. */
final class Workload {
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final double proposalProbability;
  private final double readProbability;
  private final double compactionProbability;
  private final double moveProbability;
  private final double cancelProbability;
  private final int maxReplacementCount;
  private boolean isStopped;

  /** {@code maxReplacementCount} limits the voters that one move replaces. */
  Workload(SimulatedCluster cluster, int maxReplacementCount) {
    this.cluster = cluster;
    random = cluster.random;
    proposalProbability = Scheduler.drawValue(random, 0.02, 0.2, 0.7);
    readProbability = Scheduler.drawValue(random, 0, 0.1, 0.3);
    compactionProbability = Scheduler.drawValue(random, 0, 0.01, 0.1);
    moveProbability = Scheduler.drawValue(random, 0, 0.02, 0.2, 1);
    cancelProbability = Scheduler.drawValue(random, 0, 0.01, 0.05);
    this.maxReplacementCount = maxReplacementCount;
    cluster.scheduler.repeatTask(20, this::sendRequests);
  }

  void setStopped(boolean shouldStop) {
    isStopped = shouldStop;
  }

  private void sendRequests() {
    if (isStopped) {
      return;
    }
    int shard = random.nextInt(cluster.shardCount);
    for (SimulatedServer server : cluster.servers) {
      if (server.isRunning() && server.replicas[shard] != null) {
        sendRequests(server, shard);
      }
    }
    if (random.nextDouble() < moveProbability) {
      changeMove(shard);
    }
  }

  private void sendRequests(SimulatedServer server, int shard) {
    SimulatedReplica replica = server.replicas[shard];
    if (replica.leaderTerm != 0 && random.nextDouble() < proposalProbability) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        cluster.proposeCommand(server, shard, random.nextInt(200));
      }
    }
    if (random.nextDouble() < readProbability) {
      server.runInput(replica::requestRead);
    }
    if (random.nextDouble() < compactionProbability) {
      server.runInput(replica::releaseEntries);
      server.runInput(random.nextInt(4) == 0 ? replica::flushStore : replica::saveSnapshot);
    }
  }

  /** Replaces one or more voters, or cancels the pending move. */
  private void changeMove(int shard) {
    if (cluster.moves.isMoving(shard)) {
      if (random.nextDouble() < cancelProbability) {
        cluster.trace("cancel", "shard " + shard);
        cluster.moves.cancelMove(shard);
      }
      return;
    }
    List<String> currentNames = cluster.moves.getRecord(shard).assignment().voterNames();
    var names = new ArrayList<>(currentNames);
    for (int count = maxReplacementCount; count > 0; count--) {
      String name = cluster.servers.get(random.nextInt(cluster.servers.size())).name;
      if (!names.contains(name)) {
        names.set(random.nextInt(names.size()), name);
      }
    }
    if (!names.equals(currentNames)) {
      cluster.trace("move", "shard " + shard + " to " + names);
      cluster.moves.startMove(shard, names);
    }
  }
}
