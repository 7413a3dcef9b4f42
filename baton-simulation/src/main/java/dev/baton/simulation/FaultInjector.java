package dev.baton.simulation;

import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.ServerFaults;
import dev.baton.simulation.raft.SimulatedDisk;
import dev.baton.simulation.raft.SimulatedReplica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Injects random faults, each of which ends by itself. A seed uses a random subset of the kinds.
 */
final class FaultInjector {
  static final int MAX_DURATION_MILLIS = 12_000;

  /** The Raft servers also get faults of their own, which must leave time for the tasks. */
  private static final int RAFT_FAULT_GAP_FACTOR = 10;

  private static final int SLOW_SYNC_MILLIS = 1_000;

  private enum Fault {
    ISOLATE_REGION,
    ISOLATE_REGION_AND_START_ELECTION,
    ISOLATE_LEADER_AFTER_SLOW_COMMITS,
    CUT_ONE_WAY,
    KILL_SERVER,
    CUT_POWER,
    CUT_POWER_EVERYWHERE,
    ROLL_BACK_DISK,
    LOSE_DISK,
    PAUSE_SERVER,
    PAUSE_SHARD_THREAD,
    PAUSE_GATEWAY_THREAD,
    PAUSE_WORKER,
    KILL_WORKER,
    EXPIRE_WORKER_LEASES,
    START_ELECTION,
    HAND_OVER,
    RELOAD_STATE,
    BECOME_WITNESS,
    SHIFT_WALL_CLOCK
  }

  private final List<Fault> faults = new ArrayList<>(List.of(Fault.ISOLATE_REGION));
  private final ServerFaults serverFaults;
  private final Cluster cluster;
  private final Scheduler scheduler;

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    serverFaults = new ServerFaults(cluster.raft, RAFT_FAULT_GAP_FACTOR);
    Arrays.stream(Fault.values()).filter(fault -> scheduler.drawBoolean(0.5)).forEach(faults::add);
  }

  void injectFault() {
    Machine machine =
        scheduler.drawBoolean(0.5) ? cluster.drawLeader() : scheduler.drawElement(cluster.machines);
    ServerProcess server = machine.getServer();
    ModelWorker worker = cluster.workers.get(machine.region);
    int peer = scheduler.drawElement(Network.getPeers(machine.region));
    int durationMillis =
        scheduler.drawInt(1, scheduler.drawBoolean(0.05) ? MAX_DURATION_MILLIS : 2_000);
    machine.raftServer.disk.saveBackup();
    switch (scheduler.drawElement(faults)) {
      case ISOLATE_REGION -> isolateRegion(machine.region, durationMillis);
      case ISOLATE_REGION_AND_START_ELECTION -> {
        isolateRegion(machine.region, durationMillis);
        injectServerFault(ServerFaults.Fault.ELECTION, cluster.listVoters().get(peer), 0);
      }
      case ISOLATE_LEADER_AFTER_SLOW_COMMITS -> isolateAfterSlowCommits(cluster.drawLeader());
      case CUT_ONE_WAY -> cluster.network.cutLink(machine.region, peer, durationMillis);
      case KILL_SERVER -> injectServerFault(ServerFaults.Fault.CRASH, machine, durationMillis);
      case CUT_POWER -> injectServerFault(ServerFaults.Fault.REBOOT, machine, durationMillis);
      case CUT_POWER_EVERYWHERE ->
          cluster.machines.forEach(
              each -> injectServerFault(ServerFaults.Fault.REBOOT, each, durationMillis));
      case ROLL_BACK_DISK ->
          injectServerFault(ServerFaults.Fault.DISK_ROLLBACK, machine, durationMillis / 10);
      case LOSE_DISK ->
          injectServerFault(ServerFaults.Fault.DISK_LOSS, machine, durationMillis / 10);
      case PAUSE_SERVER -> {
        injectServerFault(ServerFaults.Fault.PAUSE, machine, durationMillis);
        server.thread.pause(durationMillis);
        server.gatewayThread.pause(durationMillis);
      }
      case PAUSE_SHARD_THREAD -> server.thread.pause(durationMillis);
      case PAUSE_GATEWAY_THREAD -> server.gatewayThread.pause(durationMillis);
      case PAUSE_WORKER -> {
        worker.thread.pause(durationMillis);
        worker.expireLeases();
      }
      case KILL_WORKER -> replaceWorker(new ModelWorker(cluster, machine.region));
      case EXPIRE_WORKER_LEASES -> worker.expireLeases();
      case START_ELECTION -> injectServerFault(ServerFaults.Fault.ELECTION, machine, 0);
      case HAND_OVER -> {
        String successorName = cluster.listVoters().get(peer).raftServer.name;
        server.thread.execute(
            () -> {
              if (durationMillis % 2 == 0) {
                server.shard.markOpenCallsDelayed();
              }
              server.shard.prepareHandover(
                  () -> server.runOnReplica(replica -> replica.transferLeadership(successorName)));
            });
      }
      case RELOAD_STATE -> injectServerFault(ServerFaults.Fault.REPLICA_RESTART, machine, 0);
      case BECOME_WITNESS -> server.runOnReplica(replica -> replica.runInput(this::discardState));
      case SHIFT_WALL_CLOCK -> shiftWallClock(machine);
    }
  }

  /** The lease of {@code leader} then outlasts the election of its successor. */
  private void isolateAfterSlowCommits(Machine leader) {
    SimulatedDisk disk = leader.raftServer.disk;
    disk.minSyncMillis += SLOW_SYNC_MILLIS;
    disk.maxSyncMillis += SLOW_SYNC_MILLIS;
    int slowMillis = scheduler.drawInt(3 * SLOW_SYNC_MILLIS, 5 * SLOW_SYNC_MILLIS);
    // The permits of the last commits wait in the gateway until the successor has been elected.
    scheduler.scheduleTask(
        slowMillis - SLOW_SYNC_MILLIS,
        () -> leader.getServer().gatewayThread.pause(SLOW_SYNC_MILLIS + 800));
    scheduler.scheduleTask(
        slowMillis,
        () -> {
          disk.minSyncMillis -= SLOW_SYNC_MILLIS;
          disk.maxSyncMillis -= SLOW_SYNC_MILLIS;
          isolateRegion(leader.region, 2_000);
          // It would otherwise drop its permits when it steps down.
          leader.getServer().thread.pause(2_000);
        });
  }

  /** Without clock faults in all regions, one region's clock may be wrong by any amount. */
  private void shiftWallClock(Machine machine) {
    long shiftMillis = scheduler.drawInt(-600_000, 600_000);
    if (cluster.hasClockFaults) {
      machine.shiftWallClock(shiftMillis);
    } else if (!cluster.committedLog.getState().isFormat3()) {
      cluster.machines.getFirst().shiftWallClock(shiftMillis << scheduler.drawInt(0, 20));
    }
  }

  void repairFaults() {
    serverFaults.repairFaults();
    // A worker of protocol 3 cannot finish a task with a skipped compensation.
    for (ModelWorker worker : List.copyOf(cluster.workers)) {
      if (worker.protocolVersion == 3) {
        replaceWorker(new ModelWorker(cluster, worker.region, /* protocolVersion= */ 4));
      }
    }
  }

  private void replaceWorker(ModelWorker replacement) {
    ModelWorker replaced = cluster.workers.set(replacement.region, replacement);
    replaced.thread.stop();
    replaced.expireLeases();
  }

  private void discardState(SimulatedReplica replica) {
    if (serverFaults.areDisksIntact(/* requiresMarkers= */ false)
        && cluster.raft.servers.stream().noneMatch(server -> server.isWitness(0))) {
      replica.replica.stepDown();
      replica.discardState();
      if (scheduler.drawBoolean(0.5)) {
        replica.replica.startElection();
      }
    }
  }

  private void isolateRegion(int region, int durationMillis) {
    for (int peer : Network.getPeers(region)) {
      cluster.network.cutLink(region, peer, durationMillis);
      cluster.network.cutLink(peer, region, durationMillis);
    }
  }

  private void injectServerFault(ServerFaults.Fault fault, Machine machine, int durationMillis) {
    serverFaults.injectFault(fault, machine.raftServer, machine.raftServer, durationMillis);
  }
}
