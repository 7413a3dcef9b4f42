package dev.baton.core;

import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No setting and no single clock shortens a timer or a retention. */
final class ClockTest extends ShardFixture {
  private static final Duration LARGE_ERROR = Duration.ofDays(8);
  private static final Duration SLEEP_DURATION = Duration.ofMinutes(30);

  private long sleepEndMillis;

  @Test
  void remembersIdForItsRetentionAfterHistoryRetentionIsRaised() {
    historyRetention = Duration.ofSeconds(3);
    takeOver();
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);
    runFor(Duration.ofSeconds(10));
    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);

    historyRetention = ID_RETENTION;
    takeOver();
    runFor(ID_RETENTION.minusMinutes(1));
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(Duration.ofMinutes(2));
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void ignoresWrongClockOfRestartedLeaderWhileAnotherRegionIsDown(int sign) {
    startTask("finished");
    changeState("finished", 0, TASK_STATE_COMPLETED);
    startSleep();

    peerClockErrors.remove("c");
    wallClockOffsetMillis += sign * LARGE_ERROR.toMillis();
    takeOver();

    assertSleepEndsOnTime();
    assertThat(queryTask("finished").getCode()).isEqualTo(RESULT_CODE_OK);
    assertCalendarTimeIsTrue();
  }

  @Test
  void countsDowntimeOfAllRegionsWhateverTheirClocksDifferBy() {
    wallClockOffsetMillis += Duration.ofMinutes(5).toMillis();
    peerClockErrors.put("b", Duration.ofMinutes(-3));
    runFor(Duration.ofSeconds(3));
    startSleep();

    advanceClock(Duration.ofMinutes(20));
    peerClockErrors.clear();
    electLeader();
    runFor(Duration.ofMillis(200));
    peerClockErrors.put("c", Duration.ZERO);
    settle();

    assertSleepEndsOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void countsDowntimeWithARegionThatStoppedFirstWhateverItsClockGained(int errorFactor) {
    startSleep();
    stopRegionCBeforeOutage();

    peerClockErrors.put("c", LARGE_ERROR.multipliedBy(errorFactor));
    takeOver();

    assertSleepEndsOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsDowntimeWithARegionThatStoppedFirstWhileAnotherClockIsAhead(boolean changesLeader) {
    peerClockErrors.put("b", LARGE_ERROR);
    runFor(Duration.ofSeconds(3));
    startSleep();
    peerClockErrors.remove("c");
    if (changesLeader) {
      takeOver();
    }
    stopRegionCBeforeOutage();

    peerClockErrors.put("c", Duration.ZERO);
    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  @ExpectedFailure("T-staggered-stop")
  void countsDowntimeIfAClockJumpsAheadAfterARegionHasStopped() {
    startSleep();
    peerClockErrors.remove("c");
    peerClockErrors.put("b", LARGE_ERROR);
    stopRegionCBeforeOutage();

    peerClockErrors.put("c", Duration.ZERO);
    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  void keepsTimerIfAClockJumpsBesideAStoppedRegionThatIsConstantlyAhead() {
    peerClockErrors.put("c", LARGE_ERROR);
    runFor(Duration.ofSeconds(3));
    startSleep();
    stopRegionCBeforeOutage();

    wallClockOffsetMillis += LARGE_ERROR.toMillis();
    peerClockErrors.put("c", LARGE_ERROR);
    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  void keepsTimerIfAClockJumpsBackAtATakeoverWhileARegionIsDown() {
    runFor(Duration.ofSeconds(3));
    startSleep();
    peerClockErrors.remove("c");
    wallClockOffsetMillis -= LARGE_ERROR.toMillis();
    takeOver();
    runFor(Duration.ofSeconds(3));

    wallClockOffsetMillis += LARGE_ERROR.toMillis();
    peerClockErrors.put("c", Duration.ZERO);
    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  void ignoresCorrectedClockBesideARegionThatStoppedFirst() {
    wallClockOffsetMillis -= LARGE_ERROR.toMillis();
    startSleep();
    stopRegionCBeforeOutage();

    wallClockOffsetMillis += LARGE_ERROR.toMillis();
    peerClockErrors.put("c", Duration.ZERO);
    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  void countsDowntimeAfterReplayAtTheOriginalSpeed() {
    startSleep();
    runFor(Duration.ofSeconds(10));
    advanceClock(Duration.ofMinutes(1));

    electLeader();
    store = new InMemoryStateStore();
    shard.loadState(store);
    long previousMillis = committedEntries.getFirst().getTimeMillis();
    for (int index = 0; index < committedEntries.size(); index++) {
      LogEntry entry = committedEntries.get(index);
      advanceClock(Duration.ofMillis(entry.getTimeMillis() - previousMillis));
      previousMillis = entry.getTimeMillis();
      shard.applyEntry(index + 1L, 1, entry);
    }
    startNextTerm();

    assertCalendarTimeIsTrue();
    assertSleepEndsOnTime();
  }

  @Test
  void keepsTimerThatStartedWhileLogTimeLaggedWallClocks() {
    setAllClockErrors(Duration.ofMinutes(1));
    startSleep();
    runFor(Duration.ofMinutes(10));

    takeOver();

    assertSleepEndsOnTime();
  }

  @Test
  void showsTrueTimeAfterWrongClocksAreCorrectedAndKeepsEventTimesInOrder() {
    setAllClockErrors(LARGE_ERROR);
    takeOver();
    startSleep();

    setAllClockErrors(Duration.ZERO);

    assertCalendarTimeIsTrue();
    assertSleepEndsOnTime();
    assertThat(getSnapshot(TASK_ID).getEventsList())
        .extracting(HistoryEvent::getTimeMillis)
        .isSorted();
  }

  @Test
  void refusesResendIfOneOfTwoClocksShowsThatKeyRetentionHasPassed() {
    startEffect(RecordingGateway.DEDUPLICATING);
    Duration downtime = RecordingGateway.KEY_RETENTION.multipliedBy(2);
    advanceClock(downtime);
    peerClockErrors.remove("c");
    wallClockOffsetMillis -= downtime.toMillis();

    takeOver();
    runFor(Duration.ofSeconds(30));

    assertThat(gateway.calls).hasSize(1);
    assertThat(listEffects(false)).hasSize(1);
  }

  private void stopRegionCBeforeOutage() {
    peerClockErrors.remove("c");
    runFor(Duration.ofSeconds(10));
    advanceClock(Duration.ofMinutes(20));
    peerClockErrors.clear();
  }

  private void setAllClockErrors(Duration error) {
    wallClockOffsetMillis = INITIAL_WALL_MILLIS + error.toMillis();
    peerClockErrors.replaceAll((region, previous) -> error);
    runFor(Duration.ofSeconds(3));
  }

  private void startSleep() {
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(SLEEP_DURATION));
    sleepEndMillis = getTrueWallMillis() + SLEEP_DURATION.toMillis();
  }

  private void assertSleepEndsOnTime() {
    runFor(Duration.ofMillis(sleepEndMillis - 1 - getTrueWallMillis()));
    assertThat(getOutcomes()).isEmpty();
    runFor(Duration.ofMillis(20));
    assertThat(getOutcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  private void assertCalendarTimeIsTrue() {
    startTask("probe");
    TaskSnapshot probe = getSnapshot("probe");
    assertThat(probe.getSummary().getStartedAtMillis()).isEqualTo(getTrueWallMillis());
    assertThat(probe.getEvents(0).getTimeMillis()).isEqualTo(getTrueWallMillis());
  }
}
