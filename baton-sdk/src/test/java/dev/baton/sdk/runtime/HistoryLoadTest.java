package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryLoadTest extends RuntimeFixture {
  private static final ExecutionId OTHER_ID = createId("task-2");

  @BeforeEach
  void openSleepingSession() {
    openSession(RuntimeFixture::sleepTwice);
  }

  @Test
  void mergesNotificationsThatArriveDuringTheLoad() {
    completeStep(ID, 0);
    completeStep(ID, 1);
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);

    sendHistory(createHistory(ID, "first", "second"));

    TaskUpdate update = takeOnlyUpdate();
    assertThat(update.getFirstStepIndex()).isEqualTo(2);
    assertThat(update.getStateChange().getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
  }

  @Test
  void loadsAgainIfTheHistoryIsOlderThanANotification() {
    completeStep(ID, 1);
    sendHistory(createHistory(ID, "first"));

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID, ID);
  }

  @Test
  void startsAllReplaysButOneWhileTheLoaderIsLocked() {
    List<ExecutionId> ids =
        IntStream.range(0, 10).mapToObj(index -> createId("t" + index)).toList();
    ids.forEach(this::wakeTask);
    takeMessages();

    synchronized (session.getLoader()) {
      ids.forEach(id -> sendHistory(createHistory(id, "first")));

      await().until(() -> sentMessages.size() == ids.size() - 1);
    }

    await().until(() -> sentMessages.size() == ids.size());
  }

  @Test
  void releasesALoadedHistoryWhileTheTaskWaits() {
    wakeTask(ID);
    var eventReference = sendHistoryWithOpenStep();
    takeMessages();

    await()
        .untilAsserted(
            () -> {
              System.gc();
              assertThat(eventReference.refersTo(null)).isTrue();
            });
  }

  private WeakReference<?> sendHistoryWithOpenStep() {
    TaskHistory.Builder history = createHistory(ID, "first");
    sendHistory(history);
    return new WeakReference<>(history.getEvents(1));
  }

  @Test
  void answersALoadEvenWithoutNewSteps() {
    wakeTask(ID);
    takeMessages();

    sendHistory(createHistory(ID, "first"));

    assertThat(takeOnlyUpdate())
        .isEqualTo(
            TaskUpdate.newBuilder()
                .setExecution(ID)
                .setFirstStepIndex(1)
                .setBlockedAtCompletedCount(0)
                .build());
  }

  @Test
  void leavesATaskOfNewerCodeRunnableForTheNextWorker() throws InterruptedException {
    wakeTask(ID);
    takeMessages();

    sendHistory(createHistory(ID, "baton:version:change"));

    assertThat(sentMessages.take().getUpdate())
        .isEqualTo(TaskUpdate.newBuilder().setExecution(ID).setFirstStepIndex(1).build());
    revokeEpoch(ID.getEpoch());
    assertThat(takeMessages()).isEmpty();
  }

  @Test
  void runsNoLocalStepOfASample() {
    var runCount = new AtomicInteger();
    openSession(
        (context, input) ->
            context.runLocalStep("count", Integer.class, runCount::incrementAndGet));
    ExecutionId sampleId = ID.toBuilder().clearEpoch().build();

    wakeTask(sampleId);
    sendHistory(createHistory(sampleId));

    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(sampleId);
    assertThat(runCount).hasValue(0);
  }

  @Test
  void keepsAnOwnedExecutionWhenItsTaskIsSampled() {
    startTask(ID);
    takeMessages();
    ExecutionId sampleId = ID.toBuilder().clearEpoch().build();

    wakeTask(sampleId);
    sendNotification(sampleId, notification -> notification.setDiscard(true));
    completeStep(ID, 0);

    assertThat(takeOnlyUpdate().getSteps(0).getName()).isEqualTo("second");
  }

  @Test
  void boundsAndPipelinesLoads() {
    IntStream.range(0, 1_000).forEach(index -> wakeTask(createId("task-" + index)));
    assertThat(takeMessages()).hasSize((int) (HistoryLoader.WINDOW_BYTES / HISTORY_BYTES));

    sendHistory(createHistory(ID));
    sendHistory(TaskHistory.newBuilder().setExecution(OTHER_ID));
    assertThat(takeMessages()).filteredOn(WorkerMessage::hasLoad).hasSize(2);

    ExecutionId successorId = ID.toBuilder().setEpoch(6).build();
    wakeTask(successorId);
    revokeEpoch(ID.getEpoch());
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(successorId);
  }

  @Test
  void prefetchesBehindDueTasksUntilTheTaskIsDueItself() {
    openSession(RuntimeFixture::sleepTwice);
    long dueCount = HistoryLoader.PREFETCH_WINDOW_BYTES / HISTORY_BYTES;
    for (int index = 0; index < dueCount; index++) {
      wakeTask(createId("due-" + index));
    }
    takeMessages();
    ExecutionId laterId = createId("later");
    sendNotification(ID, notification -> notification.setPrefetch(true));
    sendNotification(laterId, notification -> notification.setPrefetch(true));
    assertThat(takeMessages()).isEmpty();

    completeStep(ID, 0);
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(ID);

    sendHistory(TaskHistory.newBuilder().setExecution(createId("due-0")));
    assertThat(takeMessages()).extracting(WorkerMessage::getLoad).containsExactly(laterId);
  }
}
