package dev.baton.benchmarks.features;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Times the requests for schedules, and the start of many that are due in the same minute. */
record ScheduleBenchmark(Environment environment, int repeatCount) {
  private static final String YEARLY = "0 0 1 1 *";

  void measureCounts(List<Integer> scheduleCounts) throws Exception {
    for (int scheduleCount : scheduleCounts) {
      environment.timings().measureIdleUse();
      measureSchedules(scheduleCount);
    }
  }

  private void measureSchedules(int scheduleCount) throws Exception {
    Timings timings = environment.timings();
    HttpInterface http = environment.http();
    String size = scheduleCount + " schedules";
    String prefix = "schedule-" + scheduleCount + "-";
    timings.measureConcurrentRequests(
        "Create", size, scheduleCount, index -> http.putSchedule(prefix + index, YEARLY));
    for (var user : Iterables.filter(environment.interfaces(), UserInterface.Client.class)) {
      timings.measureInSequence(
          "List all",
          user.getName(),
          size,
          repeatCount,
          _ -> UserInterface.checkCount(user.countSchedules(), scheduleCount));
      timings.measureInSequence(
          "Create",
          user.getName(),
          size,
          repeatCount,
          index -> user.putSchedule("extra-" + index, YEARLY));
      timings.measureInSequence(
          "Delete",
          user.getName(),
          size,
          repeatCount,
          index -> user.deleteSchedule("extra-" + index));
    }
    ZonedDateTime due =
        ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(70).truncatedTo(ChronoUnit.MINUTES);
    String cron = due.getMinute() + " " + due.getHour() + " * * *";
    Concurrency.runAll(
        scheduleCount, Concurrency.THREAD_COUNT, index -> http.putSchedule(prefix + index, cron));
    Thread.sleep(Duration.between(Instant.now(), due));
    timings.measureOnce(
        "From a common due time until all have started",
        "HTTP",
        size,
        () ->
            Concurrency.waitUntil(
                "every schedule has started a task",
                () ->
                    !http.listItems("schedules", "", "last_task_id", Integer.MAX_VALUE)
                        .contains(null)));
    timings.measureConcurrentRequests(
        "Delete", size, scheduleCount, index -> http.deleteSchedule(prefix + index));
  }
}
