package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.Resource;
import dev.baton.core.port.WorkerLocality;
import dev.baton.protocol.Checkpoint;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Messages;
import dev.baton.protocol.TaskNotification;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What makes a change of a task's worker cheap: checkpoints, prefetches and gradual moves. */
class OwnerChangeTest extends ShardFixture {
  /** Each of the 16 groups then fills a step of the planner. */
  private static final int TASK_COUNT = 2_400;

  private final RecordingWorker secondWorker = new RecordingWorker("second", "a", 1);
  private int startedTaskCount;

  @Test
  void describesTheStateBeforeEachNotificationUntilTheNewOwnerHasUpdatedTheTask() {
    startTask(TASK_ID);
    long historyId = worker.notifications.getLast().getCheckpoint().getHistoryId();
    ExecutionId formerExecution = worker.getExecution(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSignalWait("first"));
    replaceWorker(1);
    settle();

    sendSignal("signal-1", "1");

    assertThat(historyId).isNotZero();
    assertThat(worker.notifications.getFirst().getCheckpoint())
        .isEqualTo(
            Checkpoint.newBuilder()
                .setHistoryId(historyId)
                .setUpdateStamp(Messages.computeUpdateStamp(formerExecution))
                .setStepCount(1)
                .setCompletedCount(0)
                .build());

    scheduleStep(TASK_ID, 1, buildSignalWait("second"));
    sendSignal("signal-2", "2");
    assertThat(worker.notifications.getLast().hasCheckpoint()).isFalse();
  }

  @Test
  void announcesASleepOnceShortlyBeforeItsEnd() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofSeconds(5)));
    worker.notifications.clear();

    runFor(Duration.ofMillis(3_500));
    assertThat(worker.notifications).isEmpty();

    runFor(Duration.ofSeconds(1));
    assertThat(worker.notifications).singleElement().matches(TaskNotification::getPrefetch);
  }

  @Test
  void drainsAWorkerInStepsAndMovesTheRestWhenItsSessionEnds() {
    startTasks(TASK_COUNT);
    worker.draining = true;
    shard.setWorkers(List.of(secondWorker));

    runFor(Duration.ofSeconds(2));
    assertThat(listTasksOf("second")).hasSizeBetween(TASK_COUNT / 8, TASK_COUNT / 2);

    worker.draining = false;
    shard.setWorkers(List.of(secondWorker));
    settle();
    assertThat(shard.isOwner(worker)).isFalse();
  }

  @Test
  void drainsAWorkerOfFewTasksOrWithoutSuccessorAtOnce() {
    startTasks(50);
    worker.draining = true;
    shard.setWorkers(List.of(secondWorker));
    settle();
    assertThat(listTasksOf("second")).hasSize(50);

    secondWorker.draining = true;
    shard.setWorkers(List.of());
    settle();
    assertThat(shard.isOwner(secondWorker)).isFalse();
  }

  @Test
  void givesANewWorkerGroupsOnlyOnceItHasKeptUpForTwoSeconds() {
    startTasks(50);
    secondWorker.queueingDelayMillis = 200;
    shard.setWorkers(List.of(worker, secondWorker));
    runFor(Duration.ofSeconds(5));
    secondWorker.queueingDelayMillis = 0;
    runFor(Duration.ofMillis(1_500));
    assertThat(shard.isOwner(secondWorker)).isFalse();

    runFor(Duration.ofSeconds(1));
    assertThat(shard.isOwner(secondWorker)).isTrue();
  }

  @Test
  void movesGroupsToColocatedWorkerAndBackWhenItLeaves() {
    startTasks(50);
    var locality = new WorkerLocality(Set.of(secondWorker), /* regionServerCount= */ 2);
    shard.setWorkers(List.of(worker, secondWorker), locality);
    runFor(Duration.ofSeconds(5));
    assertThat(shard.isOwner(worker)).isFalse();

    shard.setWorkers(List.of(worker), locality);
    settle();
    assertThat(shard.isOwner(worker)).isTrue();
    assertThat(shard.isOwner(secondWorker)).isFalse();
  }

  @Test
  void usesAllWorkersOfRegionIfColocatedOnesAreUnderServersShare() {
    startTasks(50);
    var thirdWorker = new RecordingWorker("third", "a", 1);
    List<RecordingWorker> workers = List.of(worker, secondWorker, thirdWorker);
    shard.setWorkers(workers, new WorkerLocality(Set.of(worker), /* regionServerCount= */ 2));

    runFor(Duration.ofSeconds(10));

    assertThat(workers).allMatch(shard::isOwner);
  }

  @Test
  void movesGroupsUnderPressureOnlyToRelieveTheirOwner() {
    startTasks(50);
    allowance = Allowance.UNLIMITED.withPressure(Resource.SHARD_THREADS, 10_000);
    shard.setWorkers(List.of(worker, secondWorker));
    runFor(Duration.ofSeconds(5));
    assertThat(shard.isOwner(secondWorker)).isFalse();

    worker.queueingDelayMillis = 300;
    runFor(Duration.ofSeconds(3));
    assertThat(shard.isOwner(secondWorker)).isTrue();
  }

  @Test
  void returnsNoGroupToAWorkerThatKeepsPausing() {
    startTasks(200);
    shard.setWorkers(List.of(worker, secondWorker));
    runFor(Duration.ofSeconds(10));
    shard.setWorkers(List.of(secondWorker));
    settle();

    var pausingWorker = new RecordingWorker("worker", "a", 1);
    shard.setWorkers(List.of(secondWorker, pausingWorker));
    for (int millis = 0; millis < 10_000; millis += 100) {
      pausingWorker.pingDelayMillis = millis % 800;
      runFor(Duration.ofMillis(100));
    }
    assertThat(listTasksOf("worker")).isEmpty();

    pausingWorker.pingDelayMillis = 0;
    runFor(Duration.ofSeconds(3));
    assertThat(listTasksOf("worker")).isNotEmpty();
  }

  @Test
  void givesAWorkerItsFormerGroupsAfterAPauseAndInANewTerm() {
    startTasks(200);
    shard.setWorkers(List.of(worker, secondWorker));
    runFor(Duration.ofSeconds(10));
    List<Integer> formerTasks = listTasksOf("worker");
    shard.setWorkers(List.of(secondWorker));
    settle();

    shard.setWorkers(List.of(secondWorker, new RecordingWorker("worker", "a", 1)));
    runFor(Duration.ofSeconds(10));
    assertThat(listTasksOf("worker")).isNotEmpty().isEqualTo(formerTasks);

    startNextTerm();
    runFor(Duration.ofSeconds(2));
    assertThat(listTasksOf("worker")).isEqualTo(formerTasks);
  }

  @Test
  void movesGroupsInStepsFromTheFormerLeadersRegionWhileTheLocalWorkerKeepsUp() {
    secondWorker.queueingDelayMillis = 200;
    handOverFromRemoteRegion(/* remoteDelayMillis= */ 0);
    runFor(Duration.ofSeconds(5));
    assertThat(listTasksOf("worker")).hasSize(TASK_COUNT);

    secondWorker.queueingDelayMillis = 0;
    runFor(Duration.ofSeconds(2));
    assertThat(listTasksOf("second")).hasSizeBetween(TASK_COUNT / 8, TASK_COUNT / 2);

    runFor(Duration.ofSeconds(10));
    assertThat(listTasksOf("second")).hasSize(TASK_COUNT);
  }

  @Test
  void movesAllGroupsFromTheFormerLeadersRegionOnceItsServerIsSilent() {
    handOverFromRemoteRegion(/* remoteDelayMillis= */ 0);
    assertThat(listTasksOf("second")).isEmpty();

    liveLeaderTerms.clear();
    settle();

    assertThat(listTasksOf("second")).hasSize(TASK_COUNT);
  }

  @Test
  void leavesNoGroupWithASlowWorkerOfTheFormerLeadersRegion() {
    handOverFromRemoteRegion(/* remoteDelayMillis= */ 1_000);

    assertThat(listTasksOf("second")).hasSize(TASK_COUNT);
  }

  @Test
  void movesGroupsWithoutPausesFromRetainedWorkerThatFallsBehindLocalOne() {
    RecordingWorker remoteWorker = handOverFromRemoteRegion(/* remoteDelayMillis= */ 0);
    secondWorker.queueingDelayMillis = 1_500;
    remoteWorker.queueingDelayMillis = 1_000;
    runFor(Duration.ofSeconds(1));
    assertThat(listTasksOf("second")).isEmpty();

    secondWorker.queueingDelayMillis = 0;
    runFor(Duration.ofSeconds(1));

    assertThat(listTasksOf("second")).hasSize(TASK_COUNT);
  }

  private RecordingWorker handOverFromRemoteRegion(long remoteDelayMillis) {
    startTasks(TASK_COUNT);
    assertThat(shard.prepareHandover(() -> {})).isTrue();
    settle();
    liveLeaderTerms.add(term);
    electLeader();
    var remoteWorker = new RecordingWorker("worker", "b", 1);
    remoteWorker.queueingDelayMillis = remoteDelayMillis;
    shard.setWorkers(List.of(remoteWorker, secondWorker));
    settle();
    return remoteWorker;
  }

  private void startTasks(int taskCount) {
    while (startedTaskCount < taskCount) {
      startTask("task-" + startedTaskCount++);
    }
  }

  private List<Integer> listTasksOf(String workerName) {
    return IntStream.range(0, startedTaskCount)
        .filter(
            index ->
                getSnapshot("task-" + index)
                    .getSummary()
                    .getOwner()
                    .getWorkerName()
                    .equals(workerName))
        .boxed()
        .toList();
  }
}
