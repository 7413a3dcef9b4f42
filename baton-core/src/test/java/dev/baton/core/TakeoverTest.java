package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverTest extends ShardFixture {
  private static final Duration LEASE_WAIT = Duration.ofMillis(440);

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
    runFor(Duration.ofMillis(400));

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
  void repeatsARevokedCallWithoutABackoff() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    replaceWorker(1);
    settle();

    call.callback()
        .accept(
            AttemptResult.newBuilder()
                .setStatus(AttemptStatus.ATTEMPT_STATUS_NOT_SENT)
                .setReason("permit_revoked")
                .build());
    settle();

    assertThat(gateway.calls).hasSize(2);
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
