package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverPreloadTest extends ShardFixture {
  private static final Duration ELECTION_DURATION = Duration.ofMillis(100);

  @Test
  void announcesEndingSleepsInOrderAndThenOpenCalls() {
    startEffect(RecordingGateway.PLAIN);
    startSleepingTask("later", Duration.ofMillis(600));
    startSleepingTask("sooner", Duration.ofMillis(400));
    startSleepingTask("tomorrow", Duration.ofDays(1));
    startTask("runnable");

    suspectLeader();

    assertThat(listSamples(worker))
        .extracting(ExecutionId::getTaskId)
        .containsExactly("sooner", "later", TASK_ID);
  }

  @Test
  void answersEachAnnouncedLoadOnceAlsoAfterTheElection() {
    startSleepingTask(TASK_ID, Duration.ofMillis(600));
    suspectLeader();
    ExecutionId sample = listSamples(worker).getFirst();

    startNextTerm();
    shard.setTakeoverExpected(false);

    assertThat(loadEventCount(sample.toBuilder().setGeneration(1).build())).isZero();
    assertThat(loadEventCount(sample)).isEqualTo(2);
    assertThat(loadEventCount(sample)).isZero();
    assertThat(worker.revokedEpochs).isEmpty();
    runFor(Duration.ofSeconds(5));
    assertThat(worker.revokedEpochs).containsExactly(0L);
  }

  @Test
  void revokesSamplesAfterFalseSuspicion() {
    startSleepingTask(TASK_ID, Duration.ofMillis(600));
    suspectLeader();

    shard.setTakeoverExpected(false);

    assertThat(worker.revokedEpochs).containsExactly(0L);
    assertThat(loadEventCount(listSamples(worker).getFirst())).isZero();
  }

  @Test
  void sendsEachSampleToTheWorkerThatWillOwnTheTask() {
    IntStream.range(0, 12).forEach(index -> startTask("trip-" + index));
    IntStream.range(0, 12)
        .forEach(index -> scheduleStep("trip-" + index, 0, buildSleep(Duration.ofMillis(690))));
    shard.stopLeading();
    List<RecordingWorker> workers =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new RecordingWorker(
                        worker.getHello().toBuilder().setWorkerName("local-" + index).build()))
            .toList();
    shard.setWorkers(workers);
    shard.setTakeoverExpected(true);
    runFor(ELECTION_DURATION);

    startNextTerm();
    runFor(Duration.ofSeconds(2));

    var preloadedIds = new ArrayList<String>();
    for (RecordingWorker owner : workers) {
      for (ExecutionId sample : listSamples(owner)) {
        preloadedIds.add(sample.getTaskId());
        assertThat(owner.getExecution(sample.getTaskId()).getEpoch()).isPositive();
      }
    }
    assertThat(preloadedIds).hasSize(12).doesNotHaveDuplicates();
  }

  private void startSleepingTask(String taskId, Duration duration) {
    startTask(taskId);
    scheduleStep(taskId, 0, buildSleep(duration));
  }

  private void suspectLeader() {
    shard.stopLeading();
    worker.revokedEpochs.clear();
    shard.setTakeoverExpected(true);
    runFor(ELECTION_DURATION);
  }

  private static List<ExecutionId> listSamples(RecordingWorker recipient) {
    return recipient.notifications.stream()
        .filter(TaskNotification::hasPrefetch)
        .map(TaskNotification::getExecution)
        .filter(Messages::isSample)
        .toList();
  }

  private int loadEventCount(ExecutionId sample) {
    shard.handleWorkerMessage(worker, WorkerMessage.newBuilder().setLoad(sample).build());
    return worker.histories.getLast().getEventsCount();
  }
}
