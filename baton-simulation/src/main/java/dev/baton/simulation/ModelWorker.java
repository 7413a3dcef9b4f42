package dev.baton.simulation;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskType;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** A worker process, which keeps a session with each server that it can reach. */
final class ModelWorker {
  static final TaskType TASK_TYPE = TaskType.newBuilder().setName("booking").setVersion(1).build();

  private static final int RECONNECT_INTERVAL_MILLIS = 400;

  private static final Comparator<ExecutionId> EXECUTION_ORDER =
      Comparator.comparingLong(ExecutionId::getTerm)
          .thenComparingLong(ExecutionId::getEpoch)
          .thenComparingInt(ExecutionId::getGeneration);

  final int region;
  final SimulatedThread thread;
  final int protocolVersion;

  /** Of the latest execution of each task, on any session. */
  final Map<String, KnownHistory> knownHistoriesByTaskId = new HashMap<>();

  private final Map<Integer, ModelSession> sessionsByMachine = new TreeMap<>();
  private final Map<String, ExecutionId> latestExecutionsByTaskId = new HashMap<>();
  private final Cluster cluster;

  ModelWorker(Cluster cluster, int region) {
    this(cluster, region, cluster.scheduler.drawBoolean(0.2) ? 3 : 4);
  }

  ModelWorker(Cluster cluster, int region, int protocolVersion) {
    this.cluster = cluster;
    this.region = region;
    this.protocolVersion = protocolVersion;
    thread = new SimulatedThread(cluster.scheduler);
    thread.repeat(RECONNECT_INTERVAL_MILLIS, this::connectSessions);
  }

  /** Returns false if a later execution of the task supersedes {@code id}, on any session. */
  boolean tryFollowExecution(ExecutionId id) {
    return id.equals(
        latestExecutionsByTaskId.merge(id.getTaskId(), id, BinaryOperator.maxBy(EXECUTION_ORDER)));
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
