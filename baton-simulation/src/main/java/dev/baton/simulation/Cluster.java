package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.ShardSettings;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.RaftOptions;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedCluster;
import dev.baton.simulation.raft.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Everything that one seed simulates: three regions with one shard, and the providers. */
final class Cluster {
  static final String NAME = "simulation";
  static final Duration ID_RETENTION = Duration.ofDays(1);

  private static final int RAFT_TICK_MILLIS = 25;
  private static final long NANOS_PER_MILLISECOND = 1_000_000;
  private static final int MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND = 40_000;

  final SimulatedCluster raft;
  final Scheduler scheduler;
  final Network network;
  final Simulation.Mode mode;

  final LocalEffects localEffects = new LocalEffects(this);
  final CommittedLog committedLog = new CommittedLog();
  final Map<String, SimulatedProvider> providers = new LinkedHashMap<>();
  final List<Machine> machines = new ArrayList<>();
  final List<ModelWorker> workers = new ArrayList<>();

  /** With wrong clocks, keys never expire, because at-most-once assumes that retention is kept. */
  final boolean hasClockFaults;

  /** Until this time entries have {@link #oldEntryFormat}, and nothing uses a later feature. */
  final long upgradeMillis;

  final int oldEntryFormat;
  int sampleCount;
  int adoptionCount;
  int requeuedSignalCount;
  Duration historyRetention = ID_RETENTION;

  /** The simulated groups are smaller than the default, so half of the seeds retain every group. */
  final int minRetainedTaskCount;

  Cluster(long seed, Simulation.Mode mode) {
    this.mode = mode;
    minRetainedTaskCount = seed % 2 == 0 ? ShardSettings.DEFAULT_MIN_RETAINED_TASK_COUNT : 0;
    int serverCount = Network.REGION_COUNT * (mode == Simulation.Mode.MOVING_REPLICAS ? 2 : 1);
    raft =
        new SimulatedCluster(
            seed,
            RaftOptions.DEFAULT,
            RAFT_TICK_MILLIS,
            serverCount,
            Network.REGION_COUNT,
            /* shardCount= */ 1);
    scheduler = raft.scheduler;
    network = new Network(raft);
    hasClockFaults = scheduler.drawBoolean(0.5);
    upgradeMillis = seed % 4 == 0 ? 10_000 : 0;
    oldEntryFormat =
        scheduler.drawInt(
            FormatVersions.OLDEST_LOG_ENTRY, FormatVersions.OLDEST_WRITTEN_LOG_ENTRY - 1);
    for (SimulatedProvider.Kind kind : SimulatedProvider.Kind.values()) {
      providers.put(kind.name(), new SimulatedProvider(scheduler, kind, !hasClockFaults));
    }
  }

  void startProcesses() {
    int maxDriftNanos = hasClockFaults ? MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND : 0;
    for (SimulatedServer server : raft.servers) {
      server.nanosPerMillisecond =
          NANOS_PER_MILLISECOND + scheduler.drawInt(-maxDriftNanos, maxDriftNanos);
      machines.add(new Machine(this, server));
      if (server.id < Network.REGION_COUNT) {
        workers.add(new ModelWorker(this, server.id));
      }
    }
    raft.startObserver = server -> machines.get(server.id).startServer();
    raft.crashObserver = server -> machines.get(server.id).killServer();
    raft.applicationFactory =
        replica -> machines.get(replica.server.id).getServer().startReplica(replica);
    raft.commitObserver = (entry, _) -> committedLog.recordCommit(entry);
    raft.servers.forEach(SimulatedServer::startProcess);
  }

  /** Starts to replace the voter of a random region with the other machine of that region. */
  void startMove() {
    int region = scheduler.drawInt(0, Network.REGION_COUNT - 1);
    raft.moves.startMove(
        0,
        listVoters().stream()
            .map(
                voter ->
                    voter.region == region
                        ? machines.get((voter.id + Network.REGION_COUNT) % machines.size())
                        : voter)
            .map(machine -> machine.raftServer.name)
            .toList());
  }

  boolean isUpgraded() {
    return scheduler.getNowMillis() >= upgradeMillis;
  }

  /** Before the upgrade, returns {@code entry} as a leader of an earlier release wrote it. */
  LogEntry convertEntry(LogEntry entry) {
    if (isUpgraded()) {
      return entry;
    }
    LogEntry.Builder converted = entry.toBuilder().setFormatVersion(oldEntryFormat);
    return (oldEntryFormat == 3 ? converted.clearClockOffsets() : converted).build();
  }

  SimulatedProvider getProvider(String name) {
    return requireNonNull(providers.get(name));
  }

  /** Returns the assigned voters, by region. */
  List<Machine> listVoters() {
    return raft.moves.getRecord(0).assignment().voterNames().stream()
        .map(name -> machines.get(raft.getServer(name).id))
        .sorted(Comparator.comparingInt(machine -> machine.region))
        .toList();
  }

  ServerProcess drawServer() {
    return scheduler.drawElement(machines).getServer();
  }

  /** Returns a machine whose server believes that it leads, or any machine if there is none. */
  Machine drawLeader() {
    List<Machine> leaders =
        machines.stream()
            .filter(
                machine ->
                    machine.getServer().shard.isLeader() && !machine.getServer().thread.isStopped())
            .toList();
    return scheduler.drawElement(leaders.isEmpty() ? machines : leaders);
  }
}
