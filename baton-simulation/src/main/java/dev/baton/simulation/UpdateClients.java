package dev.baton.simulation;

import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.UpdateReply;
import dev.baton.protocol.UpdateRules;
import dev.baton.simulation.raft.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends updates to a task of {@link LoopProgram}, and checks every answer. */
final class UpdateClients {
  private static final String TASK_ID = LoopProgram.LOOP_PREFIX + 0;
  private static final ByteString ORDINARY = ByteString.copyFromUtf8("ordinary");

  private final List<SignalTask> updates = new ArrayList<>();
  private final Map<String, UpdateReply> repliesById = new HashMap<>();
  private final Cluster cluster;
  private final RepeatedCommands commands;
  private final StopWaiter waiter;
  private boolean isStartSent;
  private boolean isStarted;
  private boolean isStopping;

  UpdateClients(Cluster cluster, RepeatedCommands commands, StopWaiter waiter) {
    this.cluster = cluster;
    this.commands = commands;
    this.waiter = waiter;
  }

  /** Sends a new update, or repeats an earlier one. */
  void sendUpdate() {
    if (!isStartSent && cluster.isUpgraded()) {
      startTask();
    }
    if (!isStarted) {
      return;
    }
    Scheduler scheduler = cluster.scheduler;
    if (!updates.isEmpty() && scheduler.drawBoolean(0.25)) {
      submitUpdate(scheduler.drawElement(updates));
      return;
    }
    ByteString value =
        scheduler.drawBoolean(0.8)
            ? ORDINARY
            : scheduler.drawElement(List.of(LoopProgram.MALFORMED, LoopProgram.PAUSE));
    SignalTask update =
        SignalTask.newBuilder()
            .setTaskId(TASK_ID)
            .setIsUpdate(true)
            .setName(LoopProgram.UPDATE_NAME)
            .setSignalId("update-" + updates.size())
            .setValue(value)
            .setDigest(value)
            .setReplyWaitMillis(scheduler.drawInt(0, 1_000))
            .build();
    updates.add(update);
    waiter.addWait(
        update.getSignalId(),
        List.of(TaskHash.computeSlot(TASK_ID), UpdateRules.computeAnswerSlot(update)),
        () -> readReply(update) != null);
    submitUpdate(update);
  }

  /** Cancels the task, which may still have updates to answer. */
  void stopTask() {
    isStopping = true;
    if (isStarted) {
      commands.submitUntilSaved(
          Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)), () -> {});
    }
  }

  long countEarlierRuns() {
    return isStarted ? cluster.committedLog.readTask(TASK_ID).getSummary().getEarlierRunCount() : 0;
  }

  /** The answers to the accepted updates are their positions among those of all runs. */
  void checkAnswers() {
    updates.forEach(update -> checkReply(update, requireNonNull(readReply(update))));
    List<Integer> positions =
        repliesById.values().stream()
            .filter(reply -> !reply.getRejected())
            .map(reply -> Integer.parseInt(reply.getValue().toStringUtf8()))
            .sorted()
            .toList();
    Invariant.SINGLE_UPDATE_DELIVERY.check(
        positions.equals(IntStream.rangeClosed(1, positions.size()).boxed().toList()),
        "the answers are %s",
        positions);
  }

  private void startTask() {
    isStartSent = true;
    var specification =
        TaskSpecification.newBuilder()
            .setType(ModelWorker.TASK_TYPE.getName())
            .setInput(ByteString.copyFromUtf8("0"));
    commands.submitUntilSaved(
        Command.newBuilder()
            .setStartTask(
                StartTask.newBuilder().setTaskId(TASK_ID).setSpecification(specification)),
        () -> {
          isStarted = true;
          waiter.addTaskWait(TASK_ID);
          if (isStopping) {
            stopTask();
          }
        });
  }

  private void submitUpdate(SignalTask update) {
    commands.submitUntil(
        Command.newBuilder().setSignalTask(update).build(),
        result -> {
          if (result.hasUpdateReply()) {
            checkReply(update, result.getUpdateReply());
          }
          return result.hasUpdateReply();
        });
  }

  private void checkReply(SignalTask update, UpdateReply reply) {
    UpdateReply committed = readReply(update);
    UpdateReply firstReply = repliesById.computeIfAbsent(update.getSignalId(), _ -> reply);
    Invariant.STABLE_UPDATE_REPLY.check(
        reply.equals(firstReply) && Objects.equals(reply, committed),
        "%s got %s after %s, and the committed state has %s",
        update,
        reply,
        firstReply,
        String.valueOf(committed));
    Invariant.SINGLE_UPDATE_DELIVERY.check(
        !reply.equals(UpdateRules.TASK_ENDED) || hasTaskEnded(),
        "%s was dropped by a running task",
        update);
  }

  /** Returns null while the update is pending, or has not arrived. */
  private @Nullable UpdateReply readReply(SignalTask update) {
    QueryResult result =
        cluster.committedLog.executeQuery(Query.newBuilder().setGetUpdateReply(update).build());
    if (result.getCode() == RESULT_CODE_TASK_NOT_FOUND) {
      return hasTaskEnded() ? UpdateRules.TASK_ENDED : null;
    }
    return result.hasUpdateReply() ? result.getUpdateReply() : null;
  }

  private boolean hasTaskEnded() {
    return cluster.committedLog.readTask(TASK_ID).getSummary().getState() != TASK_STATE_RUNNING;
  }
}
