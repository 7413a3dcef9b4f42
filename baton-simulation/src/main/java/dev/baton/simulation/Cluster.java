package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Everything that one seed simulates: three regions with one shard, and the providers. */
final class Cluster {
  static final String NAME = "simulation";

  private static final int NANOS_PER_MILLISECOND = 1_000_000;
  private static final int MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND = 40_000;

  final Scheduler scheduler;
  final Network network;
  final CommittedLog committedLog = new CommittedLog();
  final Map<String, SimulatedProvider> providers = new LinkedHashMap<>();
  final List<Machine> machines = new ArrayList<>();
  final List<ModelWorker> workers = new ArrayList<>();

  /** With wrong clocks, keys never expire, because at-most-once assumes that retention is kept. */
  final boolean hasClockFaults;

  Cluster(long seed) {
    scheduler = new Scheduler(seed);
    network = new Network(scheduler);
    hasClockFaults = scheduler.drawBoolean(0.5);
    for (SimulatedProvider.Kind kind : SimulatedProvider.Kind.values()) {
      providers.put(kind.name(), new SimulatedProvider(scheduler, kind, !hasClockFaults));
    }
  }

  void startProcesses() {
    int maxDriftNanos = hasClockFaults ? MAX_CLOCK_DRIFT_NANOS_PER_MILLISECOND : 0;
    for (int region = 0; region < Network.REGION_COUNT; region++) {
      machines.add(
          new Machine(
              this,
              region,
              NANOS_PER_MILLISECOND + scheduler.drawInt(-maxDriftNanos, maxDriftNanos)));
      workers.add(new ModelWorker(this, region));
    }
    machines.forEach(Machine::startServer);
  }

  SimulatedProvider getProvider(String name) {
    return requireNonNull(providers.get(name));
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
