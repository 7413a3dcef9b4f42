package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallFairnessTest extends ShardFixture {
  private static final String BULK_TASK_ID = "bulk";
  private static final int BULK_CALL_COUNT = 500;

  @Test
  void alternatesBetweenTasksThatWaitForCapacity() {
    gateway.hasCapacity = false;
    scheduleCalls(BULK_TASK_ID, PLAIN, BULK_CALL_COUNT);
    scheduleCalls(TASK_ID, PLAIN, 2);

    gateway.hasCapacity = true;
    runFor(Duration.ofSeconds(1));

    assertThat(getCallingTaskIds())
        .hasSize(BULK_CALL_COUNT + 2)
        .startsWith(BULK_TASK_ID, TASK_ID, BULK_TASK_ID, TASK_ID, BULK_TASK_ID);
  }

  /** A limit on open calls frees capacity with each reply, and a rate limit does so later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesProviderLimitEquallyBetweenOldAndYoungTasks(boolean freesCapacityWithReply) {
    int taskCount = 10;
    gateway.reservationBudget = 1;
    for (int index = 0; index < taskCount; index++) {
      advanceClock(Duration.ofSeconds(1));
      scheduleCalls("task-" + index, PLAIN, 1);
    }

    for (int index = 0; index < 5 * taskCount - 1; index++) {
      String taskId = getCallingTaskIds().get(index);
      gateway.calls.get(index).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
      settle();
      gateway.reservationBudget += freesCapacityWithReply ? 1 : 0;
      int stepIndex = Collections.frequency(getCallingTaskIds(), taskId);
      scheduleStep(taskId, stepIndex, buildCall(taskId, PLAIN, stepIndex));
      gateway.reservationBudget += freesCapacityWithReply ? 0 : 1;
      runFor(Duration.ofMillis(100));
    }

    assertThat(getCallingTaskIds().stream().collect(groupingBy(id -> id, counting())).values())
        .hasSize(taskCount)
        .containsOnly(5L);
  }

  @Test
  void sendsWaitingCallsAtTheSameRateWhenTicksAreRare() {
    gateway.hasCapacity = false;
    scheduleCalls(BULK_TASK_ID, PLAIN, BULK_CALL_COUNT);
    gateway.hasCapacity = true;

    // A provider that has refused a call is tried again within 50 ms.
    for (int tick = 0; tick < 7 && gateway.openReservationCount == 0; tick++) {
      advanceClock(Duration.ofMillis(8));
      proposeCommands();
    }
    assertThat(gateway.openReservationCount).isEqualTo(64);

    advanceClock(Duration.ofMillis(200));
    proposeCommands();
    assertThat(gateway.openReservationCount).isEqualTo(BULK_CALL_COUNT);
  }

  @Test
  void sendsOtherCallsWhileOneTaskIsThrottled() {
    gateway.throttledTaskId = BULK_TASK_ID;
    scheduleCalls(BULK_TASK_ID, PLAIN, BULK_CALL_COUNT);
    runFor(Duration.ofSeconds(1));

    scheduleCalls(TASK_ID, PLAIN, 1);
    assertThat(getCallingTaskIds()).containsExactly(TASK_ID);

    gateway.throttledTaskId = "";
    runFor(Duration.ofSeconds(1));
    assertThat(gateway.calls).hasSize(BULK_CALL_COUNT + 1);
  }

  @Test
  void sharesStatusQueryBudgetBetweenTasksAfterTakeover() {
    scheduleCalls(TASK_ID, QUERYABLE, 1);
    advanceClock(Duration.ofMillis(100));
    scheduleCalls(BULK_TASK_ID, QUERYABLE, BULK_CALL_COUNT);
    gateway.statusQueryBudget = 0;
    takeOver();
    runFor(Duration.ofSeconds(1));

    gateway.statusQueryBudget = 2;
    runFor(Duration.ofSeconds(1));
    StepResult stored = StepResult.newBuilder().setOutcome(OUTCOME_SUCCEEDED).build();
    gateway.statusQueries.forEach(query -> query.accept(new StatusQueryResult.Completed(stored)));
    settle();

    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void resendsWhileFirstAttemptsUseAllCapacity() {
    RecordingGateway.Call call = startEffect(DEDUPLICATING);
    gateway.reservationBudget = 0;
    scheduleCalls(BULK_TASK_ID, DEDUPLICATING, BULK_CALL_COUNT);
    call.sendAndCompleteWith(ATTEMPT_STATUS_UNKNOWN);

    for (int index = 0; index < 20; index++) {
      gateway.reservationBudget = 1;
      runFor(Duration.ofMillis(100));
    }

    assertThat(getCallingTaskIds()).filteredOn("captures"::equals).hasSize(2);
  }

  @Test
  void leavesFreedCapacityToShardsThatTickLater() {
    gateway.reservationBudget = 0;
    scheduleCalls(BULK_TASK_ID, PLAIN, BULK_CALL_COUNT);
    int freedCount = 200;

    for (int index = 0; index < freedCount; index++) {
      gateway.reservationBudget = 1;
      advanceClock(Duration.ofMillis(8));
      settle();
    }

    assertThat(gateway.calls).hasSizeBetween(freedCount / 10, freedCount / 2);
  }

  @Test
  void releasesMemoryOfReplyOnlyOnceItIsSaved() {
    startEffect(PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    proposeCommands();
    assertThat(gateway.releasedResponseCount).isZero();

    settle();

    assertThat(gateway.releasedResponseCount).isOne();
  }

  /** Starts a task with parallel effects, whose path is the task's ID. */
  private void scheduleCalls(String taskId, String provider, int callCount) {
    startTask(taskId);
    TaskUpdate.Builder update =
        buildUpdate(taskId, 0, buildEffect(provider)).toBuilder().clearSteps();
    for (int index = 0; index < callCount; index++) {
      update.addSteps(buildCall(taskId, provider, index));
    }
    submitUpdate(update.build());
    settle();
  }

  private static StepDefinition.Builder buildCall(String taskId, String provider, int stepIndex) {
    StepDefinition.Builder step = buildEffect(provider).setName("step-" + stepIndex);
    step.getRequestBuilder().setPath("/" + taskId);
    return step;
  }

  private List<String> getCallingTaskIds() {
    return gateway.calls.stream()
        .map(call -> call.call().request().getPath().substring(1))
        .toList();
  }
}
