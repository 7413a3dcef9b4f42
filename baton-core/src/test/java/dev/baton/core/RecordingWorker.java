package dev.baton.core;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker session that records its notifications. */
final class RecordingWorker implements WorkerSession {
  static final String TASK_TYPE = Plan.TASK_TYPE;

  final List<TaskNotification> notifications = new ArrayList<>();
  final List<TaskHistory> histories = new ArrayList<>();
  long queueingDelayMillis;
  long pingDelayMillis;
  boolean draining;
  boolean failsToSend;
  long availableLoadBytes = Long.MAX_VALUE;
  private final Map<String, ExecutionId> executions = new HashMap<>();
  private final Hello hello;

  RecordingWorker(String name, String region, int version) {
    this(
        Hello.newBuilder()
            .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
            .setWorkerName(name)
            .setRegion(region)
            .setReplaysSamples(true)
            .addTaskTypes(TaskType.newBuilder().setName(TASK_TYPE).setVersion(version))
            .build());
  }

  RecordingWorker(Hello hello) {
    this.hello = hello;
  }

  ExecutionId getExecution(String taskId) {
    return executions.get(taskId);
  }

  @Override
  public Hello getHello() {
    return hello;
  }

  @Override
  public boolean isDraining() {
    return draining;
  }

  @Override
  public long getQueueingDelayMillis() {
    return queueingDelayMillis;
  }

  @Override
  public long getPingDelayMillis() {
    return pingDelayMillis;
  }

  @Override
  public Runnable tryReserveLoad(long historyBytes) {
    if (historyBytes > availableLoadBytes) {
      return null;
    }
    availableLoadBytes -= historyBytes;
    return () -> availableLoadBytes += historyBytes;
  }

  @Override
  public void sendMessage(ServerMessage message) {
    checkState(!failsToSend, "The session cannot send");
    if (message.hasHistory()) {
      histories.add(message.getHistory());
    } else if (message.hasNotification()) {
      TaskNotification notification = message.getNotification();
      notifications.add(notification);
      executions.put(notification.getExecution().getTaskId(), notification.getExecution());
    }
  }
}
