package dev.baton.simulation;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A worker's connection to a server, and the worker's side of the protocol. After its lease has
 * expired it goes on running its executions, as a stale worker would.
 */
final class ModelSession implements WorkerSession {
  private final Map<ExecutionId, Execution> executions = new HashMap<>();
  private final Multiset<ExecutionId> outstandingLoads = HashMultiset.create();
  private final SimulatedShard shard;
  private final SimulatedHost host;
  private final Hello hello;
  private final Channel toWorker;
  private final Channel toServer;
  private boolean isLeaseExpiring;

  ModelSession(SimulatedShard shard, ModelWorker worker, SimulatedHost host) {
    this.shard = shard;
    this.host = host;
    hello =
        Hello.newBuilder()
            .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
            .setWorkerName("worker-" + worker.region)
            .setRegion(String.valueOf(worker.region))
            .addAllTaskTypes(
                IntStream.rangeClosed(1, ModelWorker.MAX_TYPE_VERSION)
                    .mapToObj(
                        version ->
                            TaskType.newBuilder()
                                .setName(ModelWorker.TASK_TYPE)
                                .setVersion(version)
                                .build())
                    .toList())
            .build();
    SimulatedServer uplink = shard.cluster.getFirstServer(worker.region);
    toWorker = new Channel(host.server, uplink, worker.thread);
    toServer = new Channel(uplink, host.server, host.thread);
  }

  @Override
  public Hello getHello() {
    return hello;
  }

  @Override
  public void sendMessage(ServerMessage message) {
    if (message.hasNotification()) {
      toWorker.send(() -> handleNotification(message.getNotification()));
    } else if (message.hasHistory()) {
      toWorker.send(() -> handleHistory(message.getHistory()));
    }
  }

  boolean isClosed() {
    return isLeaseExpiring || host.thread.isStopped();
  }

  void expireLease() {
    isLeaseExpiring = true;
    host.thread.schedule(shard.scheduler.drawInt(1, 1_500), () -> host.removeSession(this));
  }

  private void handleNotification(TaskNotification notification) {
    ExecutionId id = notification.getExecution();
    Execution execution = executions.get(id);
    if (execution == null) {
      execution = new Execution(id);
      executions.put(id, execution);
      execution.isLoaded = notification.hasStarted();
      if (!execution.isLoaded) {
        requestHistory(id);
      }
    } else if (notification.hasConfirmedStepIndex()
        && !execution.results.containsKey(notification.getConfirmedStepIndex())) {
      requestHistory(id);
    }
    if (notification.hasCompleted() || notification.hasSpeculative()) {
      execution.addResult(
          notification.hasCompleted()
              ? notification.getCompleted()
              : notification.getSpeculative());
    }
    execution.runUntilBlocked();
  }

  private void requestHistory(ExecutionId id) {
    outstandingLoads.add(id);
    sendLoad(WorkerMessage.newBuilder().setLoad(id).build());
  }

  private void sendLoad(WorkerMessage request) {
    toServer.send(() -> host.core.handleWorkerMessage(this, request));
  }

  private void handleHistory(TaskHistory history) {
    if (history.getEventsCount() == 0 && history.getWorkerLossCount() > 0) {
      sendLoad(WorkerMessage.newBuilder().setIsolatedLoad(history.getExecution()).build());
      return;
    }
    outstandingLoads.remove(history.getExecution());
    if (history.getEventsCount() == 0) {
      return;
    }
    Execution execution = executions.computeIfAbsent(history.getExecution(), Execution::new);
    List<HistoryEvent> events = Messages.parseEvents(history);
    if (!execution.isLoaded) {
      execution.discardedIndexes = DiscardedSteps.findStepIndexes(events);
    }
    for (HistoryEvent event : events) {
      if (event.hasStepScheduled() && !execution.isLoaded) {
        execution.scheduledCount++;
      } else if (event.hasStepCompleted()) {
        execution.addResult(event.getStepCompleted());
      }
    }
    execution.isLoaded = true;
    execution.runUntilBlocked();
  }

  private final class Execution {
    private final Map<Integer, StepResult> results = new HashMap<>();
    private final ExecutionId id;
    private final TaskProgram program;
    private BitSet discardedIndexes = new BitSet();
    private int scheduledCount;
    private boolean isLoaded;
    private boolean hasSentUpdate;
    private boolean isFinished;

    Execution(ExecutionId id) {
      this.id = id;
      program = new TaskProgram(id.getTaskId(), id.getInstance());
    }

    void addResult(StepCompleted completion) {
      results.putIfAbsent(completion.getStepIndex(), completion.getResult());
    }

    /** Sends each step in its own update, so that a fault can separate the steps of a stage. */
    void runUntilBlocked() {
      if (!isLoaded || isFinished) {
        return;
      }
      TaskProgram.Evaluation evaluation = program.evaluate(results, discardedIndexes);
      List<StepDefinition> steps = evaluation.steps();
      if (shard.scheduler.drawBoolean(shard.suspensionProbability)) {
        // The execution continues, so that the server must refuse the updates that follow.
        sendStateChange(
            steps.getLast().getCompensation()
                ? TASK_STATE_COMPENSATION_FAILED
                : TASK_STATE_SUSPENDED);
      }
      int discardedCount = discardedIndexes.cardinality();
      while (scheduledCount - discardedCount < steps.size()) {
        int position = scheduledCount - discardedCount;
        TaskUpdate.Builder update = TaskUpdate.newBuilder().addSteps(steps.get(position));
        sendUpdate(
            position + 1 == steps.size()
                ? update.setBlockedAtCompletedCount(results.size())
                : update);
      }
      if (evaluation.finalState() != null) {
        isFinished = true;
        sendStateChange(evaluation.finalState());
      } else if (!hasSentUpdate) {
        sendUpdate(TaskUpdate.newBuilder().setBlockedAtCompletedCount(results.size()));
      }
      boolean isEvicted = shard.scheduler.drawBoolean(0.03);
      // The protocol requires a worker to keep the notifications that it receives during a load.
      if (isEvicted && !outstandingLoads.contains(id)) {
        executions.remove(id);
      }
    }

    private void sendStateChange(TaskState state) {
      sendUpdate(TaskUpdate.newBuilder().setStateChange(StateChanged.newBuilder().setState(state)));
    }

    private void sendUpdate(TaskUpdate.Builder builder) {
      TaskUpdate update = builder.setExecution(id).setFirstStepIndex(scheduledCount).build();
      scheduledCount += update.getStepsCount();
      hasSentUpdate = true;
      toServer.send(
          () ->
              host.core.handleWorkerMessage(
                  ModelSession.this, WorkerMessage.newBuilder().setUpdate(update).build()));
    }
  }

  /** One direction of the connection, which delivers a prefix of its messages in order. */
  private final class Channel {
    private final SimulatedServer source;
    private final SimulatedServer destination;
    private final SimulatedThread receiver;
    private long lastDeliveryMillis;
    private boolean isBroken;

    Channel(SimulatedServer source, SimulatedServer destination, SimulatedThread receiver) {
      this.source = source;
      this.destination = destination;
      this.receiver = receiver;
    }

    void send(Runnable delivery) {
      Scheduler scheduler = shard.scheduler;
      if (!isBroken && !shard.cluster.raft.network.isConnected(source, destination)) {
        isBroken = true;
        expireLease();
      }
      if (!isBroken) {
        lastDeliveryMillis =
            Math.max(lastDeliveryMillis, scheduler.getNowMillis() + scheduler.drawInt(0, 30));
        receiver.schedule(lastDeliveryMillis - scheduler.getNowMillis(), delivery);
      }
    }
  }
}
