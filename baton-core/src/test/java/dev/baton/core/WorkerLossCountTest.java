package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.WorkerMessage;
import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerLossCountTest extends ShardFixture {
  private void replaceWorker(String workerName) {
    worker = new RecordingWorker(workerName, "a", 1);
    shard.setWorkers(List.of(worker));
    settle();
  }

  /** Elects a replica that has applied every entry of the first term, with a new worker. */
  private void electFollower() {
    settle();
    long firstTerm = term;
    electLeader();
    store = new InMemoryStateStore();
    shard.loadState(store);
    for (int index = 0; index < committedEntries.size(); index++) {
      shard.applyEntry(index + 1, firstTerm, committedEntries.get(index));
    }
    startNextTerm();
    runFor(Duration.ofSeconds(1));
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
  void followerContinuesTheCountAsLeader() {
    replaceWorker("worker-1");
    assertGranted(loadTaskInIsolation(), 1);

    electFollower();

    assertDeferred(loadTask(), 2);
  }

  @Test
  void followerContinuesTheCountOfATaskThatWaitsForIsolation() {
    replaceWorker("worker-1");
    assertDeferred(loadTask(), 1);

    electFollower();

    assertDeferred(loadTask(), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateResetsTheCountOfAFollower(boolean isCountCommitted) {
    replaceWorker("worker-1");
    assertGranted(loadTaskInIsolation(), 1);
    if (isCountCommitted) {
      settle();
    }
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ZERO));

    electFollower();

    assertGranted(loadTask(), 0);
  }

  /** The new task has sent no update either, so it may be the one that crashed the fifth worker. */
  @Test
  @ExpectedFailure("K51")
  void lossThatANewTaskMayHaveCausedDoesNotSuspendASuspect() {
    for (int lossCount = 1; lossCount <= 4; lossCount++) {
      replaceWorker("worker-" + lossCount);
      loadTaskInIsolation();
    }
    startTask("new-task");

    replaceWorker("worker-5");

    assertThat(loadTask().getWorkerLossCount()).isLessThan(5);
  }

  @Test
  @ExpectedFailure("K51")
  void countSurvivesARestartOfTheNextLeader() {
    replaceWorker("worker-1");
    assertGranted(loadTaskInIsolation(), 1);

    takeOver();

    assertDeferred(loadTask(), 2);
  }
}
