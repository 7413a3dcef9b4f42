package dev.baton.core.schedule;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import dev.baton.protocol.DueTime;
import dev.baton.protocol.Durations;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.protocol.StepRules;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes a schedule's due times. The cron library sees only UTC, so the rules for a change of the
 * UTC offset are those of this class. See journal/schedules.md.
 */
public final class DueTimes {
  /** A task's ID has its due time in whole seconds. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

  private static final int FIELD_COUNT = 5;

  /** The library reads SUN as 7, which cannot start a range. */
  private static final Pattern SUNDAY_RANGE_START = Pattern.compile("(?i)\\bSUN-(?!SUN)");

  private record Search(String cron, LocalDateTime after) {}

  /** A search takes up to a millisecond, and schedules that are due together often share one. */
  private static final Cache<Search, LocalDateTime> MATCHES =
      CacheBuilder.newBuilder().maximumSize(Schedules.MAX_COUNT_PER_SHARD).build();

  private final String cron;
  private final boolean matchesEveryHour;
  private final ZoneRules rules;

  private DueTimes(String cron, ZoneRules rules) {
    List<String> fields =
        Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(cron);
    checkArgument(
        fields.size() == FIELD_COUNT,
        "cron=\"%s\" is invalid, expected minute, hour, day of month, month and day of week",
        cron);
    this.cron = cron;
    matchesEveryHour = fields.get(1).equals("*");
    this.rules = rules;
  }

  /**
   * Returns the first due time after {@code nowMillis}.
   *
   * @throws IllegalArgumentException if {@code timing} is invalid or has no due time
   */
  public static DueTime computeFirst(ScheduleTiming timing, long nowMillis) {
    checkArgument(
        timing.getCron().isEmpty() != timing.getInterval().isEmpty(),
        "Exactly one of cron and interval is required");
    if (timing.getCron().isEmpty()) {
      checkArgument(timing.getTimeZone().isEmpty(), "time_zone requires cron");
      return DueTime.newBuilder().setTimeMillis(nowMillis + parseIntervalMillis(timing)).build();
    }
    ZoneRules rules = findRules(timing.getTimeZone());
    checkArgument(
        rules != null,
        "time_zone=%s is unknown, expected a name such as Europe/Lisbon",
        timing.getTimeZone());
    return new DueTimes(timing.getCron(), rules)
        .findAfter(Instant.ofEpochMilli(nowMillis), LocalDateTime.MIN);
  }

  /** Returns the first due time after both {@code previous} and {@code afterMillis}. */
  public static DueTime computeNext(ScheduleTiming timing, DueTime previous, long afterMillis) {
    long fromMillis = Math.max(previous.getTimeMillis(), afterMillis);
    if (timing.getCron().isEmpty()) {
      long intervalMillis = parseIntervalMillis(timing);
      long elapsedMillis = (fromMillis - previous.getTimeMillis()) % intervalMillis;
      return DueTime.newBuilder()
          .setTimeMillis(fromMillis - elapsedMillis + intervalMillis)
          .build();
    }
    // The leader that computed `previous` may have other rules, or a zone that this server lacks.
    ZoneOffset offset = ZoneOffset.ofTotalSeconds(previous.getUtcOffsetSeconds());
    return new DueTimes(
            timing.getCron(),
            requireNonNullElse(findRules(timing.getTimeZone()), offset.getRules()))
        .findAfter(
            Instant.ofEpochMilli(fromMillis),
            LocalDateTime.ofInstant(Instant.ofEpochMilli(previous.getTimeMillis()), offset));
  }

  private DueTime findAfter(Instant after, LocalDateTime previousLocalTime) {
    Instant due =
        matchesEveryHour ? findHourlyTime(after) : findFixedTime(after, previousLocalTime);
    return DueTime.newBuilder()
        .setTimeMillis(due.toEpochMilli())
        .setUtcOffsetSeconds(rules.getOffset(due).getTotalSeconds())
        .build();
  }

  /** Follows the elapsed time: a repeated hour is due twice, and an omitted one never. */
  private Instant findHourlyTime(Instant after) {
    Instant from = after;
    ZoneOffset offset = rules.getOffset(after);
    ZoneOffsetTransition transition = rules.nextTransition(after);
    while (true) {
      Instant due = findLocalTime(LocalDateTime.ofInstant(from, offset)).toInstant(offset);
      if (transition == null || due.isBefore(transition.getInstant())) {
        return due;
      }
      from = transition.getInstant().minusSeconds(1);
      offset = transition.getOffsetAfter();
      transition = rules.nextTransition(transition.getInstant());
    }
  }

  /** A repeated local time is due at its first occurrence, and an omitted one at the transition. */
  private Instant findFixedTime(Instant after, LocalDateTime previousLocalTime) {
    LocalDateTime localTime =
        Comparators.max(LocalDateTime.ofInstant(after, rules.getOffset(after)), previousLocalTime);
    while (true) {
      localTime = findLocalTime(localTime);
      ZoneOffsetTransition transition = rules.getTransition(localTime);
      // In an overlap, getOffset returns the offset before the transition.
      Instant due =
          transition != null && transition.isGap()
              ? transition.getInstant()
              : localTime.toInstant(rules.getOffset(localTime));
      if (due.isAfter(after)) {
        return due;
      }
    }
  }

  private LocalDateTime findLocalTime(LocalDateTime after) {
    return MATCHES
        .asMap()
        .computeIfAbsent(
            new Search(cron, after.truncatedTo(ChronoUnit.MINUTES)), DueTimes::runSearch);
  }

  private static LocalDateTime runSearch(Search search) {
    ExecutionTime expression;
    try {
      expression =
          ExecutionTime.forCron(
              PARSER.parse(SUNDAY_RANGE_START.matcher(search.cron()).replaceAll("0-")).validate());
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "cron=\"%s\" is invalid: %s".formatted(search.cron(), e.getMessage()), e);
    }
    return expression
        .nextExecution(search.after().atZone(ZoneOffset.UTC))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "cron=\"%s\" matches no date".formatted(search.cron())))
        .toLocalDateTime();
  }

  private static @Nullable ZoneRules findRules(String timeZone) {
    try {
      return ZoneId.of(timeZone).getRules();
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static long parseIntervalMillis(ScheduleTiming timing) {
    Duration interval = Durations.parseDuration(timing.getInterval());
    checkArgument(
        interval.compareTo(MIN_INTERVAL) >= 0 && interval.compareTo(StepRules.MAX_DURATION) <= 0,
        "interval=%s must be from 1s to %sd",
        timing.getInterval(),
        StepRules.MAX_DURATION.toDays());
    return interval.toMillis();
  }
}
