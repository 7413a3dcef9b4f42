package dev.baton.core;

import static dev.baton.protocol.CrashEvidence.CRASH_EVIDENCE_CONFIRMED;
import static dev.baton.protocol.CrashEvidence.CRASH_EVIDENCE_NONE;
import static dev.baton.protocol.CrashEvidence.CRASH_EVIDENCE_SUSPECTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.CrashEvidence;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrashEvidenceTest extends ShardFixture {
  private int workerCount;

  private void crashWorker() {
    worker = new RecordingWorker("worker-" + workerCount++, "a", 1);
    shard.setWorkers(List.of(worker));
    settle();
  }

  private CrashEvidence loadTask() {
    return loadTask(TASK_ID);
  }

  private CrashEvidence loadTask(String taskId) {
    shard.handleWorkerMessage(
        worker, WorkerMessage.newBuilder().setLoad(worker.getExecution(taskId)).build());
    return worker.histories.getLast().getCrashEvidence();
  }

  private CrashEvidence loadTaskInIsolation() {
    shard.handleWorkerMessage(
        worker, WorkerMessage.newBuilder().setIsolatedLoad(worker.getExecution(TASK_ID)).build());
    return worker.histories.getLast().getCrashEvidence();
  }

  @BeforeEach
  void loadTaskAfterACrash() {
    startTask(TASK_ID);
    crashWorker();
    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_NONE);
  }

  @Test
  void confirmsAfterTwoCrashesInIsolation() {
    for (int crashIndex = 0; crashIndex < 2; crashIndex++) {
      crashWorker();
      assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_SUSPECTED);
      assertThat(loadTaskInIsolation()).isEqualTo(CRASH_EVIDENCE_NONE);
    }
    crashWorker();

    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_CONFIRMED);
  }

  @Test
  void neverConfirmsATaskThatOnlyWaitedForIsolation() {
    for (int crashIndex = 0; crashIndex < 5; crashIndex++) {
      crashWorker();
      assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_SUSPECTED);
    }
  }

  @Test
  void workersThatReconnectAfterALostLeaseHaveNotCrashed() {
    for (int expiryIndex = 0; expiryIndex < 6; expiryIndex++) {
      workerCount %= 2;
      crashWorker();
      assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_SUSPECTED);
      assertThat(loadTaskInIsolation()).isEqualTo(CRASH_EVIDENCE_NONE);
    }
  }

  @Test
  void suspectsOneOfManyUnansweredTasksOnlyAfterTheSecondCrash() {
    List<String> otherIds = IntStream.range(0, 20).mapToObj(index -> "other-" + index).toList();
    otherIds.forEach(this::startTask);
    otherIds.forEach(this::loadTask);

    crashWorker();
    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_NONE);
    otherIds.forEach(this::loadTask);
    crashWorker();

    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_SUSPECTED);
  }

  @Test
  void updateClearsTheEvidence() {
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ZERO));
    crashWorker();

    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_NONE);
    assertThat(worker.histories.getLast().getEventsList()).isNotEmpty();
  }

  @Test
  void newSessionOfTheSameWorkerIsNotACrash() {
    workerCount--;
    crashWorker();

    assertThat(loadTask()).isEqualTo(CRASH_EVIDENCE_NONE);
    assertThat(worker.histories.getLast().getEventsList()).isNotEmpty();
  }
}
