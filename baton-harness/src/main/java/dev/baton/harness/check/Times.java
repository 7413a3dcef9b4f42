package dev.baton.harness.check;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Constants and arithmetic for {@link System#nanoTime} readings. */
public final class Times {
  /** The time of something that did not happen. Adding a duration to it does not overflow. */
  public static final long NEVER = Long.MAX_VALUE / 2;

  /** A time before every reading. */
  public static final long BEFORE_RUN = -NEVER;

  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1000 * MILLISECOND;

  private Times() {}

  public static boolean hasHappened(long timeNanos) {
    return timeNanos < NEVER;
  }

  public static long toEpochNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }

  public static double computeSeconds(long fromNanos, long toNanos) {
    return Times.hasHappened(toNanos)
        ? (double) (toNanos - fromNanos) / SECOND
        : Double.POSITIVE_INFINITY;
  }
}
