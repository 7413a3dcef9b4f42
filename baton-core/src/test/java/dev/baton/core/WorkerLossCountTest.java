package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.WorkerMessage;
import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerLossCountTest extends ShardFixture {
  private void replaceWorker(String workerName) {
    worker = new RecordingWorker(workerName, "a", 1);
    shard.setWorkers(List.of(worker));
    settle();
  }

  private TaskHistory loadTask() {
    return sendLoad(WorkerMessage.newBuilder().setLoad(worker.getExecution(TASK_ID)));
  }

  private TaskHistory loadTaskInIsolation() {
    return sendLoad(WorkerMessage.newBuilder().setIsolatedLoad(worker.getExecution(TASK_ID)));
  }

  private TaskHistory sendLoad(WorkerMessage.Builder request) {
    shard.handleWorkerMessage(worker, request.build());
    return worker.histories.getLast();
  }

  private static void assertGranted(TaskHistory history, int expectedLossCount) {
    assertThat(history.getWorkerLossCount()).isEqualTo(expectedLossCount);
    assertThat(history.getEventsList()).isNotEmpty();
  }

  private static void assertDeferred(TaskHistory history, int expectedLossCount) {
    assertThat(history.getWorkerLossCount()).isEqualTo(expectedLossCount);
    assertThat(history.getEventsList()).isEmpty();
  }

  @BeforeEach
  void loadTaskAfterATakeover() {
    startTask(TASK_ID);
    replaceWorker("worker-0");
    assertGranted(loadTask(), 0);
  }

  @Test
  void countsEachLostWorkerThatReceivedTheHistory() {
    for (int lossCount = 1; lossCount <= 5; lossCount++) {
      replaceWorker("worker-" + lossCount);
      assertDeferred(loadTask(), lossCount);
      assertGranted(loadTaskInIsolation(), lossCount);
    }
  }

  @Test
  void ignoresWorkersOnWhichTheTaskOnlyWaitedForIsolation() {
    for (int workerIndex = 1; workerIndex <= 5; workerIndex++) {
      replaceWorker("worker-" + workerIndex);
      assertDeferred(loadTask(), 1);
    }
  }

  @Test
  void ignoresWorkersThatReconnectAfterALostLease() {
    for (int expiryCount = 1; expiryCount <= 6; expiryCount++) {
      replaceWorker("worker-" + expiryCount % 2);
      assertDeferred(loadTask(), 1);
      assertGranted(loadTaskInIsolation(), 1);
    }
  }

  @Test
  void updateResetsTheCount() {
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ZERO));
    replaceWorker("worker-1");

    assertGranted(loadTask(), 0);
  }

  @Test
  void newSessionOfTheSameWorkerIsNotALoss() {
    replaceWorker("worker-0");

    assertGranted(loadTask(), 0);
  }

  @Test
  @ExpectedFailure("K51")
  void countSurvivesAChangeOfLeader() {
    replaceWorker("worker-1");
    assertGranted(loadTaskInIsolation(), 1);

    takeOver();

    assertDeferred(loadTask(), 2);
  }
}
