package dev.baton.sdk;

import dev.baton.protocol.Durations;
import dev.baton.protocol.ScheduleTiming;
import java.time.Duration;
import java.time.ZoneId;

/**
 * When a schedule starts its tasks. By default a due time is skipped while the previous task has
 * not finished.
 */
public final class Schedule {
  private final ScheduleTiming timing;
  private final boolean allowsOverlap;

  private Schedule(ScheduleTiming timing, boolean allowsOverlap) {
    this.timing = timing;
    this.allowsOverlap = allowsOverlap;
  }

  /** {@code expression} has five fields: minute, hour, day of month, month and day of week. */
  public static Schedule ofCron(String expression, ZoneId timeZone) {
    return new Schedule(
        ScheduleTiming.newBuilder().setCron(expression).setTimeZone(timeZone.getId()).build(),
        false);
  }

  /** The first task is due one {@code interval}, at least a second, after the schedule is saved. */
  public static Schedule ofInterval(Duration interval) {
    return new Schedule(
        ScheduleTiming.newBuilder().setInterval(Durations.formatDuration(interval)).build(), false);
  }

  /** Returns a schedule that starts a task at every due time. */
  public Schedule withOverlapAllowed() {
    return new Schedule(timing, true);
  }

  public ScheduleTiming getTiming() {
    return timing;
  }

  public boolean allowsOverlap() {
    return allowsOverlap;
  }
}
