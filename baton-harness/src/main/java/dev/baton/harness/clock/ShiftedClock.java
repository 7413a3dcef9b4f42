package dev.baton.harness.clock;

import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.function.LongSupplier;

/** The replacements for the JDK's wall clock methods. Each has the name of the one it replaces. */
public final class ShiftedClock {
  private static volatile LongSupplier offsetMillis = () -> 0;

  private ShiftedClock() {}

  static void setOffsetSource(LongSupplier source) {
    offsetMillis = source;
  }

  public static long currentTimeMillis() {
    return System.currentTimeMillis() + offsetMillis.getAsLong();
  }

  public static Instant now() {
    return Instant.now().plusMillis(offsetMillis.getAsLong());
  }

  public static InstantSource system() {
    return ShiftedClock::now;
  }

  public static Clock systemUTC() {
    return system().withZone(ZoneOffset.UTC);
  }
}
