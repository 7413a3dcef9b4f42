package dev.baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

/** Tests schedules in the test kit, whose clock starts on 1 January 2030. */
class ScheduledTaskTest extends EnvironmentFixture {
  @Test
  void startsTasksAtTheirLocalTimeAcrossAChangeOfTheOffset() {
    deployCode((context, input) -> context.getCurrentTime());
    environment.advanceTime(Duration.ofDays(88));
    environment.putSchedule(
        "nightly", Schedule.ofCron("30 2 * * *", ZoneId.of("Europe/Berlin")), "test", "input");

    environment.advanceTime(Duration.ofDays(3));
    environment.deleteSchedule("nightly");
    environment.advanceTime(Duration.ofDays(3));

    assertThat(environment.listScheduledTasks("nightly"))
        .map(task -> task.awaitResult(Instant.class).toString())
        .containsExactly("2030-03-30T01:30:00Z", "2030-03-31T01:00:00Z", "2030-04-01T00:30:00Z");
  }

  @Test
  void skipsOverlappingTasksUnlessTheyAreAllowed() {
    deployCode(
        (context, input) -> {
          context.sleep("work", Duration.ofMinutes(12));
          return input;
        });
    Schedule schedule = Schedule.ofInterval(Duration.ofMinutes(5));
    environment.putSchedule("skip", schedule, "test", "input");
    environment.putSchedule("allow", schedule.withOverlapAllowed(), "test", "input");

    environment.advanceTime(Duration.ofMinutes(31));

    assertThat(environment.listScheduledTasks("skip")).hasSize(2);
    assertThat(environment.listScheduledTasks("allow")).hasSize(6);
  }
}
