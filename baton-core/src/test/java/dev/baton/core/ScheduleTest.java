package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SCHEDULE_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.Resource;
import dev.baton.core.schedule.Schedules;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.DeleteSchedule;
import dev.baton.protocol.GetSchedule;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.protocol.StartTask;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests schedules in one shard. No worker offers their tasks' type. */
class ScheduleTest extends ShardFixture {
  private static final String SCHEDULE_ID = "report";
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private static Command.Builder buildPut(
      String scheduleId, String interval, boolean allowsOverlap, String input) {
    StartTask.Builder start = buildStart(scheduleId).setDigest(ByteString.copyFromUtf8(input));
    start
        .getSpecificationBuilder()
        .setType("without-worker")
        .setInput(ByteString.copyFromUtf8(input));
    var timing = ScheduleTiming.newBuilder().setInterval(interval).build();
    return Command.newBuilder()
        .setPutSchedule(Schedules.buildDefinition(start.build(), timing, allowsOverlap));
  }

  private ResultCode putSchedule(String interval, boolean allowsOverlap) {
    return executeCommand(buildPut(SCHEDULE_ID, interval, allowsOverlap, "1"));
  }

  private static Command.Builder buildDeletion() {
    return Command.newBuilder()
        .setDeleteSchedule(DeleteSchedule.newBuilder().setScheduleId(SCHEDULE_ID));
  }

  private QueryResult querySchedule() {
    return executeQuery(
        Query.newBuilder().setGetSchedule(GetSchedule.newBuilder().setScheduleId(SCHEDULE_ID)));
  }

  private ScheduleRecord getSchedule() {
    return querySchedule().getSchedule().getSchedule();
  }

  private int countTasks() {
    ListTasks.Builder listing = ListTasks.newBuilder().setLimit(10_000);
    listing.getFilterBuilder().putLabels("schedule", SCHEDULE_ID);
    return executeQuery(Query.newBuilder().setListTasks(listing)).getTasks().getTasksCount();
  }

  @Test
  void startsOneTaskForEachDueTimeAcrossTakeovers() {
    assertThat(putSchedule("1m", true)).isEqualTo(RESULT_CODE_OK);
    runFor(Duration.ofSeconds(59));
    assertThat(countTasks()).isZero();

    advanceClock(Duration.ofSeconds(1));
    proposeCommands();
    takeOver();
    assertThat(countTasks()).isEqualTo(1);
    advanceClock(MINUTE.multipliedBy(3));
    takeOver();

    assertThat(countTasks()).isEqualTo(4);
    assertThat(getSchedule().getStartedCount()).isEqualTo(4);
    assertThat(getSchedule().getLastTaskId()).isEqualTo("report-20270115T080401Z-0");
  }

  @Test
  void oneTaskStandsForTheTimesMissedByOverFiveMinutes() {
    putSchedule("1m", true);

    advanceClock(Duration.ofHours(3));
    takeOver();

    assertThat(countTasks()).isEqualTo(1 + 5);
  }

  @Test
  void skipsDueTimesUntilThePreviousTaskHasFinished() {
    putSchedule("1m", false);
    runFor(MINUTE.multipliedBy(3));
    assertThat(getSchedule().getSkippedCount()).isEqualTo(2);
    assertThat(taskMetrics).containsExactly("started", "skipped", "skipped");

    executeCommand(
        Command.newBuilder()
            .setCancelTask(CancelTask.newBuilder().setTaskId(getSchedule().getLastTaskId())));
    runFor(MINUTE);

    assertThat(countTasks()).isEqualTo(2);
  }

  @Test
  void replacementKeepsTheDueTimeUnlessTheTimingChanges() {
    putSchedule("1m", true);
    runFor(Duration.ofSeconds(40));

    assertThat(executeCommand(buildPut(SCHEDULE_ID, "1m", true, "2")))
        .isEqualTo(RESULT_CODE_DUPLICATE);
    runFor(Duration.ofSeconds(20));
    assertThat(
            getSnapshot(getSchedule().getLastTaskId())
                .getEvents(0)
                .getStarted()
                .getInput()
                .toStringUtf8())
        .isEqualTo("2");
    putSchedule("1h", true);
    runFor(MINUTE.multipliedBy(59));

    assertThat(getSchedule().getStartedCount()).isEqualTo(1);
  }

  @Test
  void deletionPrecedesAStartThatIsProposedAfterIt() {
    Command.Builder put = buildPut(SCHEDULE_ID, "1m", true, "1").setRequestId(7);
    executeCommand(put);
    shard.submitCommand(buildDeletion().setRequestId(8).build(), result -> {});

    advanceClock(MINUTE);
    settle();

    assertThat(countTasks()).isZero();
    assertThat(executeCommand(put)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(buildDeletion().setRequestId(8))).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(executeCommand(buildDeletion())).isEqualTo(RESULT_CODE_SCHEDULE_NOT_FOUND);
    takeOver();
    assertThat(querySchedule().getCode()).isEqualTo(RESULT_CODE_SCHEDULE_NOT_FOUND);
  }

  @Test
  void overloadDelaysAStart() {
    putSchedule("1m", true);
    allowance = Allowance.UNLIMITED.withPressure(Resource.COMMITS, 60_000);
    runFor(MINUTE.multipliedBy(2));
    assertThat(countTasks()).isZero();

    allowance = Allowance.UNLIMITED;
    runFor(Duration.ofSeconds(10));

    assertThat(countTasks()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 3"})
  void suspectedLossHoldsDueTimesAndAnAcceptedOneSkipsThem(boolean isAccepted, int expectedCount) {
    putSchedule("1m", true);
    executeCommand(Command.newBuilder().setRecordDataLoss(DataLoss.getDefaultInstance()));
    runFor(MINUTE.multipliedBy(2));
    assertThat(countTasks()).isZero();

    executeCommand(
        Command.newBuilder()
            .setDecideDataLoss(DecideDataLoss.newBuilder().setAccepted(isAccepted)));
    runFor(MINUTE);

    assertThat(countTasks()).isEqualTo(expectedCount);
  }

  @Test
  void refusesAScheduleBeyondTheLimitOfItsShard() {
    for (int index = 0; index < Schedules.MAX_COUNT_PER_SHARD; index++) {
      executeCommand(buildPut("schedule-" + index, "1d", true, "1"));
    }

    assertThat(putSchedule("1d", true)).isEqualTo(RESULT_CODE_LIMIT_EXCEEDED);
    assertThat(executeCommand(buildPut("schedule-0", "1h", true, "1")))
        .isEqualTo(RESULT_CODE_DUPLICATE);
  }
}
