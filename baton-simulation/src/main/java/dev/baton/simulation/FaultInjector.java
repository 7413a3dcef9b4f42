package dev.baton.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Injects random faults, each of which ends by itself. A seed uses a random subset of the kinds.
 */
final class FaultInjector {
  static final int MAX_DURATION_MILLIS = 12_000;

  private enum Fault {
    ISOLATE_REGION,
    ISOLATE_REGION_AND_START_ELECTION,
    CUT_ONE_WAY,
    KILL_SERVER,
    CUT_POWER,
    CUT_POWER_EVERYWHERE,
    ROLL_BACK_DISK,
    ROLL_BACK_ACKNOWLEDGEMENT,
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
  private final Cluster cluster;
  private final Scheduler scheduler;

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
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
    machine.backUpDisk();
    switch (scheduler.drawElement(faults)) {
      case ISOLATE_REGION -> isolateRegion(machine.region, durationMillis);
      case ISOLATE_REGION_AND_START_ELECTION -> {
        isolateRegion(machine.region, durationMillis);
        cluster.machines.get(peer).getServer().runOnRaft(ModelRaft::startElection);
      }
      case CUT_ONE_WAY -> cluster.network.cutLink(machine.region, peer, durationMillis);
      case KILL_SERVER -> restartAfter(machine, Machine::killServer, durationMillis);
      case CUT_POWER -> restartAfter(machine, Machine::cutPower, durationMillis);
      case CUT_POWER_EVERYWHERE ->
          cluster.machines.forEach(each -> restartAfter(each, Machine::cutPower, durationMillis));
      case ROLL_BACK_DISK -> {
        if (canLoseData(machine)) {
          restartAfter(machine, Machine::rollBackDisk, durationMillis / 10);
        }
      }
      case ROLL_BACK_ACKNOWLEDGEMENT -> rollBackAcknowledgement(server, peer);
      case PAUSE_SERVER -> {
        server.thread.pause(durationMillis);
        server.gatewayThread.pause(durationMillis);
      }
      case PAUSE_SHARD_THREAD -> server.thread.pause(durationMillis);
      case PAUSE_GATEWAY_THREAD -> server.gatewayThread.pause(durationMillis);
      case PAUSE_WORKER -> {
        worker.thread.pause(durationMillis);
        worker.expireLeases();
      }
      case KILL_WORKER -> {
        worker.thread.stop();
        worker.expireLeases();
        cluster.workers.set(machine.region, new ModelWorker(cluster, machine.region));
      }
      case EXPIRE_WORKER_LEASES -> worker.expireLeases();
      case START_ELECTION -> server.runOnRaft(ModelRaft::startElection);
      case HAND_OVER ->
          server.thread.execute(
              () ->
                  server.shard.prepareHandover(
                      () -> server.runOnRaft(raft -> raft.transferLeadership(peer))));
      case RELOAD_STATE ->
          server.runOnRaft(
              raft -> {
                raft.stepDown();
                server.reloadState();
              });
      case BECOME_WITNESS ->
          server.runOnRaft(
              raft -> {
                raft.actAsWitness(durationMillis);
                if (scheduler.drawBoolean(0.5)) {
                  raft.startElection();
                }
              });
      case SHIFT_WALL_CLOCK -> shiftWallClock(machine);
    }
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

  /** Random faults almost never coincide with a leader that rejoining peers no longer ask. */
  void injectFaultAtRemovedLeader() {
    for (Machine machine : cluster.machines) {
      machine
          .getServer()
          .runOnRaft(
              raft -> {
                if (raft.isRemovedLeader()) {
                  rollBackAcknowledgement(
                      machine.getServer(), scheduler.drawElement(Network.getPeers(machine.region)));
                }
              });
    }
  }

  /** Durability covers the loss of one region's disks at a time. */
  private boolean canLoseData(Machine machine) {
    return cluster.machines.stream()
        .allMatch(other -> other.region == machine.region || !other.hasLostData());
  }

  /**
   * One follower alone acknowledges entries, and forgets them. When it has had time to rejoin, the
   * second follower acknowledges them too, and the first one campaigns.
   */
  private void rollBackAcknowledgement(ServerProcess leader, int followerRegion) {
    Voters voters = leader.disk.getVoters();
    Machine follower = cluster.machines.get(voters.newIds().get(followerRegion));
    for (int id : voters.listIds()) {
      if (id != follower.id) {
        leader.dropMessagesTo(id, cluster.machines.get(id).region == leader.region ? 1_500 : 450);
      }
    }
    Disk backup = follower.backUpDisk();
    scheduler.schedule(
        100,
        () -> {
          if (canLoseData(follower)) {
            leader.dropMessagesTo(follower.id, 1_400);
            restartAfter(follower, machine -> machine.restoreDisk(backup), 0);
          }
        });
    scheduler.schedule(650, () -> follower.getServer().runOnRaft(ModelRaft::startElection));
  }

  private void isolateRegion(int region, int durationMillis) {
    for (int peer : Network.getPeers(region)) {
      cluster.network.cutLink(region, peer, durationMillis);
      cluster.network.cutLink(peer, region, durationMillis);
    }
  }

  private void restartAfter(Machine machine, Consumer<Machine> failure, int durationMillis) {
    failure.accept(machine);
    scheduler.schedule(durationMillis, machine::startServer);
  }
}
