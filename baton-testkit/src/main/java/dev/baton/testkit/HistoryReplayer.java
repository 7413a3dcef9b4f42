package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.runtime.TaskRegistry;
import java.time.Instant;
import java.time.InstantSource;

/** Checks, before a deployment, that new code can continue a task that old code has run. */
public final class HistoryReplayer {
  /** The definition is used whatever version the task has. */
  private static final int TYPE_VERSION = 1;

  private final TaskSnapshot snapshot;

  private HistoryReplayer(byte[] exportedHistory) {
    try {
      snapshot = TaskSnapshot.parseFrom(exportedHistory);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "exportedHistory is not the output of baton task export", e);
    }
    checkArgument(
        snapshot.getEventsCount() > 0 && snapshot.getEvents(0).hasStarted(),
        "exportedHistory has no start event");
  }

  /**
   * Replays the output of {@code baton task export} against {@code definition}. It calls no
   * provider and runs no local step.
   *
   * @throws AssertionError with the reason, if the code would suspend the task
   */
  public static <I> void replayHistory(
      byte[] exportedHistory, Class<I> inputType, TaskDefinition<I, ?> definition) {
    var replayer = new HistoryReplayer(exportedHistory);
    String type = replayer.snapshot.getEvents(0).getStarted().getType();
    replayer.runReplay(TaskRegistry.EMPTY.withTaskType(type, TYPE_VERSION, inputType, definition));
  }

  private void runReplay(TaskRegistry registry) {
    var clock =
        InstantSource.fixed(
            Instant.ofEpochMilli(snapshot.getEventsList().getLast().getTimeMillis()));
    // Without an epoch the execution is a sample, which runs no local step.
    var execution =
        ExecutionId.newBuilder().setTaskId(RunIds.parseTaskId(snapshot.getSummary().getTaskId()));
    try (var worker = new InProcessWorker("replayer", registry, clock)) {
      worker.sendMessage(
          ServerMessage.newBuilder()
              .setNotification(TaskNotification.newBuilder().setExecution(execution).setWake(true))
              .build());
      ServerMessage history =
          ServerMessage.newBuilder()
              .setHistory(
                  TaskHistory.newBuilder()
                      .setExecution(execution)
                      .setTypeVersion(TYPE_VERSION)
                      .addAllEvents(
                          Lists.transform(snapshot.getEventsList(), HistoryEvent::toByteString)))
              .build();
      for (WorkerMessage message; (message = worker.pollMessage()) != null; ) {
        if (message.hasLoad()) {
          worker.sendMessage(history);
        }
        StateChanged change = message.getUpdate().getStateChange();
        if (change.getState() == TaskState.TASK_STATE_SUSPENDED) {
          throw new AssertionError(
              (change.getReason() + "\n" + TestTask.readException(change)).strip());
        }
      }
    }
  }
}
