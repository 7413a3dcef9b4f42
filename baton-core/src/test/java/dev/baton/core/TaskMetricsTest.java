package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.RetryTask;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TaskMetricsTest extends ShardFixture {
  @Test
  void leaderRecordsEachStartAndOutcomeOnce() {
    startTask(TASK_ID);
    startTask(TASK_ID);
    runFor(Duration.ofSeconds(2));
    changeState(TASK_ID, 0, TASK_STATE_SUSPENDED);
    executeCommand(Command.newBuilder().setRetryTask(RetryTask.newBuilder().setTaskId(TASK_ID)));
    runFor(Duration.ofSeconds(3));
    cancelTask();
    cancelTask();
    takeOver();

    assertThat(taskMetrics)
        .containsExactly("started", "TASK_STATE_SUSPENDED 2000", "TASK_STATE_CANCELLED 5000");
  }
}
