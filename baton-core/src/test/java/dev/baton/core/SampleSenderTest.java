package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WorkerMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SampleSenderTest extends ShardFixture {
  private static final int SAMPLE_COUNT = 3;

  @BeforeEach
  void connectWorkerToFollower() {
    for (int index = 0; index < SAMPLE_COUNT * SampleSender.TASKS_PER_SAMPLE; index++) {
      startTask("trip-" + index);
      scheduleStep("trip-" + index, 0, buildSleep(Duration.ofHours(1)));
    }
    shard.stopLeading();
    replaceWorker(1);
  }

  @Test
  void sendsOneSampleAtATimeUntilTheWorkerHasReplayedAll() {
    for (int count = 1; count <= SAMPLE_COUNT; count++) {
      assertThat(shard.isWarmingUpWorkers()).isTrue();
      List<ExecutionId> samples = awaitSamples();
      assertThat(samples).hasSize(count).doesNotHaveDuplicates();
      assertThat(loadEventCount(samples.getLast())).isEqualTo(2);

      submitUpdate(TaskUpdate.newBuilder().setExecution(samples.getLast()).build());

      assertThat(worker.notifications.getLast().getDiscard()).isTrue();
    }
    assertThat(awaitSamples()).hasSize(SAMPLE_COUNT);
    assertThat(shard.isWarmingUpWorkers()).isFalse();
  }

  @Test
  void savesNoUpdateOfASampleAfterAnElection() {
    ExecutionId sample = awaitSamples().getLast();
    TaskUpdate update = buildUpdate(sample.getTaskId(), 1, buildEffect("card"));
    startNextTerm();
    runFor(Duration.ofSeconds(1));

    submitUpdate(update);
    settle();

    assertThat(getSnapshot(sample.getTaskId()).getEventsCount()).isEqualTo(2);
    assertThat(gateway.calls).isEmpty();
    assertThat(shard.isWarmingUpWorkers()).isFalse();
  }

  @Test
  void sendsAnotherSampleToTheSuccessorOfACrashedWorker() {
    ExecutionId sample = awaitSamples().getLast();

    replaceWorker(1);

    assertThat(awaitSamples()).hasSize(1).doesNotContain(sample);
    assertThat(loadEventCount(sample)).isZero();
  }

  @Test
  void endsWhenAReplayTimesOut() {
    assertThat(awaitSamples()).hasSize(1);

    runFor(Duration.ofNanos(SampleSender.REPLAY_TIMEOUT_NANOS));

    assertThat(shard.isWarmingUpWorkers()).isFalse();
    assertThat(worker.notifications.getLast().getDiscard()).isTrue();
  }

  @Test
  void sendsNoSampleToAnotherRegionOrVersion() {
    var remoteWorker = new RecordingWorker("remote", "b", 1);
    worker = new RecordingWorker("newer", "a", 2);

    shard.setWorkers(List.of(remoteWorker, worker));

    assertThat(awaitSamples()).isEmpty();
    assertThat(remoteWorker.notifications).isEmpty();
    assertThat(shard.isWarmingUpWorkers()).isFalse();
  }

  private List<ExecutionId> awaitSamples() {
    runFor(Duration.ofNanos(10 * SampleSender.SAMPLE_INTERVAL_NANOS));
    return worker.notifications.stream()
        .filter(TaskNotification::getWake)
        .map(TaskNotification::getExecution)
        .toList();
  }

  private int loadEventCount(ExecutionId sample) {
    shard.handleWorkerMessage(worker, WorkerMessage.newBuilder().setLoad(sample).build());
    return worker.histories.getLast().getEventsCount();
  }
}
