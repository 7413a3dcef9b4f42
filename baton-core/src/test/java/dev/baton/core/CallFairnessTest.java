package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.core.RecordingGateway.QUERYABLE;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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
      StepDefinition.Builder step = buildEffect(provider).setName("step-" + index);
      step.getRequestBuilder().setPath("/" + taskId);
      update.addSteps(step);
    }
    submitUpdate(update.build());
    settle();
  }

  private List<String> getCallingTaskIds() {
    return gateway.calls.stream()
        .map(call -> call.call().request().getPath().substring(1))
        .toList();
  }
}
