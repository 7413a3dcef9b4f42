package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.LossTerms;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.TaskUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverTest extends ShardFixture {
  private static final Duration LEASE_WAIT = Duration.ofMillis(330);

  private record JournalCost(int entryCount, long commandCount) {}

  @Test
  void writesTheSameRecordsForOneHundredAndTenThousandWaitingTasks() {
    startWaitingTasks(0, 100);
    JournalCost smallCost = measureTakeover();
    startWaitingTasks(100, 10_000);
    long epochBefore = getSnapshot("task-9999").getSummary().getOwnerEpoch();

    JournalCost largeCost = measureTakeover();

    assertThat(largeCost).isEqualTo(smallCost).isEqualTo(new JournalCost(1, 1));
    assertThat(getSnapshot("task-9999").getSummary().getOwnerEpoch()).isGreaterThan(epochBefore);
  }

  @Test
  void wakesOnlyTasksThatCanMakeProgress() {
    startWaitingTasks(0, 100);
    startTask(TASK_ID);

    takeOver();

    assertThat(worker.notifications)
        .extracting(notification -> notification.getExecution().getTaskId())
        .containsExactly(TASK_ID);
  }

  @Test
  void keepsTheEpochUntilThePreviousSendLeaseHasExpired() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);

    electLeader();
    runFor(Duration.ofMillis(300));

    assertThat(getSnapshot(TASK_ID).getSummary().getOwnerEpoch())
        .isEqualTo(call.call().ownerEpoch());
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.HOLD);
  }

  @Test
  void transfersGroupsAsSoonAsTheLeaseWaitHasEnded() {
    startTask(TASK_ID);
    long formerEpoch = getSnapshot(TASK_ID).getSummary().getOwnerEpoch();

    proposeFirstEntry();
    commitEntries();

    assertThat(getSnapshot(TASK_ID).getSummary().getOwnerEpoch()).isGreaterThan(formerEpoch);
  }

  @Test
  void sendsTheCallAfterAnOverdueSleepWithTheFirstCommit() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofMillis(100)));
    proposeFirstEntry();

    submitUpdate(buildUpdate(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN)));
    proposeCommands();
    assertThat(gateway.calls).isEmpty();
    commitEntries();

    assertThat(gateway.calls)
        .extracting(call -> call.call().ownerEpoch())
        .containsExactly(getSnapshot(TASK_ID).getSummary().getOwnerEpoch());
  }

  @Test
  void refusesAnUpdateOfAnEpochThatWasNeverCommitted() {
    startTask(TASK_ID);
    proposeFirstEntry();
    TaskUpdate staleUpdate = buildUpdate(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN));

    takeOver();
    submitUpdate(staleUpdate);
    settle();

    assertThat(worker.getExecution(TASK_ID).getEpoch())
        .isEqualTo(staleUpdate.getExecution().getEpoch());
    assertThat(gateway.calls).isEmpty();
  }

  @Test
  void showsAWorkerOfProtocol3OnlyCommittedEpochsWithoutATerm() {
    startTask(TASK_ID);
    electLeader();
    worker = new RecordingWorker(worker.getHello().toBuilder().setFormatVersion(3).build());
    shard.setWorkers(List.of(worker));
    advanceClock(LEASE_WAIT);

    proposeCommands();
    assertThat(worker.notifications).isEmpty();
    commitEntries();
    scheduleStep(TASK_ID, 0, buildEffect(RecordingGateway.PLAIN));

    assertThat(worker.getExecution(TASK_ID).getTerm()).isZero();
    assertThat(gateway.calls).hasSize(1);
  }

  @Test
  void showsNoEpochBeforeADataLossIsApplied() {
    startTask(TASK_ID);
    lossTerms = new LossTerms(term, term);

    proposeFirstEntry();
    assertThat(worker.notifications).isEmpty();
    settle();

    assertThat(worker.notifications)
        .extracting(notification -> notification.getExecution().getEpoch())
        .containsExactly(getSnapshot(TASK_ID).getSummary().getOwnerEpoch());
  }

  @Test
  void confirmsNoSpeculativeResultThatACommandBeforeTheTransferContradicts() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofMillis(100)));
    electLeader();
    advanceClock(LEASE_WAIT);
    shard.submitCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)).build(),
        result -> {});
    proposeCommands();
    assertThat(worker.notifications.getLast().hasSpeculative()).isTrue();
    ExecutionId speculating = worker.getExecution(TASK_ID);

    commitEntries();

    assertThat(worker.notifications)
        .filteredOn(notification -> notification.getExecution().equals(speculating))
        .noneMatch(
            notification -> notification.hasCompleted() || notification.hasConfirmedStepIndex());
    assertThat(worker.getExecution(TASK_ID).getGeneration())
        .isGreaterThan(speculating.getGeneration());
  }

  @Test
  void resendsOnlyDeduplicatedCallsWithTheFirstCommit() {
    RecordingGateway.Call deduplicated = startEffect(RecordingGateway.DEDUPLICATING);
    startTask("other");
    scheduleStep("other", 0, buildEffect(RecordingGateway.PLAIN));
    gateway.calls.clear();

    proposeFirstEntry();
    assertThat(gateway.calls).isEmpty();
    commitEntries();

    assertThat(gateway.calls)
        .extracting(call -> call.call().effectKey())
        .containsExactly(deduplicated.call().effectKey());
  }

  @Test
  void continuesTheLogTimeOfALeaderWhoseClockWasBehind() {
    startTask("earlier");
    shard.stopLeading();
    long otherLeaderMillis = committedEntries.getLast().getTimeMillis() + 900;
    advanceClock(Duration.ofSeconds(1));
    term++;
    commitEntry(
        committedEntries.getLast().toBuilder()
            .clearCommands()
            .setSequence(1)
            .setTimeMillis(otherLeaderMillis)
            .build());

    startNextTerm();
    startTask(TASK_ID);

    assertThat(committedEntries.getLast().getTimeMillis())
        .isBetween(otherLeaderMillis, otherLeaderMillis + 1);
  }

  @Test
  void prefersLocalWorkersAndSpreadsGroupsOverThem() {
    startWaitingTasks(0, 200);

    shard.setWorkers(
        List.of(
            worker, new RecordingWorker("second", "a", 1), new RecordingWorker("remote", "b", 1)));
    runFor(Duration.ofSeconds(20));

    Map<String, Long> groupCounts =
        IntStream.range(0, 200)
            .mapToObj(index -> getSnapshot("task-" + index).getSummary())
            .map(summary -> Map.entry(summary.getOwnerEpoch(), summary.getOwner().getWorkerName()))
            .distinct()
            .collect(Collectors.groupingBy(Map.Entry::getValue, Collectors.counting()));
    assertThat(groupCounts).isEqualTo(Map.of("worker", 8L, "second", 8L));
  }

  private void proposeFirstEntry() {
    electLeader();
    advanceClock(LEASE_WAIT);
    proposeCommands();
  }

  private void startWaitingTasks(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildSleep(Duration.ofHours(1)));
    }
  }

  private JournalCost measureTakeover() {
    int entryCountBefore = committedEntries.size();
    takeOver();
    List<LogEntry> entries = committedEntries.subList(entryCountBefore, committedEntries.size());
    return new JournalCost(
        entries.size(), entries.stream().mapToLong(LogEntry::getCommandsCount).sum());
  }
}
