package dev.baton.simulation;

import dev.baton.protocol.TaskType;
import java.util.Map;
import java.util.TreeMap;

/** A worker process, which keeps a session with each server that it can reach. */
final class ModelWorker {
  static final TaskType TASK_TYPE = TaskType.newBuilder().setName("booking").setVersion(1).build();

  private static final int RECONNECT_INTERVAL_MILLIS = 400;

  final int region;
  final SimulatedThread thread;

  private final Map<Integer, ModelSession> sessionsByMachine = new TreeMap<>();
  private final Cluster cluster;

  ModelWorker(Cluster cluster, int region) {
    this.cluster = cluster;
    this.region = region;
    thread = new SimulatedThread(cluster.scheduler);
    thread.repeat(RECONNECT_INTERVAL_MILLIS, this::connectSessions);
  }

  void expireLeases() {
    sessionsByMachine.values().forEach(ModelSession::expireLease);
  }

  private void connectSessions() {
    for (Machine machine : cluster.machines) {
      ModelSession session = sessionsByMachine.get(machine.id);
      if ((session == null || session.isClosed())
          && !cluster.network.isCut(region, machine.region)) {
        ServerProcess server = machine.getServer();
        ModelSession newSession = new ModelSession(cluster, this, server);
        sessionsByMachine.put(machine.id, newSession);
        server.thread.execute(() -> server.addSession(newSession));
      }
    }
  }
}
