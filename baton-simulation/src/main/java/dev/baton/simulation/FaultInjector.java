package dev.baton.simulation;

import dev.baton.raft.Configuration;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.ServerFaults;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds the faults of tasks, threads and regions to the random ones of {@link ServerFaults}. Each
 * ends by itself. A seed uses a random subset of the kinds.
 */
final class FaultInjector {
  static final int MAX_DURATION_MILLIS = 12_000;

  private enum Fault {
    ISOLATE_REGION,
    ISOLATE_REGION_AND_START_ELECTION,
    DELAY_COMMIT_AND_START_ELECTION,
    CUT_ONE_WAY,
    KILL_SERVER,
    CUT_POWER,
    CUT_POWER_EVERYWHERE,
    ROLL_BACK_DISK,
    ROLL_BACK_ACKNOWLEDGEMENT,
    LOSE_STORE,
    PAUSE_SERVER,
    PAUSE_SHARD_THREAD,
    PAUSE_GATEWAY_THREAD,
    PAUSE_WORKER,
    PAUSE_WORKER_AND_RESTART_TERM,
    KILL_WORKER,
    EXPIRE_WORKER_LEASES,
    START_ELECTION,
    HAND_OVER,
    REPORT_SLOWNESS,
    RELOAD_STATE,
    BECOME_WITNESS,
    SHIFT_WALL_CLOCK
  }

  private final List<Fault> faults = new ArrayList<>(List.of(Fault.ISOLATE_REGION));
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final ServerFaults serverFaults;

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    // A task needs seconds of progress, which the rate of the Raft simulation would rarely allow.
    serverFaults =
        new ServerFaults(cluster.raft, /* gapFactor= */ scheduler.drawElement(List.of(5, 30)));
    Arrays.stream(Fault.values()).filter(fault -> scheduler.drawBoolean(0.5)).forEach(faults::add);
  }

  int getDiskLossCount() {
    return serverFaults.diskLossCount;
  }

  /** Ends the faults of {@link ServerFaults}. The others end within the maximum duration. */
  void stopFaults() {
    serverFaults.repairFaults();
  }

  void injectFault() {
    SimulatedShard shard = scheduler.drawElement(cluster.shards);
    SimulatedHost host = scheduler.drawBoolean(0.5) ? shard.drawLeader() : shard.drawHost();
    SimulatedServer server = host.server;
    int region = host.machine.region;
    SimulatedHost peer = drawRemoteVoter(shard, host);
    ModelWorker worker = shard.workers.get(region);
    int durationMillis =
        scheduler.drawInt(1, scheduler.drawBoolean(0.05) ? MAX_DURATION_MILLIS : 2_000);
    switch (scheduler.drawElement(faults)) {
      case ISOLATE_REGION -> isolateRegion(region, durationMillis);
      case ISOLATE_REGION_AND_START_ELECTION -> {
        isolateRegion(region, durationMillis);
        startElection(peer);
      }
      case DELAY_COMMIT_AND_START_ELECTION -> replaceLeaderWithExtendedLease(shard);
      case CUT_ONE_WAY -> cutLink(server, peer.server, durationMillis);
      case KILL_SERVER -> injectServerFault(ServerFaults.Fault.CRASH, server, durationMillis);
      case CUT_POWER -> injectServerFault(ServerFaults.Fault.REBOOT, server, durationMillis);
      case CUT_POWER_EVERYWHERE ->
          cluster.raft.servers.forEach(
              each -> injectServerFault(ServerFaults.Fault.REBOOT, each, durationMillis));
      case ROLL_BACK_DISK ->
          injectServerFault(
              scheduler.drawBoolean(0.7)
                  ? ServerFaults.Fault.DISK_ROLLBACK
                  : ServerFaults.Fault.DISK_LOSS,
              server,
              durationMillis / 10);
      case ROLL_BACK_ACKNOWLEDGEMENT -> rollBackAcknowledgement(host, peer);
      case LOSE_STORE ->
          host.runOnReplica(
              replica -> {
                if (serverFaults.areDisksIntact(false)) {
                  replica.discardState();
                  replica.replica.stepDown();
                }
              });
      case PAUSE_SERVER -> {
        injectServerFault(ServerFaults.Fault.PAUSE, server, durationMillis);
        cluster.getProcess(server).thread.pause(durationMillis);
        for (SimulatedShard each : cluster.shards) {
          each.getHost(server).thread.pause(durationMillis);
          each.getHost(server).gatewayThread.pause(durationMillis);
        }
      }
      case PAUSE_SHARD_THREAD -> host.thread.pause(durationMillis);
      case PAUSE_GATEWAY_THREAD -> host.gatewayThread.pause(durationMillis);
      case PAUSE_WORKER -> {
        worker.thread.pause(durationMillis);
        worker.expireLeases();
      }
      case PAUSE_WORKER_AND_RESTART_TERM -> {
        // The session survives, so only the epoch tells its late updates from current ones.
        worker.thread.pause(durationMillis);
        host.runOnReplica(replica -> replica.replica.stepDown());
        startElection(host);
      }
      case KILL_WORKER -> {
        worker.thread.stop();
        worker.expireLeases();
        shard.workers.set(region, new ModelWorker(shard, region));
      }
      case EXPIRE_WORKER_LEASES -> worker.expireLeases();
      case START_ELECTION -> startElection(host);
      case HAND_OVER -> host.startHandover(peer.server.name);
      case REPORT_SLOWNESS -> {
        host.machine.isReportedSlow = true;
        host.thread.pause(durationMillis);
        scheduler.scheduleTask(
            scheduler.drawInt(1, 6_000), () -> host.machine.isReportedSlow = false);
      }
      case RELOAD_STATE ->
          host.runOnReplica(
              replica -> {
                replica.replica.stepDown();
                host.thread.execute(host::reloadState);
              });
      case BECOME_WITNESS -> actAsWitness(host, durationMillis);
      case SHIFT_WALL_CLOCK -> {
        if (cluster.mayHaveWrongClock(host.machine)) {
          // Milliseconds to decades, evenly spread over the orders of magnitude.
          host.machine.setWallClockError(scheduler.drawLong() >> scheduler.drawInt(23, 60));
        }
      }
    }
    if (scheduler.drawBoolean(0.5)) {
      server.disk.saveBackup();
    }
  }

  /** Random faults almost never coincide with a joint configuration. */
  void injectFaultDuringMove(SimulatedShard shard) {
    SimulatedHost leader = shard.drawLeader();
    leader.runOnReplica(
        replica -> {
          Configuration voters = replica.replica.getStatus().configuration();
          if (!voters.isJoint()) {
            return;
          }
          if (scheduler.drawBoolean(0.5)) {
            rollBackAcknowledgement(leader, drawRemoteVoter(shard, leader));
            return;
          }
          isolateRegion(leader.machine.region, 200);
          voters.oldVoterNames().stream()
              .filter(name -> !voters.voterNames().contains(name))
              .map(name -> shard.getHost(cluster.raft.getServer(name)))
              .forEach(source -> scheduler.scheduleTask(50, () -> startElection(source)));
        });
  }

  private SimulatedHost drawRemoteVoter(SimulatedShard shard, SimulatedHost host) {
    return scheduler.drawElement(
        shard.listVoters().stream()
            .filter(voter -> voter.machine.region != host.machine.region)
            .toList());
  }

  /** Makes the core treat the replica as a witness, as the server does during a backlog. */
  private void actAsWitness(SimulatedHost host, int durationMillis) {
    host.thread.pause(durationMillis);
    host.runOnReplica(
        replica -> {
          replica.replica.setHasState(false);
          scheduler.scheduleTask(
              durationMillis,
              () -> replica.runInput(() -> replica.replica.setHasState(replica.hasState)));
        });
    if (scheduler.drawBoolean(0.5)) {
      startElection(host);
    }
  }

  /**
   * One follower alone acknowledges entries, and forgets them. When it has had time to rejoin, the
   * second follower acknowledges them too, and the first one campaigns.
   */
  private void rollBackAcknowledgement(SimulatedHost leader, SimulatedHost follower) {
    for (Machine machine : cluster.machines) {
      if (!machine.equals(follower.machine) && !machine.equals(leader.machine)) {
        cutLink(
            leader.server, machine.server, machine.region == leader.machine.region ? 1_500 : 450);
      }
    }
    follower.server.disk.saveBackup();
    scheduler.scheduleTask(
        100,
        () -> {
          cutLink(leader.server, follower.server, 1_400);
          injectServerFault(ServerFaults.Fault.DISK_ROLLBACK, follower.server, 0);
        });
    scheduler.scheduleTask(
        650,
        () ->
            serverFaults.injectFault(
                ServerFaults.Fault.ELECTION, leader.server, follower.server, 0));
  }

  /**
   * Slow commits extend the lease. Calls wait meanwhile, and the paused shard cannot revoke them.
   */
  private void replaceLeaderWithExtendedLease(SimulatedShard shard) {
    SimulatedHost leader = shard.drawLeader();
    leader.server.disk.minSyncMillis += 300;
    leader.server.disk.maxSyncMillis += 300;
    leader.gatewayThread.pause(scheduler.drawInt(3_800, 4_500));
    scheduler.scheduleTask(500, () -> leader.thread.pause(1_500));
    scheduler.scheduleTask(
        2_000,
        () -> {
          leader.server.disk.minSyncMillis -= 300;
          leader.server.disk.maxSyncMillis -= 300;
        });
    scheduler.scheduleTask(
        scheduler.drawInt(2_100, 3_000),
        () -> {
          leader.thread.pause(2_500);
          startElection(drawRemoteVoter(shard, leader));
        });
  }

  private static void startElection(SimulatedHost host) {
    host.runOnReplica(replica -> replica.replica.startElection());
  }

  private void isolateRegion(int region, int durationMillis) {
    scheduler.scheduleTask(
        durationMillis,
        cluster.raft.network.partitionServers(
            cluster.listServers(machine -> machine.region == region)));
  }

  private void cutLink(SimulatedServer sender, SimulatedServer recipient, int durationMillis) {
    scheduler.scheduleTask(durationMillis, cluster.raft.network.cutLink(sender, recipient));
  }

  private void injectServerFault(
      ServerFaults.Fault fault, SimulatedServer server, int durationMillis) {
    serverFaults.injectFault(fault, server, server, durationMillis);
  }
}
