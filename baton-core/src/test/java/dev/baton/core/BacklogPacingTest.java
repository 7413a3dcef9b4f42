package dev.baton.core;

import static dev.baton.core.RecordingGateway.DEDUPLICATING;
import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.Resource;
import dev.baton.protocol.Command;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.StepDefinition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests how a leader releases waiting calls and due timers while its server is busy. */
class BacklogPacingTest extends ShardFixture {
  private static final int BACKLOG_COUNT = 1_000;
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);
  private static final Allowance SPARE_CPU = Allowance.UNLIMITED.withCpuRatio(0.5);
  private static final Allowance OVERLOADED =
      Allowance.UNLIMITED.withCpuRatio(1).withPressure(Resource.COMMITS, 1_000);

  @Test
  void releasesWaitingCallsOnlyAsCapacityAllows() {
    createCallBacklog();

    runFor(ONE_SECOND);
    assertThat(gateway.calls).hasSizeBetween(1, 20);

    allowance = SPARE_CPU;
    runFor(ONE_SECOND);
    assertThat(gateway.calls).hasSizeLessThan(BACKLOG_COUNT / 4);
    runSeconds(8);
    assertThat(gateway.calls).hasSize(BACKLOG_COUNT);
  }

  @Test
  void releasesTheOldestTasksFirstWhateverTheOrderOfTheirCalls() {
    createCallBacklog();

    runFor(ONE_SECOND);

    assertThat(listCallingTaskIds()).startsWith("task-0", "task-1", "task-2");
  }

  @Test
  void givesAReleasedTasksNextCallItsPermitAtOnce() {
    createCallBacklog();
    runFor(ONE_SECOND);
    gateway.calls.getFirst().sendAndCompleteWith(ATTEMPT_STATUS_SUCCEEDED);
    settle();
    gateway.calls.clear();

    scheduleStep("task-0", 1, buildCall("task-0", PLAIN).setName("next"));

    assertThat(listCallingTaskIds()).containsExactly("task-0");
  }

  @Test
  void delaysNoCallToAnotherProvider() {
    createCallBacklog();

    for (int index = 0; index < 200; index++) {
      startTask("other-" + index);
      scheduleStep("other-" + index, 0, buildCall("other-" + index, DEDUPLICATING));
    }

    assertThat(listCallingTaskIds()).filteredOn(id -> id.startsWith("other-")).hasSize(200);
  }

  @Test
  void commitsNothingForCallsWhileTheirProviderIsRefused() {
    createCallBacklog();
    gateway.hasCapacity = false;

    runSeconds(30);

    assertThat(committedEntries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .noneMatch(command -> command.hasGrantPermit() || command.hasReportAttempt());
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "6000, 30"})
  void catchesUpWithNewCallsInANewTermUnderAnyPressure(int outageMillis, int drainSeconds) {
    int tickCount = (outageMillis + 1_000 * drainSeconds + 500) / 50;
    int callsPerTick = 10;
    for (int index = 0; index < tickCount * callsPerTick; index++) {
      startTask("task-" + index);
    }
    takeOver();
    allowance = OVERLOADED;

    for (int tick = 0; tick < tickCount; tick++) {
      gateway.hasCapacity = tick * 50 >= outageMillis;
      for (int index = tick * callsPerTick; index < (tick + 1) * callsPerTick; index++) {
        submitUpdate(buildUpdate("task-" + index, 0, buildEffect(PLAIN)));
      }
      runFor(Duration.ofMillis(50));
    }

    assertThat(gateway.calls).hasSize(tickCount * callsPerTick);
  }

  @Test
  void drainsWaitingCallsWithinAMinuteUnderAnyPressure() {
    createCallBacklog();

    runSeconds(63);

    assertThat(gateway.calls).hasSize(BACKLOG_COUNT);
  }

  @Test
  void servesTheYoungestTaskWhileOlderOnesKeepTheBacklogFull() {
    createCallBacklog();
    String youngestId = "task-" + (BACKLOG_COUNT - 1);

    // Unlike new calls, retries do not raise the guaranteed rate.
    for (int tick = 0, index = 0; tick < 900; tick++) {
      for (; index < gateway.calls.size(); index++) {
        gateway.calls.get(index).completeWith(ATTEMPT_STATUS_NOT_SENT);
      }
      runFor(Duration.ofMillis(100));
    }

    assertThat(listCallingTaskIds()).contains(youngestId);
  }

  @Test
  void refusesStartsOnlyWhileOverloadKeepsTimersLate() {
    createTimerBacklog();
    allowance = Allowance.UNLIMITED.withCpuRatio(1).withMeanDelayMillis(300);
    advanceClock(Duration.ofMinutes(2));

    assertThat(super.startTask("refused")).isEqualTo(ResultCode.RESULT_CODE_OVERLOADED);
    allowance = SPARE_CPU;
    assertThat(super.startTask("admitted")).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void drainsLateTimersWithinAMinuteUnderAnyPressure() {
    createTimerBacklog();

    runSeconds(10 + 63);

    assertThat(countFiredTimers()).isEqualTo(BACKLOG_COUNT);
  }

  @Test
  void pacesABurstOfTimersAndFiresLaterOnesOnTime() {
    createTimerBacklog();
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofSeconds(11)));

    runSeconds(11);

    assertThat(getOutcomes()).hasSize(1);
    assertThat(countFiredTimers()).isBetween(2L, BACKLOG_COUNT / 4L);
    allowance = SPARE_CPU;
    runSeconds(10);
    assertThat(countFiredTimers()).isEqualTo(BACKLOG_COUNT + 1);
  }

  @Test
  void pacesTheTimersThatBecameDueWithoutALeader() {
    createTimerBacklog();

    advanceClock(Duration.ofMinutes(5));
    takeOver();

    assertThat(countFiredTimers()).isBetween(1L, 20L);
  }

  @Test
  void firesTheTimersThatATakeoverHasDelayedUnderAnyPressure() {
    allowance = OVERLOADED;
    for (int index = 0; index < 500; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildSleep(Duration.ofMillis(4L * index + 4)));
    }

    advanceClock(ONE_SECOND);
    takeOver();

    assertThat(countFiredTimers()).isEqualTo(500);
  }

  @Test
  void drainsLateTimersAtTheUsualRateUnderAnyPressure() {
    allowance = OVERLOADED;
    for (int index = 0; index < 4_000; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildSleep(Duration.ofMillis(10L * index + 10)));
    }

    advanceClock(Duration.ofSeconds(8));
    takeOver();
    runSeconds(5);

    assertThat(countFiredTimers()).isEqualTo(1_400);
  }

  @Test
  void keepsTheOrderOfOneTasksTimers() {
    createTimerBacklog();
    startTask(TASK_ID);
    scheduleStep(TASK_ID, 0, buildSleep(Duration.ofMillis(10_001)));
    scheduleStep(TASK_ID, 1, buildSleep(Duration.ofSeconds(15)).setName("later"));
    advanceClock(Duration.ofSeconds(14));

    runSeconds(2);
    allowance = SPARE_CPU;
    runSeconds(10);

    assertThat(getSnapshot(TASK_ID).getEventsList())
        .filteredOn(HistoryEvent::hasStepCompleted)
        .extracting(event -> event.getStepCompleted().getStepIndex())
        .containsExactly(0, 1);
  }

  /** The overload concerns the running tasks, and would refuse this start. */
  @Override
  ResultCode startTask(String taskId) {
    Allowance current = allowance;
    allowance = Allowance.UNLIMITED;
    ResultCode code = super.startTask(taskId);
    allowance = current;
    return code;
  }

  /** Leaves the gateway with capacity, and the server overloaded. */
  private void createCallBacklog() {
    allowance = OVERLOADED;
    gateway.hasCapacity = false;
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      advanceClock(Duration.ofMillis(1));
      startTask("task-" + index);
    }
    IntStream.range(0, BACKLOG_COUNT)
        .mapToObj(index -> "task-" + (BACKLOG_COUNT - 1 - index))
        .forEach(taskId -> scheduleStep(taskId, 0, buildCall(taskId, PLAIN)));
    runSeconds(5);
    gateway.hasCapacity = true;
  }

  /** The timers are due in 10 s, and the server is overloaded. */
  private void createTimerBacklog() {
    allowance = OVERLOADED;
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      startTask("task-" + index);
      scheduleStep("task-" + index, 0, buildSleep(Duration.ofSeconds(10)));
    }
  }

  private void runSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      runFor(ONE_SECOND);
    }
  }

  private long countFiredTimers() {
    return committedEntries.stream()
        .flatMap(entry -> entry.getCommandsList().stream())
        .filter(Command::hasFireTimer)
        .count();
  }

  private static StepDefinition.Builder buildCall(String taskId, String provider) {
    StepDefinition.Builder step = buildEffect(provider);
    step.getRequestBuilder().setPath("/" + taskId);
    return step;
  }

  private List<String> listCallingTaskIds() {
    return gateway.calls.stream()
        .map(call -> call.call().request().getPath().substring(1))
        .toList();
  }
}
