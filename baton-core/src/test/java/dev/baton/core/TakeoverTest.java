package dev.baton.core;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverTest extends ShardFixture {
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
    runFor(Duration.ofMillis(600));

    assertThat(getSnapshot(TASK_ID).getSummary().getOwnerEpoch())
        .isEqualTo(call.call().ownerEpoch());
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.HOLD);
  }

  @Test
  void plannedHandoverWaivesTheWaitAndKeepsOpenCallsPending() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    assertThat(shard.prepareHandover(() -> {})).isTrue();
    settle();

    electLeader();
    settle();

    assertThat(getSnapshot(TASK_ID).getSummary().getOwnerEpoch())
        .isGreaterThan(call.call().ownerEpoch());
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.DROP);
    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(3));
    assertThat(listEffects(false))
        .extracting(EffectSummary::getReason)
        .containsExactly("gateway_unreachable");
  }

  @Test
  void keepsItsOwnOpenCallPendingWhenItLeadsAgain() {
    startEffect(RecordingGateway.PLAIN);

    startNextTerm();
    runFor(Duration.ofSeconds(1));

    assertThat(listEffects(false)).isEmpty();
  }

  @Test
  void listsAFailedLeadersCallBeforeAnImmediateHandover() {
    startEffect(RecordingGateway.PLAIN);
    electLeader();
    advanceClock(Duration.ofSeconds(1));

    assertThat(shard.prepareHandover(() -> {})).isTrue();
    settle();

    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void waitsForTheGatewayOfAnEarlierTermWhenItsSuccessorFails() {
    startEffect(RecordingGateway.PLAIN);
    assertThat(shard.prepareHandover(() -> {})).isTrue();
    settle();
    takeOver();

    takeOver();

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(2));
    assertThat(listEffects(false)).hasSize(1);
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
  void keepsTheCallsOfALiveFormerLeaderPendingWhileItConfirmsThem() {
    startEffect(RecordingGateway.PLAIN);
    GatewayReport confirmation = GatewayReport.newBuilder().addOpenTerms(term).build();
    areAllVotersAlive = true;

    electLeader();
    for (int second = 0; second < 5; second++) {
      runFor(Duration.ofSeconds(1));
      executeCommand(Command.newBuilder().setGatewayReport(confirmation));
    }

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(3));
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void waitsLongerForTheConfirmationOfAServerThatHasNeverBeenSilent() {
    startEffect(RecordingGateway.PLAIN);
    liveLeaderTerms.add(term);

    electLeader();
    runFor(Duration.ofSeconds(19));

    assertThat(listEffects(false)).isEmpty();
    runFor(Duration.ofSeconds(1));
    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void listsUnconfirmedCallsAsSoonAsTheirServerIsSilent() {
    startEffect(RecordingGateway.PLAIN);
    liveLeaderTerms.add(term);
    electLeader();
    runFor(Duration.ofSeconds(3));

    liveLeaderTerms.clear();
    settle();

    assertThat(listEffects(false)).hasSize(1);
  }

  @Test
  void keepsConfirmingOpenCallsWhileItsReportsAwaitTheirCommit() {
    for (int index = 0; index < 8; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildEffect(RecordingGateway.PLAIN));
    }
    shard.stopLeading();
    for (int index = 0; index < 8; index++) {
      gateway.calls.get(index).completeWith(ATTEMPT_STATUS_NOT_SENT);
      runFor(Duration.ofMillis(20));
    }
    forwardedCommands.clear();

    runFor(Duration.ofSeconds(1));

    assertThat(forwardedCommands)
        .extracting(Command::getGatewayReport)
        .hasSize(4)
        .containsOnly(GatewayReport.newBuilder().addOpenTerms(term).build());
  }

  @Test
  void sendsAResultWhileItsConfirmationsAreUnanswered() {
    RecordingGateway.Call call = startEffect(RecordingGateway.PLAIN);
    shard.stopLeading();
    runFor(Duration.ofSeconds(2));

    call.completeWith(ATTEMPT_STATUS_NOT_SENT);
    runFor(Duration.ofMillis(20));

    assertThat(forwardedCommands.getLast().getGatewayReport().getAttemptsList()).hasSize(1);
  }

  @Test
  void countsAResultAsUnsavedUntilItsCommit() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);

    proposeCommands();
    assertThat(shard.areResultsSaved()).isFalse();

    commitEntries();
    assertThat(shard.areResultsSaved()).isTrue();
  }

  @Test
  void countsAResultOfAnEarlierTermAsUnsavedWhenItLeadsAgain() {
    startEffect(RecordingGateway.PLAIN).sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);

    startNextTerm();
    settle();

    assertThat(shard.areResultsSaved()).isFalse();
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
