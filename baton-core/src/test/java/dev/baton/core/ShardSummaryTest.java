package dev.baton.core;

<<<<<<< HEAD
import static dev.baton.core.RecordingGateway.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskState;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ShardSummaryTest extends ShardFixture {
  @Test
  void countsTasksThatWaitForAnOperator() {
    startTask("running");
    startTask("suspended");
    changeState("suspended", 0, TaskState.TASK_STATE_SUSPENDED);
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TaskState.TASK_STATE_COMPENSATING);
    changeState(TASK_ID, 0, TaskState.TASK_STATE_COMPENSATION_FAILED);

    assertThat(querySummary().getSuspendedTaskCount()).isEqualTo(1);
    assertThat(querySummary().getCompensationFailedTaskCount()).isEqualTo(1);
  }

  @Test
  void countsConflictedEffects() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(Outcome.OUTCOME_NOT_APPLIED));
    call.completeWith(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofSeconds(10));

    assertThat(querySummary().getConflictedCountsByProviderMap()).isEqualTo(Map.of(PLAIN, 1L));
  }

  private ShardSummary querySummary() {
    return executeQuery(Query.newBuilder().setGetSummary(true)).getSummary();
||||||| 866e7f8
=======
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.TaskTypeCount;
import dev.baton.protocol.TerminateTask;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ShardSummaryTest extends ShardFixture {
  @Test
  void countsTheTasksThatWaitForAnOperator() {
    List.of("running", "retried", "terminated", "uncompensated").forEach(this::startTask);
    changeState("retried", 0, TASK_STATE_SUSPENDED);
    changeState("terminated", 0, TASK_STATE_SUSPENDED);
    changeState("uncompensated", 0, TASK_STATE_COMPENSATING);
    changeState("uncompensated", 0, TASK_STATE_COMPENSATION_FAILED);
    assertCounts(2, 1);

    takeOver();
    assertCounts(2, 1);

    executeCommand(Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId("retried")));
    assertCounts(1, 1);
    for (String taskId : List.of("terminated", "uncompensated")) {
      executeCommand(
          Command.newBuilder().setTerminateTask(TerminateTask.newBuilder().setTaskId(taskId)));
    }
    assertCounts(0, 0);
  }

  @Test
  void countsTheRunnableTasksWhoseVersionHasNoWorker() {
    List.of("first", "second", "sleeping", "suspended").forEach(this::startTask);
    scheduleStep("sleeping", 0, buildSleep(Duration.ofMinutes(10)));
    changeState("suspended", 0, TASK_STATE_SUSPENDED);
    assertThat(countTasksWithoutWorkerByVersion()).isEmpty();

    replaceWorker(2);
    runFor(Duration.ofMinutes(1));
    startTask("current");
    assertThat(countTasksWithoutWorkerByVersion()).isEqualTo(Map.of(1, 2L));
    runFor(Duration.ofMinutes(10));
    assertThat(countTasksWithoutWorkerByVersion()).isEqualTo(Map.of(1, 3L));

    shard.setWorkers(List.of(worker, new RecordingWorker("previous", "a", 1)));
    runFor(Duration.ofMinutes(1));
    assertThat(countTasksWithoutWorkerByVersion()).isEmpty();
  }

  private Map<Integer, Long> countTasksWithoutWorkerByVersion() {
    return shard.buildSummary().getTasksWithoutWorkerList().stream()
        .collect(
            Collectors.toMap(
                count -> count.getType().getVersion(), TaskTypeCount::getTaskCount, Long::sum));
  }

  private void assertCounts(long suspendedCount, long compensationFailedCount) {
    assertThat(shard.buildSummary().getSuspendedTaskCount()).isEqualTo(suspendedCount);
    assertThat(shard.buildSummary().getCompensationFailedTaskCount())
        .isEqualTo(compensationFailedCount);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
