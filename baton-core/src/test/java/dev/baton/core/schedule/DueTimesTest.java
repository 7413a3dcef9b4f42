package dev.baton.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.baton.protocol.DueTime;
import dev.baton.protocol.ScheduleTiming;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DueTimesTest {
  private static ScheduleTiming createCron(String cron, String timeZone) {
    return ScheduleTiming.newBuilder().setCron(cron).setTimeZone(timeZone).build();
  }

  private static List<Instant> listDueTimes(ScheduleTiming timing, Instant after, int count) {
    return Stream.iterate(
            DueTimes.computeFirst(timing, after.toEpochMilli()),
            due -> DueTimes.computeNext(timing, due, 0))
        .limit(count)
        .map(due -> Instant.ofEpochMilli(due.getTimeMillis()))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The omitted 02:30 is due at the transition, and the repeated one once.
          30 2 * * *     | Europe/Berlin       | 2027-03-27T00:00:00Z | 03-27T01:30 03-28T01:00 03-29T00:30
          30 2 * * *     | Europe/Berlin       | 2027-10-30T00:00:00Z | 10-30T00:30 10-31T00:30 11-01T01:30
          30 2 * * *     | Europe/Berlin       | 2027-10-31T01:10:00Z | 11-01T01:30
          0,30 2,3 * * * | Europe/Berlin       | 2027-03-28T00:00:00Z | 03-28T01:00 03-28T01:30 03-29T00:00
          0 0 * * *      | America/Santiago    | 2027-09-04T00:00:00Z | 09-04T04:00 09-05T04:00 09-06T03:00
          15 2 * * *     | Australia/Lord_Howe | 2027-10-02T00:00:00Z | 10-02T15:30 10-03T15:15
          # An expression for every hour follows the elapsed time.
          30 * * * *     | Europe/Berlin       | 2027-10-30T23:00:00Z | 10-30T23:30 10-31T00:30 10-31T01:30 10-31T02:30
          0 * * * *      | Europe/Berlin       | 2027-03-27T23:30:00Z | 03-28T00:00 03-28T01:00 03-28T02:00
          0 * 1 7 *      | Europe/Berlin       | 2027-01-01T00:00:00Z | 06-30T22:00 06-30T23:00
          # Either day matches if both are restricted.
          0 9 13 * FRI   | UTC                 | 2027-01-07T00:00:00Z | 01-08T09:00 01-13T09:00 01-15T09:00
          0 0 * * 7      | UTC                 | 2027-01-07T00:00:00Z | 01-10T00:00 01-17T00:00
          0 9 * * SUN-THU | UTC                | 2027-01-07T00:00:00Z | 01-07T09:00 01-10T09:00 01-11T09:00
          0 9 * * sun-thu/2,SAT | UTC          | 2027-01-07T10:00:00Z | 01-09T09:00 01-10T09:00 01-12T09:00 01-14T09:00
          0 9 * * SAT-SUN | UTC                | 2027-01-07T00:00:00Z | 01-09T09:00 01-10T09:00 01-16T09:00
          0 0 31 * *     | UTC                 | 2027-01-31T00:00:00Z | 03-31T00:00 05-31T00:00
          """)
  void computesDueTimes(String cron, String timeZone, Instant after, String expectedTimes) {
    List<Instant> expected =
        Splitter.on(' ')
            .splitToStream(expectedTimes)
            .map(time -> Instant.parse("2027-" + time + ":00Z"))
            .toList();

    assertThat(listDueTimes(createCron(cron, timeZone), after, expected.size()))
        .isEqualTo(expected);
  }

  /** A field of an expression, and the values that it matches. */
  private record Field(String text, IntPredicate matcher) {
    static Field drawField(Random random, int minimum, int maximum) {
      int first = random.nextInt(minimum, maximum + 1);
      int last = random.nextInt(first, maximum + 1);
      int step = random.nextInt(2, 6);
      return switch (random.nextInt(6)) {
        case 0 -> new Field("" + first, value -> value == first);
        case 1 -> new Field(first + "," + last, value -> value == first || value == last);
        case 2 -> new Field(first + "-" + last, value -> value >= first && value <= last);
        case 3 ->
            new Field(
                first + "-" + last + "/" + step,
                value -> value >= first && value <= last && (value - first) % step == 0);
        case 4 -> new Field("*/" + step, value -> (value - minimum) % step == 0);
        default -> ANY;
      };
    }
  }

  private static final Field ANY = new Field("*", value -> true);

  @Test
  void libraryAgreesWithASearchOfEveryMinute() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      Field minute = Field.drawField(random, 0, 59);
      Field hour = Field.drawField(random, 0, 23);
      Field day = random.nextBoolean() ? ANY : Field.drawField(random, 1, 28);
      Field month = random.nextBoolean() ? ANY : Field.drawField(random, 1, 12);
      Field weekday = random.nextBoolean() ? ANY : Field.drawField(random, 0, 6);
      String cron =
          String.join(" ", minute.text(), hour.text(), day.text(), month.text(), weekday.text());
      Predicate<LocalDate> matchesDate =
          date -> {
            boolean matchesDay = day.matcher().test(date.getDayOfMonth());
            boolean matchesWeekday = weekday.matcher().test(date.getDayOfWeek().getValue() % 7);
            return month.matcher().test(date.getMonthValue())
                && ((day.equals(ANY) || weekday.equals(ANY))
                    ? matchesDay && matchesWeekday
                    : matchesDay || matchesWeekday);
          };
      LocalDateTime after =
          LocalDate.of(2027, 1, 1).atStartOfDay().plusSeconds(random.nextInt(100_000_000));
      List<Instant> expected =
          Stream.iterate(after.toLocalDate(), date -> date.plusDays(1))
              .filter(matchesDate)
              .flatMap(
                  date -> IntStream.range(0, 24 * 60).mapToObj(date.atStartOfDay()::plusMinutes))
              .filter(
                  time ->
                      time.isAfter(after)
                          && hour.matcher().test(time.getHour())
                          && minute.matcher().test(time.getMinute()))
              .limit(20)
              .map(time -> time.toInstant(ZoneOffset.UTC))
              .toList();

      assertThat(listDueTimes(createCron(cron, "UTC"), after.toInstant(ZoneOffset.UTC), 20))
          .as("%s after %s", cron, after)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"Europe/Berlin, 2027-01-11T02:00:00Z", "Europe/Unknown, 2027-01-11T01:00:00Z"})
  void leaderWithOtherZoneDataDoesNotRepeatALocalTime(String timeZone, Instant expected) {
    // The previous leader's rules put 03:00 at an offset of two hours.
    DueTime previous =
        DueTime.newBuilder()
            .setTimeMillis(Instant.parse("2027-01-10T01:00:00Z").toEpochMilli())
            .setUtcOffsetSeconds(7_200)
            .build();

    DueTime next = DueTimes.computeNext(createCron("0 3 * * *", timeZone), previous, 0);

    assertThat(Instant.ofEpochMilli(next.getTimeMillis())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0 0 30 2 *, UTC, '', matches no date",
    "* * * *, UTC, '', is invalid",
    "60 * * * *, UTC, '', is invalid",
    "*/0 * * * *, UTC, '', is invalid",
    "* * * * *, Mars/Olympus, '', is unknown",
    "* * * * *, UTC, 5m, Exactly one",
    "'', '', '', Exactly one",
    "'', UTC, 5m, requires cron",
    "'', '', 999ms, must be from 1s",
    "'', '', soon, not a duration"
  })
  void refusesAnInvalidTiming(String cron, String timeZone, String interval, String message) {
    ScheduleTiming timing = createCron(cron, timeZone).toBuilder().setInterval(interval).build();

    assertThatThrownBy(() -> DueTimes.computeFirst(timing, 1_800_000_000_000L))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }
}
