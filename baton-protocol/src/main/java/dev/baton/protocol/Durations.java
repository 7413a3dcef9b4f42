package dev.baton.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration syntax of files, options and the HTTP API: 500ms, 1.5s, 10m, 1h30m or 7d. */
public final class Durations {
  // The bounds on digits and terms keep the sum within a long of milliseconds.
  private static final Pattern TERM = Pattern.compile("(\\d{1,10}(?:\\.\\d{1,3})?)(ms|s|m|h|d)");
  private static final Pattern TERMS = Pattern.compile("(?:" + TERM + "){1,5}");

  private Durations() {}

  /**
   * Parses {@code text}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static Duration parseDuration(String text) {
    checkArgument(
        TERMS.matcher(text).matches(),
        "'%s' is not a duration such as 500ms, 30s, 10m, 24h or 7d",
        text);
    long totalMillis = 0;
    for (Matcher term = TERM.matcher(text); term.find(); ) {
      var unitMillis = BigDecimal.valueOf(getUnit(term.group(2)).toMillis());
      totalMillis += new BigDecimal(term.group(1)).multiply(unitMillis).longValue();
    }
    return Duration.ofMillis(totalMillis);
  }

  /** Returns a text such as {@code 1h30m}, without the part below a millisecond. */
  public static String formatDuration(Duration duration) {
    var text = new StringBuilder();
    long remainingMillis = duration.toMillis();
    for (String symbol : List.of("d", "h", "m", "s", "ms")) {
      long unitMillis = getUnit(symbol).toMillis();
      if (remainingMillis / unitMillis != 0) {
        text.append(remainingMillis / unitMillis).append(symbol);
      }
      remainingMillis %= unitMillis;
    }
    return text.isEmpty() ? "0ms" : text.toString();
  }

  private static Duration getUnit(String symbol) {
    return switch (symbol) {
      case "ms" -> Duration.ofMillis(1);
      case "s" -> Duration.ofSeconds(1);
      case "m" -> Duration.ofMinutes(1);
      case "h" -> Duration.ofHours(1);
      default -> Duration.ofDays(1);
    };
  }
}
