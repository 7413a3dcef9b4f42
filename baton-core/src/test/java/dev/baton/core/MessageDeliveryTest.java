package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.Resource;
import dev.baton.core.port.SendPermit;
import dev.baton.core.query.ResetPlanner;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests both ends of the path between shards. The fixture's router never answers. */
class MessageDeliveryTest extends ShardFixture {
  @Test
  void sendsOneBoundedBatchAndTheSameOneAfterATakeover() {
    Command batch = startChildren(300);
    runFor(Duration.ofSeconds(1));
    assertThat(forwardedCommands).hasSize(1);
    assertThat(batch.getDeliverMessages().getCommandsList())
        .hasSize(256)
        .first()
        .extracting(command -> command.getStartTask().getTaskId())
        .isEqualTo("child-0");

    takeOver();

    assertThat(forwardedCommands).hasSize(2);
    assertThat(findLastBatch().getDeliverMessages().getCommandsList())
        .isEqualTo(batch.getDeliverMessages().getCommandsList());
    assertThat(shard.buildSummary().getOutboxMessageCount()).isEqualTo(300);
  }

  @Test
  void startsAChildOnceAndWhileNewTasksAreRefused() {
    Command batch = startChildren(1);
    allowance = Allowance.UNLIMITED.withPressure(Resource.SHARD_THREADS, 10_000);
    assertThat(startTask("trip-2")).isEqualTo(RESULT_CODE_OVERLOADED);

    assertThat(executeCommand(batch.toBuilder())).isEqualTo(RESULT_CODE_OK);
    takeOver();
    assertThat(executeCommand(findLastBatch().toBuilder())).isEqualTo(RESULT_CODE_OK);

    assertThat(getSnapshot("child-0").getEventsList()).hasSize(1);
    assertThat(getSnapshot("child-0").getSummary().getParentTaskId()).isEqualTo(TASK_ID);
  }

  @Test
  void appliesNoBatchDuringThePauseOfABackupAndEndsAnAbandonedPause() {
    Command batch = startChildren(1);
    executeCommand(Command.newBuilder().setSetMessagesPaused(true));
    takeOver();

    assertThat(executeCommand(batch.toBuilder())).isEqualTo(RESULT_CODE_STALE_COMMAND);
    assertThat(shard.buildSummary().getDeliveryCount()).isZero();

    runFor(Duration.ofSeconds(10));
    assertThat(executeCommand(batch.toBuilder())).isEqualTo(RESULT_CODE_OK);
    assertThat(shard.buildSummary().getDeliveryCount()).isEqualTo(1);
  }

  @Test
  void refusesTheLateCopyOfABatch() {
    Command earlierBatch = startChildren(1);
    takeOver();
    Command batch = findLastBatch();
    executeCommand(batch.toBuilder());
    takeOver();

    assertThat(executeCommand(earlierBatch.toBuilder())).isEqualTo(RESULT_CODE_STALE_COMMAND);
    assertThat(executeCommand(batch.toBuilder())).isEqualTo(RESULT_CODE_STALE_COMMAND);
  }

  @Test
  void cancellationRevokesTheUnsentCallOfAChild() {
    executeCommand(startChildren(1).toBuilder());
    cancelTask();
    takeOver();
    scheduleStep("child-0", 0, buildEffect("card"));

    shard.submitCommand(findLastBatch(), result -> {});

    assertThat(gateway.calls.getLast().permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @Test
  void keepsThePayloadsOfAChildThatItsParentCanCompensate() {
    executeCommand(startChildren(1).toBuilder());
    changeState("child-0", 0, TASK_STATE_COMPLETED);
    Command.Builder deletion =
        Command.newBuilder().setDeletePayloads(DeletePayloads.newBuilder().setTaskId("child-0"));

    runFor(HISTORY_RETENTION.multipliedBy(2));
    assertThat(executeCommand(deletion)).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);

    // The report finds that the parent has ended, and the next delivery releases the child.
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    for (int round = 0; round < 2; round++) {
      takeOver();
      executeCommand(findLastBatch().toBuilder());
    }
    assertThat(executeCommand(deletion)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void resetCannotDiscardAChild() {
    startChildren(1);
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);
    var planner =
        new ResetPlanner("leg-0", /* discardsSignals= */ true, Attribution.getDefaultInstance());
    getSnapshot(TASK_ID).getEventsList().forEach(planner::addEvent);

    assertThat(planner.planReset(getSnapshot(TASK_ID).getSummary()))
        .isInstanceOf(ResetPlanner.Refused.class);
  }

  /** Returns the first batch. */
  @CanIgnoreReturnValue
  private Command startChildren(int childCount) {
    startTask(TASK_ID);
    TaskUpdate.Builder update = TaskUpdate.newBuilder().setExecution(worker.getExecution(TASK_ID));
    for (int index = 0; index < childCount; index++) {
      update
          .addStepsBuilder()
          .setName("leg-" + index)
          .setKind(STEP_KIND_CHILD)
          .setTargetTaskId("child-" + index)
          .getChildBuilder()
          .setType(RecordingWorker.TASK_TYPE)
          .setInput(ByteString.copyFromUtf8("null"));
    }
    submitUpdate(update.build());
    settle();
    return findLastBatch();
  }

  private Command findLastBatch() {
    return forwardedCommands.stream().filter(Command::hasDeliverMessages).toList().getLast();
  }
}
