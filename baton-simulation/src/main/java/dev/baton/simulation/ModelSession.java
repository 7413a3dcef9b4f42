package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.DiscardedSteps;
import dev.baton.protocol.EffectProgressed;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Hello;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LocalPermit;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.Messages;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import dev.baton.simulation.raft.Scheduler;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's connection to a server, and the worker's side of the protocol. After its lease has
 * expired it goes on running its executions, as a stale worker would.
 */
final class ModelSession implements WorkerSession {
  private static final int MAX_LOCAL_ATTEMPTS = 3;

  private final Map<ExecutionId, Execution> executions = new HashMap<>();
  private final Multiset<ExecutionId> outstandingLoads = HashMultiset.create();
  private final SetMultimap<ExecutionId, Integer> loopStepIndexes = HashMultimap.create();
  private final Cluster cluster;
  private final ModelWorker worker;
  private final ServerProcess server;
  private final Hello hello;
  private final Channel toWorker;
  private final Channel toServer;
  private boolean isLeaseExpiring;

  ModelSession(Cluster cluster, ModelWorker worker, ServerProcess server) {
    this.cluster = cluster;
    this.worker = worker;
    this.server = server;
    hello =
        Hello.newBuilder()
            .setFormatVersion(worker.protocolVersion)
            .setWorkerName("worker-" + worker.region)
            .setRegion(String.valueOf(worker.region))
            .setReplaysSamples(cluster.isUpgraded() && cluster.scheduler.drawBoolean(0.8))
            .addTaskTypes(ModelWorker.TASK_TYPE)
            .build();
    toWorker = new Channel(server.region, worker.region, worker.thread);
    toServer = new Channel(worker.region, server.region, server.thread);
  }

  @Override
  public Hello getHello() {
    return hello;
  }

  @Override
  public @Nullable Runnable tryReserveLoad(long historyBytes) {
    return cluster.scheduler.drawBoolean(0.2) ? null : () -> {};
  }

  @Override
  public void sendMessage(ServerMessage message) {
    if (message.hasNotification()) {
      Invariant.SAMPLE_ISOLATION.check(
          hello.getReplaysSamples() || !Messages.isSample(message.getNotification().getExecution()),
          "a worker without replays_samples received %s",
          message);
      checkEpochIsOrdered(message.getNotification().getExecution());
      toWorker.send(() -> handleNotification(message.getNotification()));
    } else if (message.hasHistory()) {
      toWorker.send(() -> handleHistory(message.getHistory()));
    }
  }

  boolean isClosed() {
    return isLeaseExpiring || server.thread.isStopped();
  }

  void expireLease() {
    isLeaseExpiring = true;
    server.thread.schedule(cluster.scheduler.drawInt(1, 1_500), () -> server.removeSession(this));
  }

  private void checkEpochIsOrdered(ExecutionId id) {
    long committedEpoch = cluster.committedLog.getState().getRecord().getLastEpoch();
    Invariant.ORDERED_EXECUTIONS.check(
        id.getEpoch() <= committedEpoch || (worker.protocolVersion > 3 && id.getTerm() != 0),
        "a worker of protocol_version=%d received %s after last_epoch=%d",
        worker.protocolVersion,
        id,
        committedEpoch);
  }

  private void handleNotification(TaskNotification notification) {
    ExecutionId id = notification.getExecution();
    if (!Messages.isSample(id) && !worker.tryFollowExecution(id)) {
      return;
    }
    if (LoopProgram.runsTask(id.getTaskId())) {
      requestHistory(id);
      return;
    }
    Execution execution = executions.get(id);
    if (execution == null) {
      execution = new Execution(id);
      executions.put(id, execution);
      if (!Messages.isSample(id)) {
        execution.known = new KnownHistory(notification);
        KnownHistory former = worker.knownHistoriesByTaskId.put(id.getTaskId(), execution.known);
        execution.adopted = former == null ? null : former.tryAdopt(notification);
      }
      execution.isLoaded = notification.hasStarted();
      if (!execution.isLoaded) {
        requestHistory(id);
      }
    } else if (notification.hasConfirmedStepIndex()
        && !execution.results.containsKey(notification.getConfirmedStepIndex())) {
      requestHistory(id);
    }
    if (execution.known != null) {
      execution.known.recordNotification(notification);
    }
    if (notification.hasCompleted() || notification.hasSpeculative()) {
      execution.addResult(
          notification.hasCompleted()
              ? notification.getCompleted()
              : notification.getSpeculative());
    }
    if (notification.hasLocalPermit()) {
      execution.handlePermit(notification.getLocalPermit());
    }
    execution.runUntilBlocked();
  }

  private void requestHistory(ExecutionId id) {
    outstandingLoads.add(id);
    sendLoad(WorkerMessage.newBuilder().setLoad(id).build());
  }

  private void sendLoad(WorkerMessage request) {
    toServer.send(() -> server.shard.handleWorkerMessage(this, request));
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
    if (LoopProgram.runsTask(history.getExecution().getTaskId())) {
      runLoopProgram(history);
      return;
    }
    Execution execution = executions.computeIfAbsent(history.getExecution(), Execution::new);
    if (Messages.isSample(history.getExecution())) {
      // A sample runs like any execution, so the server must ignore the updates that it sends.
      cluster.sampleCount++;
    }
    List<HistoryEvent> events = Messages.parseEvents(history);
    if (execution.known != null) {
      execution.known.recordLoad(history.getHistoryId(), events);
    }
    if (!execution.isLoaded && execution.adopted != null) {
      execution.adopted.checkAdoption(events);
      cluster.adoptionCount++;
    }
    if (!execution.isLoaded) {
      execution.discardedIndexes = DiscardedSteps.findStepIndexes(events);
      execution.decisions = CompensationDecisions.readDecisions(events);
    }
    for (HistoryEvent event : events) {
      if (event.hasStepScheduled() && !execution.isLoaded) {
        if (event.getStepScheduled().getDefinition().getLocal()) {
          execution.unknownAttempts.put(execution.scheduledCount, 1);
        }
        execution.scheduledCount++;
      } else if (event.hasEffectProgressed() && !execution.isLoaded) {
        EffectProgressed progress = event.getEffectProgressed();
        execution.unknownAttempts.replace(progress.getStepIndex(), progress.getAttempt());
      } else if (event.hasWaitWithdrawn()) {
        execution.withdrawnIndexes.set(event.getWaitWithdrawn().getStepIndex());
      } else if (event.hasStepCompleted()) {
        execution.addResult(event.getStepCompleted());
      }
    }
    execution.isLoaded = true;
    execution.runUntilBlocked();
  }

  private void runLoopProgram(TaskHistory history) {
    ExecutionId id = history.getExecution();
    TaskUpdate.Builder update =
        LoopProgram.computeUpdate(id.getTaskId(), Messages.parseEvents(history));
    if (update != null && loopStepIndexes.put(id, update.getFirstStepIndex())) {
      WorkerMessage message = WorkerMessage.newBuilder().setUpdate(update.setExecution(id)).build();
      toServer.send(() -> server.shard.handleWorkerMessage(this, message));
    }
  }

  private final class Execution {
    private final Map<Integer, StepResult> results = new HashMap<>();

    /**
     * By the step index of a local effect: its latest attempt, and the one that awaits a permit.
     */
    private final NavigableMap<Integer, Integer> unknownAttempts = new TreeMap<>();

    private final Map<Integer, Integer> requestedAttempts = new HashMap<>();
    private final ExecutionId id;
    private final TaskProgram program;
    private @Nullable KnownHistory known;
    private @Nullable KnownHistory adopted;
    private final BitSet withdrawnIndexes = new BitSet();
    private BitSet discardedIndexes = new BitSet();
    private CompensationDecisions decisions = CompensationDecisions.NONE;
    private int scheduledCount;
    private boolean isLoaded;
    private boolean hasSentUpdate;
    private boolean isFinished;

    Execution(ExecutionId id) {
      this.id = id;
      program = new TaskProgram(id.getTaskId());
    }

    void addResult(StepCompleted completion) {
      results.putIfAbsent(completion.getStepIndex(), completion.getResult());
    }

    /** An attempt takes time, so a fault can lose its result. */
    void handlePermit(LocalPermit permit) {
      int stepIndex = permit.getStepIndex();
      Integer attempt = requestedAttempts.get(stepIndex);
      if (attempt == null || isFinished) {
        return;
      }
      if (!permit.getGranted()) {
        requestedAttempts.remove(stepIndex);
        return;
      }
      boolean hasReturned = cluster.localEffects.runAttempt(id.getTaskId(), stepIndex, attempt);
      toWorker.receiver.schedule(
          cluster.scheduler.drawInt(0, 300),
          () -> {
            requestedAttempts.remove(stepIndex);
            if (hasReturned) {
              reportSuccess(stepIndex);
            } else {
              unknownAttempts.put(stepIndex, attempt);
            }
            runUntilBlocked();
          });
    }

    /** Sometimes queries the status. A step that has no attempt left waits for an operator. */
    private void followUnknownAttempt(int stepIndex, int attempt) {
      if (cluster.scheduler.drawBoolean(0.5)
          && cluster.localEffects.getOutcome(id.getTaskId(), stepIndex) == OUTCOME_SUCCEEDED) {
        reportSuccess(stepIndex);
        return;
      }
      var report = LocalReport.newBuilder().setStepIndex(stepIndex).setUnresolvedReason("unknown");
      if (attempt < MAX_LOCAL_ATTEMPTS) {
        requestedAttempts.put(stepIndex, attempt + 1);
        report.setRequestedAttempt(attempt + 1);
      }
      sendUpdate(TaskUpdate.newBuilder().setLocalReport(report));
    }

    private void reportSuccess(int stepIndex) {
      StepResult result =
          StepResult.newBuilder()
              .setOutcome(OUTCOME_SUCCEEDED)
              .setValue(ByteString.copyFromUtf8("true"))
              .build();
      if (!isFinished && results.putIfAbsent(stepIndex, result) == null) {
        sendUpdate(
            TaskUpdate.newBuilder()
                .setLocalReport(
                    LocalReport.newBuilder().setStepIndex(stepIndex).setResult(result)));
      }
    }

    /** Sends each step in its own update, so that a fault can separate the steps of a stage. */
    void runUntilBlocked() {
      if (!isLoaded || isFinished) {
        return;
      }
      if (cluster.scheduler.drawBoolean(0.02)) {
        isFinished = true;
        sendUpdate(
            TaskUpdate.newBuilder()
                .setStateChange(
                    StateChanged.newBuilder()
                        .setState(TASK_STATE_SUSPENDED)
                        .setResumable(cluster.scheduler.drawBoolean(0.7))));
        return;
      }
      while (!unknownAttempts.isEmpty()) {
        Map.Entry<Integer, Integer> unknown = unknownAttempts.pollFirstEntry();
        if (!results.containsKey(unknown.getKey())) {
          followUnknownAttempt(unknown.getKey(), unknown.getValue());
        }
      }
      TaskProgram.Evaluation evaluation = program.evaluate(results, discardedIndexes, decisions);
      List<StepDefinition> steps = evaluation.steps();
      for (int position = scheduledCount - discardedIndexes.cardinality();
          position < steps.size();
          position++) {
        TaskUpdate.Builder update = TaskUpdate.newBuilder().addSteps(steps.get(position));
        if (!TaskProgram.isOldTask(id.getTaskId())) {
          update.putLabels(TaskProgram.STEP_LABEL, steps.get(position).getName());
        }
        if (position > 0
            && program.hasLostWait()
            && steps.get(position).getKind() == STEP_KIND_SIGNAL) {
          withdrawLostWait(update);
        }
        if (steps.get(position).getLocal()) {
          requestedAttempts.put(scheduledCount, 1);
        }
        sendUpdate(
            position + 1 == steps.size() && requestedAttempts.isEmpty()
                ? update.setBlockedAtCompletedCount(results.size())
                : update);
      }
      if (evaluation.finalState() != null) {
        isFinished = true;
        sendUpdate(
            TaskUpdate.newBuilder()
                .setStateChange(
                    StateChanged.newBuilder()
                        .setState(evaluation.finalState())
                        .setHasNoCompensations(ChildSteps.hasNoCompensations(id.getTaskId()))));
      } else if (!hasSentUpdate && requestedAttempts.isEmpty()) {
        sendUpdate(TaskUpdate.newBuilder().setBlockedAtCompletedCount(results.size()));
      }
      boolean isEvicted = cluster.scheduler.drawBoolean(0.03);
      // The protocol requires a worker to keep the notifications that it receives during a load.
      if (isEvicted && !outstandingLoads.contains(id) && requestedAttempts.isEmpty()) {
        executions.remove(id);
      }
    }

    private void withdrawLostWait(TaskUpdate.Builder update) {
      int stepIndex = discardedIndexes.nextClearBit(0);
      StepResult result = results.get(stepIndex);
      if (withdrawnIndexes.get(stepIndex)
          || (result != null && result.getOutcome() != OUTCOME_SUCCEEDED)) {
        return;
      }
      var withdrawal =
          update
              .addWithdrawnWaitsBuilder()
              .setStepIndex(stepIndex)
              .setSignalName(TaskProgram.SIGNAL_NAME);
      if (result != null) {
        withdrawal.setResult(result);
      }
    }

    private void sendUpdate(TaskUpdate.Builder builder) {
      TaskUpdate update = builder.setExecution(id).setFirstStepIndex(scheduledCount).build();
      scheduledCount += update.getStepsCount();
      hasSentUpdate = true;
      if (known != null) {
        known.recordUpdate(update);
      }
      toServer.send(
          () ->
              server.shard.handleWorkerMessage(
                  ModelSession.this, WorkerMessage.newBuilder().setUpdate(update).build()));
    }
  }

  /** One direction of the connection, which delivers a prefix of its messages in order. */
  private final class Channel {
    private final int source;
    private final int destination;
    private final SimulatedThread receiver;
    private long lastDeliveryMillis;
    private boolean isBroken;

    Channel(int source, int destination, SimulatedThread receiver) {
      this.source = source;
      this.destination = destination;
      this.receiver = receiver;
    }

    void send(Runnable delivery) {
      Scheduler scheduler = cluster.scheduler;
      if (!isBroken && cluster.network.isCut(source, destination)) {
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
