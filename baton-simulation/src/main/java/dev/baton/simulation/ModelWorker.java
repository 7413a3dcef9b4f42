package dev.baton.simulation;

import java.util.Map;
import java.util.TreeMap;

/** A worker process, which keeps a session with each server that it can reach. */
final class ModelWorker {
  static final String TASK_TYPE = "booking";

  /** Every worker offers versions 1 to this, which have the same code. */
  static final int MAX_TYPE_VERSION = 2;

  private static final int RECONNECT_INTERVAL_MILLIS = 400;

  final int region;
  final SimulatedThread thread;

  private final Map<Integer, ModelSession> sessionsByMachine = new TreeMap<>();
  private final SimulatedShard shard;

  ModelWorker(SimulatedShard shard, int region) {
    this.shard = shard;
    this.region = region;
    thread = new SimulatedThread(shard.scheduler);
    thread.repeat(RECONNECT_INTERVAL_MILLIS, this::connectSessions);
  }

  void expireLeases() {
    sessionsByMachine.values().forEach(ModelSession::expireLease);
  }

  private void connectSessions() {
    for (SimulatedHost host : shard.listHosts()) {
      ModelSession session = sessionsByMachine.get(host.server.id);
      if ((session == null || session.isClosed())
          && shard.cluster.raft.network.isConnected(
              shard.cluster.getFirstServer(region), host.server)) {
        ModelSession newSession = new ModelSession(shard, this, host);
        sessionsByMachine.put(host.server.id, newSession);
        host.thread.execute(() -> host.addSession(newSession));
      }
    }
  }
}
