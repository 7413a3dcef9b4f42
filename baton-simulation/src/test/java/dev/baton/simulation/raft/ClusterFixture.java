package dev.baton.simulation.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.raft.RaftOptions;
import dev.baton.raft.RequestResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A running cluster with round trips of 40 to 80 ms. Server a leads, and b is its successor. */
final class ClusterFixture {
  static final long TIMEOUT_MILLIS = 120_000;

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final SimulatedServer a;
  final SimulatedServer b;
  final SimulatedServer c;

  ClusterFixture(int serverCount, int shardCount) {
    this(new SimulatedCluster(1, RaftOptions.DEFAULT, 10, serverCount, 3, shardCount));
  }

  ClusterFixture(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    a = cluster.getServer("a");
    b = cluster.getServer("b");
    c = cluster.getServer("c");
    cluster.servers.forEach(SimulatedServer::startProcess);
    scheduler.runFor(1_000);
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.findLeader(shard).getReplica(shard).transferLeadership("a");
    }
    scheduler.runFor(1_000);
    checkState(isLeaderOfAllShards(a), "Server a does not lead all shards");
  }

  boolean isLeaderOfAllShards(SimulatedServer server) {
    return IntStream.range(0, cluster.shardCount)
        .allMatch(shard -> server.equals(cluster.findLeader(shard)));
  }

  /** Returns how long it took until {@code condition} held. */
  long waitUntil(BooleanSupplier condition) {
    long startMillis = scheduler.getNowMillis();
    checkState(scheduler.runUntil(condition, TIMEOUT_MILLIS), "The condition was not met in time");
    return scheduler.getNowMillis() - startMillis;
  }

  /** Commits one command in shard 0, and returns its index. */
  long commitCommand() {
    waitUntil(
        () ->
            cluster.findLeader(0) != null
                && cluster.proposeCommand(cluster.findLeader(0), 0, 1) == RequestResult.ACCEPTED);
    long index = cluster.findLeader(0).getStatus(0).lastPosition().index();
    waitUntil(
        () -> !cluster.checkers.getFirst().isRecovering() && cluster.getCommitIndex(0) >= index);
    return index;
  }

  void restartServer(SimulatedServer server, Consumer<SimulatedDisk> damage) {
    server.crashProcess();
    damage.accept(server.disk);
    server.startProcess();
  }
}
