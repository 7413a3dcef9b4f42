package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationTest extends RuntimeFixture {
  private static final ExecutionId OTHER_ID = createId("task-2");
  private static final int LAST_RUN_LOSS_COUNT = 4;

  @BeforeEach
  void openSleepingSession() {
    openSession(RuntimeFixture::sleepTwice);
  }

  /** Each {@code taskCount} is the most that one lost worker with three sessions leaves. */
  @ParameterizedTest
  @CsvSource({"1, 6144, 256", "2, 256, 16", "3, 16, 1"})
  void dividesTheConcurrencyAtEachLoss(int lossCount, int taskCount, int expectedConcurrency) {
    for (int index = 0; index < taskCount; index++) {
      addSuspect(createId("task-" + index), lossCount);
    }

    for (int roundTrip = 0; roundTrip < taskCount / expectedConcurrency; roundTrip++) {
      List<ExecutionId> ids = takeIsolatedLoads();
      assertThat(ids).hasSize(expectedConcurrency);
      ids.forEach(id -> sendHistory(createHistory(id).setWorkerLossCount(lossCount)));
    }

    assertThat(takeMessages())
        .hasSize(expectedConcurrency)
        .allMatch(message -> message.getUpdate().getStepsCount() == 1);
  }

  @Test
  void runsTheLeastSuspectedTaskFirst() {
    addSuspect(ID, 3);
    addSuspect(createId("task-3"), 3);
    addSuspect(OTHER_ID, 1);
    assertThat(takeIsolatedLoads()).containsExactly(ID);

    sendHistory(createHistory(ID));

    assertThat(takeIsolatedLoads()).containsExactly(OTHER_ID);
  }

  @Test
  void startsTheNextSuspectAfterThePermitTimeout() {
    addSuspect(ID, 3);
    addSuspect(OTHER_ID, 3);
    runTicks(IsolationQueue.PERMIT_TIMEOUT_TICKS - 1);
    assertThat(takeIsolatedLoads()).containsExactly(ID);

    runTicks(1);
    assertThat(takeIsolatedLoads()).containsExactly(OTHER_ID);

    addSuspect(createId("task-3"), 1);
    sendHistory(createHistory(ID));
    assertThat(takeIsolatedLoads()).as("expired permits are released only once").isEmpty();
  }

  @Test
  void releasesThePermitsOfRevokedSuspects() {
    ExecutionId successorId = createId("task-3").toBuilder().setEpoch(6).build();
    addSuspect(ID, 3);
    addSuspect(OTHER_ID, 2);
    addSuspect(successorId, 3);
    assertThat(takeIsolatedLoads()).containsExactly(ID);

    revokeEpoch(ID.getEpoch());

    assertThat(takeIsolatedLoads()).endsWith(successorId);
  }

  @Test
  void lastRunWaitsForASuspectWhosePermitsHaveExpired() {
    addSuspect(OTHER_ID, 1);
    addSuspect(ID, LAST_RUN_LOSS_COUNT);
    runTicks(100);
    assertThat(takeIsolatedLoads()).containsExactly(OTHER_ID);

    sendHistory(createHistory(OTHER_ID));

    assertThat(takeIsolatedLoads()).containsExactly(ID);
  }

  @Test
  void lastRunExcludesOtherSuspectsUntilItsUpdateIsDelivered() {
    addSuspect(ID, LAST_RUN_LOSS_COUNT);
    addSuspect(OTHER_ID, 1);
    runTicks(100);
    sendHistory(createHistory(ID).setWorkerLossCount(LAST_RUN_LOSS_COUNT));
    assertThat(takeIsolatedLoads()).containsExactly(ID);

    runTicks(IsolationQueue.UPDATE_DELIVERY_TICKS);

    assertThat(takeIsolatedLoads()).containsExactly(OTHER_ID);
  }

  @Test
  void suspendsATaskAfterFiveLossesWithoutRunningIt() {
    addSuspect(OTHER_ID, LAST_RUN_LOSS_COUNT);
    addSuspect(ID, 5);
    assertThat(takeIsolatedLoads()).containsExactly(OTHER_ID, ID);

    sendHistory(createHistory(ID, "first").setWorkerLossCount(5));

    TaskUpdate update = takeOnlyUpdate();
    assertThat(update.getFirstStepIndex()).isEqualTo(1);
    assertThat(update.getStateChange().getReason()).contains("crashed its worker");
  }

  private void addSuspect(ExecutionId id, int lossCount) {
    sendNotification(id, notification -> notification.setWake(true));
    sendHistory(TaskHistory.newBuilder().setExecution(id).setWorkerLossCount(lossCount));
  }

  private List<ExecutionId> takeIsolatedLoads() {
    return takeMessages().stream()
        .filter(WorkerMessage::hasIsolatedLoad)
        .map(WorkerMessage::getIsolatedLoad)
        .toList();
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      runtime.runMaintenance(System.nanoTime());
    }
  }
}
