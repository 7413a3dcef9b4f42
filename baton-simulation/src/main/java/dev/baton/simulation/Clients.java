package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;

import com.google.protobuf.ByteString;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Query;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TerminateTask;
import dev.baton.simulation.raft.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Starts, signals, cancels and reads tasks through random servers, and checks the replies. */
final class Clients {
  static final String CUSTOMER_LABEL = "customer";

  private static final int RETRY_INTERVAL_MILLIS = 200;

  private final List<String> taskIds = new ArrayList<>();
  private final Map<String, TaskSnapshot> latestSnapshots = new HashMap<>();
  private final Set<Command> unacknowledgedCommands = new HashSet<>();
  private final Cluster cluster;
  private final Scheduler scheduler;

  Clients(Cluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
  }

  static Query buildStatusQuery(String taskId) {
    return Query.newBuilder().setGetTask(GetTask.newBuilder().setTaskId(taskId)).build();
  }

  static boolean isTermination(HistoryEvent event) {
    return event.getStateChanged().getState() == TASK_STATE_FAILED
        && event.getStateChanged().hasAttribution();
  }

  List<String> getTaskIds() {
    return taskIds;
  }

  boolean isIdle() {
    return unacknowledgedCommands.isEmpty();
  }

  void startTask() {
    String taskId =
        (cluster.isUpgraded() ? "task-" : TaskProgram.OLD_TASK_PREFIX)
            + HexFormat.of().toHexDigits(scheduler.drawLong());
    String payload = TaskProgram.buildPayload(taskId);
    taskIds.add(taskId);
    submitUntilAcknowledged(
        0,
        Command.newBuilder()
            .setStartTask(
                StartTask.newBuilder()
                    .setTaskId(taskId)
                    .setSpecification(
                        TaskSpecification.newBuilder()
                            .setType(ModelWorker.TASK_TYPE.getName())
                            .setInput(ByteString.copyFromUtf8(payload))
                            .putLabels(CUSTOMER_LABEL, payload))),
        taskId,
        HistoryEvent::hasStarted);
    followTask(taskId);
  }

  /** Treats the children that have started since the last call like its own tasks. */
  void followNewChildren() {
    for (String childId : cluster.committedLog.children.listChildIds()) {
      if (!taskIds.contains(childId)) {
        taskIds.add(childId);
        followTask(childId);
      }
    }
  }

  private void followTask(String taskId) {
    String payload = TaskProgram.buildPayload(taskId);
    submitUntilAcknowledged(
        scheduler.drawInt(0, 5_000),
        Command.newBuilder()
            .setSignalTask(
                SignalTask.newBuilder()
                    .setTaskId(taskId)
                    .setName(TaskProgram.SIGNAL_NAME)
                    .setValue(ByteString.copyFromUtf8(payload))),
        taskId,
        event -> event.getSignalReceived().getName().equals(TaskProgram.SIGNAL_NAME));
    if (scheduler.drawBoolean(0.05)) {
      submitUntilAcknowledged(
          scheduler.drawInt(0, 10_000),
          Command.newBuilder().setTerminateTask(TerminateTask.newBuilder().setTaskId(taskId)),
          taskId,
          Clients::isTermination);
    }
    if (scheduler.drawBoolean(0.2)) {
      submitUntilAcknowledged(
          scheduler.drawInt(0, 5_000),
          Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(taskId)),
          taskId,
          HistoryEvent::hasCancelRequested);
    }
  }

  /**
   * ReadIndex is modelled: a replica answers only if it has applied all that was committed before.
   */
  void readStatus() {
    String taskId = scheduler.drawElement(taskIds);
    TaskSnapshot earlier = latestSnapshots.getOrDefault(taskId, TaskSnapshot.getDefaultInstance());
    long readIndex = cluster.committedLog.getStore().getAppliedIndex();
    ServerProcess server = cluster.drawServer();
    server.thread.schedule(
        scheduler.drawInt(0, 200),
        () -> {
          if (server.getAppliedIndex() >= readIndex) {
            server.shard.submitQuery(
                buildStatusQuery(taskId), result -> checkStatus(taskId, earlier, result.getTask()));
          }
        });
  }

  private void checkStatus(String taskId, TaskSnapshot earlier, TaskSnapshot later) {
    Invariant.MONOTONIC_READS.check(
        (!later.hasSummary() && cluster.committedLog.isDeleted(taskId))
            || (later.getSummary().getOwnerEpoch() >= earlier.getSummary().getOwnerEpoch()
                && Collections.indexOfSubList(later.getEventsList(), earlier.getEventsList()) == 0),
        "%s was read after %s",
        later,
        earlier);
    latestSnapshots.put(taskId, later);
  }

  private void submitUntilAcknowledged(
      int delayMillis,
      Command.Builder builder,
      String taskId,
      Predicate<HistoryEvent> isExpectedEvent) {
    Command command = builder.build();
    unacknowledgedCommands.add(command);
    scheduler.scheduleTask(delayMillis, () -> submitCommand(command, taskId, isExpectedEvent));
  }

  private void submitCommand(
      Command command, String taskId, Predicate<HistoryEvent> isExpectedEvent) {
    if (!unacknowledgedCommands.contains(command)) {
      return;
    }
    scheduler.scheduleTask(
        RETRY_INTERVAL_MILLIS, () -> submitCommand(command, taskId, isExpectedEvent));
    ServerProcess server = cluster.drawServer();
    long isolationEndMillis = cluster.network.getIsolationEndMillis(server.region);
    Consumer<CommandResult> callback =
        result -> {
          if (result.getCode() == RESULT_CODE_INVALID_TASK_STATE
              || (result.getCode() == RESULT_CODE_TASK_NOT_FOUND
                  && cluster.committedLog.isDeleted(taskId))) {
            unacknowledgedCommands.remove(command);
          } else if (result.getCode() == RESULT_CODE_OK
              || result.getCode() == RESULT_CODE_DUPLICATE) {
            unacknowledgedCommands.remove(command);
            Invariant.MINORITY_REFUSAL.check(
                scheduler.getNowMillis() >= isolationEndMillis,
                "region=%d acknowledged %s",
                server.region,
                command);
            long eventCount =
                cluster.committedLog.readTask(taskId).getEventsList().stream()
                    .filter(isExpectedEvent)
                    .count();
            Invariant.DURABLE_ACKNOWLEDGEMENT.check(
                eventCount == 1, "%s has event_count=%d, expected 1", command, eventCount);
          }
        };
    server.thread.execute(() -> server.shard.submitCommand(command, callback));
  }
}
