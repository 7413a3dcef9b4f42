package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.ShardSettings;
import dev.baton.protocol.Command;
import dev.baton.raft.Entry;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One shard's hosts on all machines, with the workers and providers of its tasks. */
final class SimulatedShard {
  final Cluster cluster;
  final int index;
  final Scheduler scheduler;
  final CommittedLog committedLog;
  final Map<String, SimulatedProvider> providers = new LinkedHashMap<>();
  final List<ModelWorker> workers = new ArrayList<>();

  /** How often task code fails when it is resumed. */
  final double suspensionProbability;

  final int snapshotIntervalMillis;

  /** The host in each server's latest process, which may have ended. */
  private final Map<Integer, SimulatedHost> hostsByServerId = new TreeMap<>();

  private final boolean hasShortRetentions;

  SimulatedShard(Cluster cluster, int index) {
    this.cluster = cluster;
    this.index = index;
    scheduler = cluster.scheduler;
    committedLog = new CommittedLog(!cluster.areAllClocksWrong);
    hasShortRetentions = scheduler.drawBoolean(0.5);
    suspensionProbability = scheduler.drawElement(List.of(0.0, 0.02, 0.05));
    snapshotIntervalMillis = scheduler.drawElement(List.of(700, 2_500));
    for (SimulatedProvider.Kind kind : SimulatedProvider.Kind.values()) {
      providers.put(
          kind.name(), new SimulatedProvider(scheduler, kind, !cluster.areAllClocksWrong));
    }
  }

  void startHost(Machine machine) {
    hostsByServerId.put(machine.server.id, new SimulatedHost(this, machine));
  }

  void recordCommit(Entry entry) {
    if (entry.payload() instanceof TaskEntry payload) {
      committedLog.applyEntry(entry, payload);
      // A random delay rarely ends between a transfer and the expiry of the former leader's lease.
      if (payload.entry.getCommandsList().stream().anyMatch(Command::hasTransferGroups)
          && scheduler.drawBoolean(0.5)) {
        listHosts().forEach(host -> host.gateway.flushQueue());
      }
    }
  }

  void startWorkers() {
    for (int region = 0; region < Cluster.REGION_COUNT; region++) {
      workers.add(new ModelWorker(this, region));
    }
  }

  /** Returns the settings of a new server process, whose retentions may differ from all others. */
  ShardSettings drawSettings(int region) {
    Duration idRetention =
        hasShortRetentions ? Duration.ofSeconds(scheduler.drawInt(4, 20)) : Duration.ofDays(1);
    Duration historyRetention =
        hasShortRetentions && scheduler.drawBoolean(0.6)
            ? Duration.ofMillis(scheduler.drawInt(1, 4_000))
            : idRetention;
    return new ShardSettings(
        Cluster.NAME, index, String.valueOf(region), historyRetention, idRetention);
  }

  SimulatedProvider getProvider(String name) {
    return requireNonNull(providers.get(name));
  }

  SimulatedHost getHost(SimulatedServer server) {
    return requireNonNull(hostsByServerId.get(server.id));
  }

  List<SimulatedHost> listHosts() {
    return List.copyOf(hostsByServerId.values());
  }

  /** Returns the hosts of the voters in the current membership record. */
  List<SimulatedHost> listVoters() {
    return cluster.raft.moves.getRecord(index).assignment().voterNames().stream()
        .map(name -> getHost(cluster.raft.getServer(name)))
        .toList();
  }

  boolean isMoving() {
    return cluster.raft.moves.isMoving(index);
  }

  /** Starts to replace a voter with the other machine of its region, or rarely cancels that. */
  void changeMove() {
    if (!isMoving()) {
      int region = scheduler.drawInt(0, Cluster.REGION_COUNT - 1);
      List<Machine> voters = listVoters().stream().map(host -> host.machine).toList();
      List<SimulatedServer> targets =
          cluster.listServers(machine -> voters.contains(machine) != (machine.region == region));
      cluster.raft.moves.startMove(index, targets.stream().map(server -> server.name).toList());
    } else if (scheduler.drawBoolean(0.05)) {
      cluster.raft.moves.cancelMove(index);
    }
  }

  SimulatedHost drawHost() {
    return scheduler.drawElement(listHosts());
  }

  /** Returns a host that believes that it leads, or any host if there is none. */
  SimulatedHost drawLeader() {
    List<SimulatedHost> leaders =
        listHosts().stream()
            .filter(host -> host.core.isLeader() && !host.thread.isStopped())
            .toList();
    return leaders.isEmpty() ? drawHost() : scheduler.drawElement(leaders);
  }

  /** Submits {@code command} once, and ignores its result. */
  void submitToLeader(Command.Builder command) {
    SimulatedHost host = drawLeader();
    host.thread.execute(() -> host.core.submitCommand(command.build(), result -> {}));
  }
}
