package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.core.state.OwnershipTable;
import dev.baton.protocol.Command;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged request is saved once, and a retry affects only its own task. */
final class RetryTest extends ShardFixture {
  @Test
  void correctsVersionThatNoWorkerOffers() {
    startSuspendedTask(TASK_ID);
    executeCommand(buildRetry(TASK_ID, 2));

    assertThat(executeCommand(buildRetry(TASK_ID, 1))).isEqualTo(RESULT_CODE_OK);

    assertThat(getSnapshot(TASK_ID).getSummary().getTypeVersion()).isEqualTo(1);
    scheduleStep(TASK_ID, 0, buildEffect(PLAIN));
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void refusesAnotherVersionForATaskThatAWorkerRuns() {
    startSuspendedTask(TASK_ID);
    executeCommand(buildRetry(TASK_ID, 1));

    assertThat(executeCommand(buildRetry(TASK_ID, 1))).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(buildRetry(TASK_ID, 2))).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void appliesRedeliveredRetryOnce() {
    startSuspendedTask(TASK_ID);
    Command.Builder retry = buildRetry(TASK_ID, 0).setRequestId(7);
    executeCommand(retry);
    changeState(TASK_ID, 0, TASK_STATE_COMPENSATION_FAILED);
    takeOver();

    assertThat(executeCommand(retry)).isEqualTo(RESULT_CODE_OK);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
  }

  @Test
  void appliesRedeliveredRetryOnceAfterManySignals() {
    startSuspendedTask(TASK_ID);
    Command.Builder retry = buildRetry(TASK_ID, 0).setRequestId(7);
    executeCommand(retry);
    changeState(TASK_ID, 0, TASK_STATE_COMPENSATION_FAILED);
    for (int index = 100; index < 140; index++) {
      var signal = SignalTask.newBuilder().setTaskId(TASK_ID).setName("signal-" + index);
      assertThat(executeCommand(Command.newBuilder().setSignalTask(signal).setRequestId(index)))
          .isEqualTo(RESULT_CODE_OK);
    }

    assertThat(executeCommand(retry)).isEqualTo(RESULT_CODE_OK);

    assertThat(getState()).isEqualTo(TASK_STATE_COMPENSATION_FAILED);
  }

  /** Entries of format 4 must apply as they did, which drops the effect. */
  @ParameterizedTest
  @CsvSource({
    "5, TASK_STATE_COMPENSATION_FAILED, 1",
    "5, TASK_STATE_SUSPENDED, 1",
    "4, TASK_STATE_COMPENSATION_FAILED, 0"
  })
  void sendsDetachedEffectAfterRetryOfACompensatingTask(
      int entryFormat, TaskState stoppedState, int expectedCallCount) {
    startShardInFormat(entryFormat);
    gateway.hasCapacity = false;
    startTask(TASK_ID);
    submitUpdate(
        buildUpdate(TASK_ID, 0, buildEffect(PLAIN)).toBuilder()
            .clearBlockedAtCompletedCount()
            .addDetachedStepIndexes(0)
            .setStateChange(StateChanged.newBuilder().setState(TaskState.TASK_STATE_COMPENSATING))
            .build());
    settle();
    changeState(TASK_ID, 1, stoppedState);

    assertThat(executeCommand(buildRetry(TASK_ID, 0))).isEqualTo(RESULT_CODE_OK);
    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(1));

    assertThat(gateway.calls).hasSize(expectedCallCount);
  }

  @Test
  void answersRedeliveredStartAsTheFirstOne() {
    Command.Builder start = Command.newBuilder().setStartTask(buildStart(TASK_ID)).setRequestId(7);
    executeCommand(start);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);
    takeOver();

    assertThat(executeCommand(start)).isEqualTo(RESULT_CODE_OK);
    assertThat(executeCommand(start.setRequestId(8))).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsEpochOfOtherTasksDuringRetries(int version) {
    RecordingGateway.Call call = startEffect(PLAIN);
    List<String> taskIds = listTaskIdsOfSameRange(5);
    taskIds.forEach(this::startSuspendedTask);
    shard.setWorkers(List.of(worker, new RecordingWorker("second", "a", 2)));
    executeCommand(buildRetry(taskIds.getFirst(), version));
    long targetEpoch = getSnapshot(taskIds.getFirst()).getSummary().getOwnerEpoch();

    taskIds.forEach(taskId -> executeCommand(buildRetry(taskId, version)));

    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    assertThat(targetEpoch).isGreaterThanOrEqualTo(call.call().ownerEpoch());
    assertThat(taskIds)
        .extracting(taskId -> getSnapshot(taskId).getSummary().getOwnerEpoch())
        .containsOnly(targetEpoch);
  }

  @Test
  void revokesPermitOfATaskThatChangesItsVersion() {
    RecordingGateway.Call call = startEffect(PLAIN);
    changeState(TASK_ID, 1, TASK_STATE_SUSPENDED);

    shard.submitCommand(buildRetry(TASK_ID, 2).build(), result -> {});

    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void grantsTheRightEpochsIfAVersionChangeIsInFlightWithATermsFirstTransfer(boolean isRetryFirst) {
    List<String> taskIds = listTaskIdsOfSameRange(3);
    taskIds.subList(0, 2).forEach(this::startSuspendedTask);
    var second = new RecordingWorker("second", "a", 2);
    shard.setWorkers(List.of(worker, second));
    executeCommand(buildRetry(taskIds.get(0), 2));
    StartTask.Builder start = buildStart(taskIds.get(2));
    start.getSpecificationBuilder().setTypeVersion(1);
    executeCommand(Command.newBuilder().setStartTask(start));
    electLeader();
    shard.setWorkers(List.of(worker, second));
    advanceClock(Duration.ofSeconds(1));

    if (!isRetryFirst) {
      proposeCommands();
    }
    shard.submitCommand(buildRetry(taskIds.get(1), 2).build(), result -> {});
    settle();

    for (String taskId : taskIds) {
      RecordingWorker owner = taskId.equals(taskIds.get(2)) ? worker : second;
      assertThat(owner.getExecution(taskId).getEpoch())
          .isEqualTo(getSnapshot(taskId).getSummary().getOwnerEpoch());
    }
  }

  private static List<String> listTaskIdsOfSameRange(int count) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> "task-" + index)
        .filter(taskId -> computeGroupId(taskId).equals(computeGroupId(TASK_ID)))
        .limit(count)
        .toList();
  }

  private static GroupId computeGroupId(String taskId) {
    return OwnershipTable.computeGroupId(TaskHeader.newBuilder().setTaskId(taskId).build(), 1);
  }

  private void startSuspendedTask(String taskId) {
    startTask(taskId);
    changeState(taskId, 0, TASK_STATE_SUSPENDED);
  }

  private static Command.Builder buildRetry(String taskId, int version) {
    return Command.newBuilder()
        .setRetryTask(RetryTask.newBuilder().setTaskId(taskId).setTypeVersion(version));
  }
}
