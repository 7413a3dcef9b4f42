package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.RaftOptions;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedCluster;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Everything that one seed simulates: the machines of three regions, and their shards. */
final class Cluster {
  static final String NAME = "simulation";
  static final int REGION_COUNT = 3;

  private static final int RAFT_TICK_INTERVAL_MILLIS = 25;
  private static final int MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND = 40_000;

  final SimulatedCluster raft;
  final Scheduler scheduler;
  final List<Machine> machines = new ArrayList<>();
  final List<SimulatedShard> shards = new ArrayList<>();

  /**
   * Whether all regions' clocks jump and drift. Keys then never expire, because at-most-once
   * assumes that their retention is kept. Otherwise only the wall clocks of one region jump.
   */
  final boolean areAllClocksWrong;

  int plannedHandoverCount;
  int rejectionCount;

  private final int wrongClockRegion;

  /** The latest process of each server, which may have ended. */
  private final Map<SimulatedServer, ServerProcess> processes = new HashMap<>();

  Cluster(long seed, int machinesPerRegion) {
    var shape = new SplittableRandom(~seed);
    int shardCount = shape.nextBoolean() ? 1 : shape.nextInt(2, 4);
    // Short timeouts end an election before the send lease, which the default ones outlast.
    RaftOptions options =
        shape.nextBoolean()
            ? RaftOptions.DEFAULT
            : RaftOptions.DEFAULT.withFailureDetection(50, 100, 150);
    if (shape.nextBoolean()) {
      options =
          options.withSizeLimits(
              /* messageBytes= */ 2_000,
              /* inflightBytes= */ 20_000,
              /* uncommittedBytes= */ 20_000,
              /* cachedBytes= */ 2_000);
    }
    raft =
        new SimulatedCluster(
            seed,
            options,
            RAFT_TICK_INTERVAL_MILLIS,
            REGION_COUNT * machinesPerRegion,
            REGION_COUNT,
            shardCount,
            /* hasLogFiles= */ true);
    scheduler = raft.scheduler;
    raft.gossipProbability = scheduler.drawElement(List.of(0.1, 1.0));
    raft.maxDownloadMillis = scheduler.drawElement(List.of(50, 2_000));
    areAllClocksWrong = scheduler.drawBoolean(0.4);
    wrongClockRegion = scheduler.drawInt(0, REGION_COUNT - 1);
    int maxDriftNanos = areAllClocksWrong ? MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND : 0;
    int maxDelayMillis = scheduler.drawElement(List.of(5, 15, 40));
    for (SimulatedServer server : raft.servers) {
      Arrays.setAll(
          raft.network.delayMillis[server.id],
          _ -> scheduler.drawInt(maxDelayMillis / 4, maxDelayMillis));
      server.nanosPerMillisecond += scheduler.drawInt(-maxDriftNanos, maxDriftNanos);
      server.disk.maxSyncMillis = scheduler.drawElement(List.of(5, 5, 5, 100));
      machines.add(new Machine(scheduler, server));
    }
    for (int index = 0; index < shardCount; index++) {
      shards.add(new SimulatedShard(this, index));
    }
  }

  void startProcesses() {
    raft.startObserver =
        server -> {
          Machine machine = machines.get(server.id);
          processes.put(server, new ServerProcess(this, machine));
          shards.forEach(shard -> shard.startHost(machine));
        };
    raft.crashObserver =
        server -> {
          getProcess(server).thread.stop();
          shards.forEach(shard -> shard.getHost(server).stopThreads());
        };
    raft.applicationFactory =
        replica ->
            shards.get(replica.replica.getShard()).getHost(replica.server).attachReplica(replica);
    raft.commitObserver = (entry, shard) -> shards.get(shard).recordCommit(entry);
    raft.servers.forEach(SimulatedServer::startProcess);
    shards.forEach(SimulatedShard::startWorkers);
  }

  ServerProcess getProcess(SimulatedServer server) {
    return requireNonNull(processes.get(server));
  }

  Machine getMachine(String name) {
    return machines.get(raft.getServer(name).id);
  }

  boolean mayHaveWrongClock(Machine machine) {
    return areAllClocksWrong || machine.region == wrongClockRegion;
  }

  /** Returns the server whose links the workers of {@code region} share. */
  SimulatedServer getFirstServer(int region) {
    return raft.servers.get(region);
  }

  List<SimulatedServer> listServers(Predicate<Machine> filter) {
    return machines.stream().filter(filter).map(machine -> machine.server).toList();
  }

  /** Returns whether nothing that {@code machine} has sent since then can reach another region. */
  boolean isIsolatedSince(Machine machine, long startMillis) {
    return listServers(peer -> peer.region != machine.region).stream()
        .noneMatch(peer -> raft.network.wasConnected(machine.server, peer, startMillis));
  }
}
