package dev.baton.server.http.document;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Formats times as {@link Instant#toString} does. A status has two for each step. */
final class Timestamps {
  private static final int MILLIS_PER_MINUTE = (int) MINUTES.toMillis(1);
  private static final int CACHED_MINUTE_COUNT = 1 << 10;

  /** {@code text} ends with the colon before the seconds. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Minute(long epochMinute, byte[] text) {}

  /** By the low bits of the minute. Threads race harmlessly, because the entries are immutable. */
  private static final @Nullable Minute[] MINUTES_BY_INDEX = new Minute[CACHED_MINUTE_COUNT];

  private Timestamps() {}

  /** Returns ASCII. */
  static byte[] formatTime(long epochMillis) {
    byte[] prefix = formatMinute(Math.floorDiv(epochMillis, MILLIS_PER_MINUTE));
    int millis = Math.floorMod(epochMillis, MILLIS_PER_MINUTE);
    boolean hasFraction = millis % 1000 != 0;
    byte[] text = Arrays.copyOf(prefix, prefix.length + (hasFraction ? "00.000Z" : "00Z").length());
    writeDigits(text, prefix.length, 2, millis / 1000);
    if (hasFraction) {
      text[prefix.length + 2] = '.';
      writeDigits(text, prefix.length + 3, 3, millis % 1000);
    }
    text[text.length - 1] = 'Z';
    return text;
  }

  private static byte[] formatMinute(long epochMinute) {
    int index = Math.floorMod(epochMinute, CACHED_MINUTE_COUNT);
    Minute minute = MINUTES_BY_INDEX[index];
    if (minute == null || minute.epochMinute() != epochMinute) {
      var time = LocalDateTime.ofEpochSecond(MINUTES.toSeconds(epochMinute), 0, ZoneOffset.UTC);
      minute = new Minute(epochMinute, (time + ":").getBytes(US_ASCII));
      MINUTES_BY_INDEX[index] = minute;
    }
    return minute.text();
  }

  private static void writeDigits(byte[] text, int offset, int digitCount, int number) {
    for (int index = offset + digitCount - 1; index >= offset; index--, number /= 10) {
      text[index] = (byte) ('0' + number % 10);
    }
  }
}
