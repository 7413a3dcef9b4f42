package dev.baton.core;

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
  }
}
