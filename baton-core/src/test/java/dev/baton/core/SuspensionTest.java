package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.state.Suspensions;
import dev.baton.protocol.Query;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A task that its code has suspended is retried once on each other worker process. */
final class SuspensionTest extends ShardFixture {
  private static final Duration LONG_WAIT = Duration.ofSeconds(10);

  @Test
  void resumesOnlyOnAWorkerThatHasNotSuspendedTheTask() {
    startTask(TASK_ID);
    deployWorker("first");
    suspendTask(TASK_ID);
    runFor(LONG_WAIT);
    assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);

    deployWorker("second");
    assertThat(getState()).isEqualTo(TASK_STATE_RUNNING);
    suspendTask(TASK_ID);
    takeOver();
    for (String name : List.of("first", "second")) {
      deployWorker(name);
      assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);
    }

    deployWorker("third");
    assertThat(getState()).isEqualTo(TASK_STATE_RUNNING);
  }

  @Test
  void leavesOtherSuspensionsToAnOperator() {
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_SUSPENDED);

    deployWorker("other");

    assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);
  }

  @Test
  void stopsRetryingForWorkersInARestartLoop() {
    startTask(TASK_ID);
    for (int index = 0; index < Suspensions.MAX_WORKER_COUNT; index++) {
      assertThat(getState()).isEqualTo(TASK_STATE_RUNNING);
      suspendTask(TASK_ID);
      deployWorker("restart-" + index);
    }

    assertThat(getState()).isEqualTo(TASK_STATE_SUSPENDED);
  }

  @Test
  void pacesRetriesAndWaitsForABusyWorker() {
    int taskCount = 300;
    for (int index = 0; index < taskCount; index++) {
      startTask("task-" + index);
      suspendTask("task-" + index);
    }
    worker = new RecordingWorker("other", "a", 1);
    worker.queueingDelayMillis = 500;
    shard.setWorkers(List.of(worker));
    runFor(LONG_WAIT);
    assertThat(countSuspendedTasks()).isEqualTo(taskCount);

    worker.queueingDelayMillis = 0;
    runFor(Duration.ofSeconds(3));
    assertThat(countSuspendedTasks()).isBetween(taskCount - 150L, taskCount - 1L);
    for (int round = 0; round < 3; round++) {
      runFor(LONG_WAIT);
    }
    assertThat(countSuspendedTasks()).isZero();
  }

  private void deployWorker(String name) {
    worker = new RecordingWorker(name, "a", 1);
    shard.setWorkers(List.of(worker));
    runFor(LONG_WAIT);
  }

  private void suspendTask(String taskId) {
    submitUpdate(
        TaskUpdate.newBuilder()
            .setExecution(worker.getExecution(taskId))
            .setStateChange(
                StateChanged.newBuilder().setState(TASK_STATE_SUSPENDED).setResumable(true))
            .build());
    settle();
  }

  private long countSuspendedTasks() {
    return executeQuery(Query.newBuilder().setGetSummary(true))
        .getSummary()
        .getSuspendedTaskCount();
  }
}
