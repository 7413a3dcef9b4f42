package dev.baton.harness.distributed;

import dev.baton.harness.provider.ProviderControl;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Converts {@link System#nanoTime} to the run's clock, which is Unix time on the first load
 * generator.
 *
 * @param errorNanos the bound of the offset's error
 */
record ClockOffset(long offsetNanos, long errorNanos) {
  private static final int SAMPLE_COUNT = 50;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);

  /** Waits for the first load generator, and keeps the reading with the shortest round trip. */
  static ClockOffset measureOffset(Deployment deployment) throws InterruptedException {
    try (ProviderControl reference = deployment.createProviderControl(0)) {
      reference.awaitReady(READY_TIMEOUT);
      return Stream.generate(() -> sampleOffset(reference))
          .limit(SAMPLE_COUNT)
          .min(Comparator.comparingLong(ClockOffset::errorNanos))
          .orElseThrow();
    }
  }

  /** Widens the error to include a later measurement, and so the drift between the two. */
  ClockOffset includeDrift(ClockOffset later) {
    return new ClockOffset(
        offsetNanos,
        Math.max(errorNanos, Math.abs(later.offsetNanos - offsetNanos) + later.errorNanos));
  }

  private static ClockOffset sampleOffset(ProviderControl reference) {
    long sentNanos = System.nanoTime();
    long referenceNanos = reference.readClockNanos();
    long halfRoundTripNanos = (System.nanoTime() - sentNanos) / 2;
    return new ClockOffset(referenceNanos - sentNanos - halfRoundTripNanos, halfRoundTripNanos);
  }
}
