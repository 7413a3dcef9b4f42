package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The round trip to an endpoint according to the kernel, which depends neither on how long requests
 * take nor on this process's load. It sends nothing. One thread records, and any may read.
 */
final class RoundTripMeter {
  /** Linux's shortest retransmission timeout, which has passed when it first retransmits. */
  private static final long MIN_RETRANSMISSION_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A short round trip counts as proof that the endpoint is fast at present, so it expires soon. A
   * long one must outlast the next probe, which takes several round trips.
   */
  private static final int VALID_ROUND_TRIP_COUNT = 10;

  private static final long MIN_VALIDITY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_VALIDITY_NANOS = SECONDS.toNanos(20);

  /** The state of the connection that was used last. */
  record Sample(long roundTripNanos, long sinceAcknowledgementNanos, boolean isRetransmitting) {}

  private record Measurement(long roundTripNanos, long expiresAtNanos) {}

  private volatile @Nullable Measurement latest;
  private @Nullable Long unacknowledgedSinceNanos;

  void recordSample(Sample sample, long nowNanos) {
    long roundTripNanos = sample.roundTripNanos();
    long measuredAtNanos = nowNanos - sample.sinceAcknowledgementNanos();
    if (!sample.isRetransmitting()) {
      unacknowledgedSinceNanos = null;
    } else {
      if (unacknowledgedSinceNanos == null) {
        unacknowledgedSinceNanos = nowNanos - MIN_RETRANSMISSION_NANOS;
      }
      roundTripNanos = Math.max(roundTripNanos, nowNanos - unacknowledgedSinceNanos);
      measuredAtNanos = nowNanos;
    }
    long validityNanos =
        Math.clamp(VALID_ROUND_TRIP_COUNT * roundTripNanos, MIN_VALIDITY_NANOS, MAX_VALIDITY_NANOS);
    latest = new Measurement(roundTripNanos, measuredAtNanos + validityNanos);
  }

  /** Returns nothing without recent traffic. */
  OptionalLong findRoundTripMillis(long nowNanos) {
    Measurement measurement = latest;
    return measurement == null || nowNanos - measurement.expiresAtNanos() >= 0
        ? OptionalLong.empty()
        : OptionalLong.of(NANOSECONDS.toMillis(measurement.roundTripNanos()));
  }
}
