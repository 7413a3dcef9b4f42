package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATING;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Command;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.Query;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSummary;
import dev.baton.protocol.TaskTypeCount;
import dev.baton.protocol.TerminateTask;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class ShardSummaryTest extends ShardFixture {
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
    var listing =
        ListTasks.newBuilder()
            .setLimit(10)
            .setFilter(TaskFilter.newBuilder().setWithoutWorker(true));
    assertThat(executeQuery(Query.newBuilder().setListTasks(listing)).getTasks().getTasksList())
        .extracting(TaskSummary::getTaskId)
        .containsExactlyInAnyOrder("first", "second");
    runFor(Duration.ofMinutes(10));
    assertThat(countTasksWithoutWorkerByVersion()).isEqualTo(Map.of(1, 3L));

    shard.setWorkers(List.of(worker, new RecordingWorker("previous", "a", 1)));
    runFor(Duration.ofMinutes(1));
    assertThat(countTasksWithoutWorkerByVersion()).isEmpty();
  }

  @Test
  void countsConflictedEffectsUntilTheyAreAcknowledged() {
    RecordingGateway.Call call = startEffect(PLAIN);
    executeCommand(buildResolution(Outcome.OUTCOME_NOT_APPLIED));
    call.completeWith(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
    runFor(Duration.ofSeconds(10));
    assertThat(querySummary().getConflictedCountsByProviderMap()).isEqualTo(Map.of(PLAIN, 1L));

    takeOver();
    assertThat(querySummary().getConflictedCountsByProviderMap()).isEqualTo(Map.of(PLAIN, 1L));

    Command.Builder acknowledgement = buildResolution(Outcome.OUTCOME_UNSPECIFIED);
    acknowledgement.getResolveEffectBuilder().setAcknowledgeConflict(true);
    executeCommand(acknowledgement);
    assertThat(querySummary().getConflictedCountsByProviderMap()).isEmpty();
  }

  private ShardSummary querySummary() {
    return executeQuery(Query.newBuilder().setGetSummary(true)).getSummary();
  }

  private Map<Integer, Long> countTasksWithoutWorkerByVersion() {
    return querySummary().getTasksWithoutWorkerList().stream()
        .collect(
            Collectors.toMap(
                count -> count.getType().getVersion(), TaskTypeCount::getTaskCount, Long::sum));
  }

  private void assertCounts(long suspendedCount, long compensationFailedCount) {
    assertThat(querySummary().getSuspendedTaskCount()).isEqualTo(suspendedCount);
    assertThat(querySummary().getCompensationFailedTaskCount()).isEqualTo(compensationFailedCount);
  }
}
