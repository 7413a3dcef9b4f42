package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SIGNAL_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.protocol.Command;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskPage;
import dev.baton.protocol.TaskSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskLifecycleTest extends ShardFixture {
  @Test
  void repeatedStartIsADuplicateAndAnotherInputAConflict() {
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_OK);

    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(Command.newBuilder().setStartTask(buildStart(TASK_ID).clearDigest())))
        .isEqualTo(RESULT_CODE_TASK_ID_CONFLICT);
    assertThat(getSnapshot(TASK_ID).getEventsList()).hasSize(1);
  }

  @Test
  void remembersTheIdForLongerThanTheHistoryAndThenLeavesNothing() {
    startTask(TASK_ID);
    sendSignal("1", "true");
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);

    runFor(HISTORY_RETENTION.plusMinutes(10));
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);

    runFor(ID_RETENTION);
    List<byte[]> keys = new ArrayList<>();
    for (Keyspace keyspace : List.of(Keyspace.INDEX, Keyspace.HISTORY)) {
      store.scan(keyspace, new byte[0], new byte[] {-1}, (key, value) -> keys.add(key));
    }
    assertThat(keys).isEmpty();
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void keepsAFinishedTaskWhileItHasAnUnresolvedEffect() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);

    runFor(ID_RETENTION.multipliedBy(2));

    assertThat(getSnapshot(TASK_ID).getSummary().getState()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void queuedSignalsSurviveATakeoverAndKeepTheirOrder() {
    startTask(TASK_ID);
    sendSignal("z", "1");
    sendSignal("a", "2");

    takeOver();
    scheduleStep(TASK_ID, 0, buildSignalWait("first"));
    scheduleStep(TASK_ID, 1, buildSignalWait("second"));

    assertThat(getResults(TASK_ID))
        .extracting(result -> result.getValue().toStringUtf8())
        .containsExactly("1", "2");
  }

  @Test
  void recognizesARepeatedSignalAfterTheTaskHasFinished() {
    startTask(TASK_ID);
    sendSignal("1", "true");
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);

    assertThat(sendSignal("1", "true")).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(sendSignal("1", "false")).isEqualTo(RESULT_CODE_SIGNAL_CONFLICT);
    assertThat(sendSignal("2", "true")).isEqualTo(RESULT_CODE_INVALID_TASK_STATE);
  }

  @Test
  void signalAfterTheTimeoutIsKeptForTheNextWait() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSignalWait("first").setDurationMillis(1_000));
    runFor(Duration.ofSeconds(1));

    sendSignal("1", "true");
    scheduleStep(TASK_ID, 1, buildSignalWait("second"));

    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED, OUTCOME_SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, 600_000})
  void wallClockJumpDoesNotMoveATimer(long jumpMillis) {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofSeconds(10)));

    wallClockOffsetMillis += jumpMillis;

    runFor(Duration.ofMillis(9_900));
    assertThat(getOutcomes()).isEmpty();
    runFor(Duration.ofMillis(200));
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void cancelledTaskSendsOnlyCompensations() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofHours(1)));

    cancelTask();
    scheduleStep(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN));
    assertThat(getOutcomes()).containsExactly(OUTCOME_NOT_APPLIED, OUTCOME_NOT_APPLIED);
    assertThat(gateway.calls).isEmpty();

    scheduleStep(
        TASK_ID, 2, buildEffect(RecordingGateway.PLAIN).setName("refund").setCompensation(true));
    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.openReservationCount).isZero();
  }

  @Test
  void taskFailsAtItsTimeout() {
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setTimeoutMillis(5_000);
    executeCommand(Command.newBuilder().setStartTask(start));

    takeOver();
    runFor(Duration.ofSeconds(5));

    assertThat(getSnapshot(TASK_ID).getSummary().getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void taskStartedWithoutAWorkerTakesTheFirstWorkersVersion() {
    shard.setWorkers(List.of());
    startTask(TASK_ID);
    assertThat(getSnapshot(TASK_ID).getSummary().hasOwner()).isFalse();

    replaceWorker(3);
    settle();

    assertThat(getSnapshot(TASK_ID).getSummary().getTypeVersion()).isEqualTo(3);
    assertThat(worker.notifications.getLast().getWake()).isTrue();
  }

  @Test
  void invalidRequestSuspendsTheTaskAndRetryMovesItToFixedCode() {
    startTask(TASK_ID);
    StepDefinition.Builder invalidEffect = buildEffect(RecordingGateway.PLAIN);
    invalidEffect.getRequestBuilder().setPath("captures");
    scheduleStep(TASK_ID, 0, invalidEffect);
    TaskSnapshot suspended = getSnapshot(TASK_ID);
    assertThat(suspended.getEventsList().getLast().getStateChanged().getReason())
        .contains("capture", "slash");

    replaceWorker(2);
    executeCommand(
        Command.newBuilder()
            .setRetryTask(RetryTask.newBuilder().setTaskId(TASK_ID).setTypeVersion(2)));
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN));

    assertThat(gateway.calls).hasSize(1);
    assertThat(gateway.calls.getFirst().call().ownerEpoch())
        .isGreaterThan(suspended.getSummary().getOwnerEpoch());
  }

  @Test
  void suspendsATaskAtTheHistoryLimit() {
    startTask(TASK_ID);
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_PAYLOAD_BYTES]);

    for (int stepIndex = 0; stepIndex < Limits.MAX_HISTORY_BYTES / value.size(); stepIndex++) {
      scheduleStep(
          TASK_ID,
          stepIndex,
          StepDefinition.newBuilder()
              .setName("step-" + stepIndex)
              .setKind(STEP_KIND_LOCAL)
              .setLocalValue(value));
    }

    StateChanged change = getSnapshot(TASK_ID).getEventsList().getLast().getStateChanged();
    assertThat(change.getState()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(change.getReason()).contains(Integer.toString(Limits.MAX_HISTORY_BYTES));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100})
  void listingPagesThroughLiveAndFinishedTasksOnce(int limit) {
    List<String> taskIds = IntStream.range(0, 50).mapToObj(index -> "task-" + index).toList();
    taskIds.forEach(this::startTask);
    taskIds.subList(0, 30).forEach(taskId -> changeState(taskId, 0, TASK_STATE_COMPLETED));

    List<String> listedIds = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      TaskPage page =
          executeQuery(
                  Query.newBuilder()
                      .setListTasks(ListTasks.newBuilder().setLimit(limit).setAfter(cursor)))
              .getTasks();
      assertThat(page.getTasksCount()).isLessThanOrEqualTo(limit);
      page.getTasksList().forEach(summary -> listedIds.add(summary.getTaskId()));
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());

    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(taskIds);
  }
}
