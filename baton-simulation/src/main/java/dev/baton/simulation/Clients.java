package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import com.google.protobuf.ByteString;
import dev.baton.core.state.Task;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TerminateTask;
import dev.baton.server.routing.ShardRouter;
import dev.baton.simulation.raft.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Starts, signals, cancels, terminates and reads tasks through random servers, and checks the
 * replies.
 */
final class Clients {
  /** The first repeats a command while it is open, and the second after the router's timeout. */
  private static final List<Integer> RETRY_INTERVALS_MILLIS = List.of(200, 2_000);

  private final List<String> taskIds = new ArrayList<>();
  private final Map<String, TaskSnapshot> latestSnapshots = new HashMap<>();
  private final Set<Command> unacknowledgedCommands = new HashSet<>();
  private final SimulatedShard shard;
  private final Scheduler scheduler;
  private final TaskArchive archive;
  private int readCount;

  Clients(SimulatedShard shard) {
    this.shard = shard;
    this.scheduler = shard.scheduler;
    archive = shard.committedLog.getArchive();
  }

  static Query buildStatusQuery(String taskId) {
    return Query.newBuilder().setGetTask(GetTask.newBuilder().setTaskId(taskId)).build();
  }

  List<String> getTaskIds() {
    return taskIds;
  }

  int getReadCount() {
    return readCount;
  }

  boolean isIdle() {
    return unacknowledgedCommands.isEmpty();
  }

  void startTask() {
    String taskId = "task-" + Long.toHexString(scheduler.drawLong());
    taskIds.add(taskId);
    submitUntilAcknowledged(0, buildStart(taskId), taskId, HistoryEvent::hasStarted);
    submitUntilAcknowledged(
        scheduler.drawInt(0, 5_000), buildSignal(taskId), taskId, HistoryEvent::hasSignalReceived);
    if (scheduler.drawBoolean(0.15)) {
      submitUntilAcknowledged(
          scheduler.drawInt(0, 5_000),
          Command.newBuilder()
              .setTerminateTask(
                  TerminateTask.newBuilder()
                      .setTaskId(taskId)
                      .setAttribution(Operator.TERMINATION)),
          taskId,
          Operator::isTermination);
    }
    if (scheduler.drawBoolean(0.2)) {
      submitUntilAcknowledged(
          scheduler.drawInt(0, 5_000),
          Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(taskId)),
          taskId,
          HistoryEvent::hasCancelRequested);
    }
  }

  /** Repeats an earlier start, whose task may be live, finished, expired or forgotten. */
  void repeatStart() {
    List<String> expiredIds = taskIds.stream().filter(archive::hasExpiredInstance).toList();
    boolean selectsExpiredId = !expiredIds.isEmpty() && scheduler.drawBoolean(0.5);
    shard.submitToLeader(
        buildStart(scheduler.drawElement(selectsExpiredId ? expiredIds : taskIds)));
  }

  /** The first task with an ID receives its signal from {@link #startTask}. */
  void signalTasksWithReusedIds() {
    for (Task task : shard.committedLog.getState().getTasks().getLiveTasks().values()) {
      if (archive.hasExpiredInstance(task.getId())) {
        shard.submitToLeader(buildSignal(task.getId()));
      }
    }
  }

  /** A read must include what any earlier read has returned, and what was committed before it. */
  void readStatus() {
    String taskId = scheduler.drawElement(taskIds);
    TaskSnapshot lastRead = latestSnapshots.getOrDefault(taskId, TaskSnapshot.getDefaultInstance());
    List<TaskSnapshot> instances = archive.listInstances(taskId);
    TaskSnapshot committed =
        instances.isEmpty() ? TaskSnapshot.getDefaultInstance() : instances.getLast();
    Consumer<QueryResult> callback =
        deferCallback(
            result -> {
              if (result.getCode() == RESULT_CODE_NO_QUORUM) {
                return;
              }
              checkStatus(lastRead, result);
              checkStatus(committed, result);
              latestSnapshots.put(taskId, result.getTask());
              readCount++;
            });
    callRouter(router -> router.submitQuery(shard.index, buildStatusQuery(taskId), callback));
  }

  private static Command.Builder buildStart(String taskId) {
    return Command.newBuilder()
        .setStartTask(
            StartTask.newBuilder()
                .setTaskId(taskId)
                .setSpecification(TaskSpecification.newBuilder().setType(ModelWorker.TASK_TYPE)));
  }

  private static Command.Builder buildSignal(String taskId) {
    return Command.newBuilder()
        .setSignalTask(
            SignalTask.newBuilder()
                .setTaskId(taskId)
                .setName(TaskProgram.SIGNAL_NAME)
                .setValue(ByteString.copyFromUtf8(taskId)));
  }

  private void checkStatus(TaskSnapshot earlier, QueryResult result) {
    TaskSnapshot later = result.getTask();
    boolean followsExpiry =
        archive.isExpired(earlier.getSummary())
            && (!result.hasTask()
                || later.getSummary().getInstance() > earlier.getSummary().getInstance());
    Invariant.MONOTONIC_READS.check(
        followsExpiry
            || (later.getSummary().getOwnerEpoch() >= earlier.getSummary().getOwnerEpoch()
                && Collections.indexOfSubList(later.getEventsList(), earlier.getEventsList()) == 0),
        "%s was read after %s",
        later,
        earlier);
  }

  private void callRouter(Consumer<ShardRouter> request) {
    ServerProcess process = shard.cluster.getProcess(shard.drawHost().server);
    process.thread.execute(() -> request.accept(process.router));
  }

  /** The router would log a violation in its callback, and not throw it. */
  private <R> Consumer<R> deferCallback(Consumer<R> callback) {
    return result -> scheduler.scheduleTask(0, () -> callback.accept(result));
  }

  private void submitUntilAcknowledged(
      int delayMillis,
      Command.Builder builder,
      String taskId,
      Predicate<HistoryEvent> isExpectedEvent) {
    var request = new Request(builder.build(), taskId, isExpectedEvent);
    unacknowledgedCommands.add(request.command);
    scheduler.scheduleTask(delayMillis, request::submitCommand);
  }

  /** A command that is repeated through random servers until one acknowledges it. */
  private final class Request {
    private final Command command;
    private final String taskId;
    private final Predicate<HistoryEvent> isExpectedEvent;
    private int unrefusedSubmissionCount;

    Request(Command command, String taskId, Predicate<HistoryEvent> isExpectedEvent) {
      this.command = command;
      this.taskId = taskId;
      this.isExpectedEvent = isExpectedEvent;
    }

    void submitCommand() {
      if (unacknowledgedCommands.contains(command)) {
        scheduler.scheduleTask(scheduler.drawElement(RETRY_INTERVALS_MILLIS), this::submitCommand);
        unrefusedSubmissionCount++;
        callRouter(
            router -> router.submitCommand(shard.index, command, deferCallback(this::checkResult)));
      }
    }

    private void checkResult(CommandResult result) {
      switch (result.getCode()) {
        case RESULT_CODE_OK, RESULT_CODE_DUPLICATE -> {
          unacknowledgedCommands.remove(command);
          Invariant.DURABLE_ACKNOWLEDGEMENT.check(
              countEvents() == 1, "%s has event_count=%d, expected 1", command, countEvents());
        }
        case RESULT_CODE_NO_QUORUM, RESULT_CODE_OVERLOADED -> {
          unrefusedSubmissionCount--;
          boolean hasOtherSender = command.hasStartTask() || archive.hasExpiredInstance(taskId);
          Invariant.DEFINITE_REFUSAL.check(
              unrefusedSubmissionCount > 0 || hasOtherSender || countEvents() == 0,
              "%s was saved, but refused with %s",
              command,
              result.getCode());
        }
        case RESULT_CODE_INVALID_TASK_STATE -> unacknowledgedCommands.remove(command);
        case RESULT_CODE_TASK_NOT_FOUND -> {
          if (archive.hasExpiredInstance(taskId)) {
            unacknowledgedCommands.remove(command);
          }
        }
        default -> {}
      }
    }

    private long countEvents() {
      return archive.listInstances(taskId).stream()
          .mapToLong(task -> task.getEventsList().stream().filter(isExpectedEvent).count())
          .max()
          .orElse(0);
    }
  }
}
