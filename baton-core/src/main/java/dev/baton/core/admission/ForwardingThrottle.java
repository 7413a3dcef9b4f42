package dev.baton.core.admission;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a leader's refusal without asking it, so that the server which receives a surge parses
 * and forwards little more than the leader accepts. Not thread-safe.
 */
final class ForwardingThrottle {
  /** With this window, a rate is also the count of the recent events. */
  private static final Duration WINDOW = Duration.ofSeconds(1);

  /** The excess finds out when the leader accepts more. */
  private static final double FORWARDED_PER_ACCEPTED = 1.5;

  private static final double MIN_FORWARDED_COUNT = 3;

  private final DecayingRate forwarded = new DecayingRate(WINDOW);
  private final DecayingRate accepted = new DecayingRate(WINDOW);
  private final DecayingRate refused = new DecayingRate(WINDOW);
  private @Nullable String lastRefusal;

  /** Returns null if a request is to be forwarded, and counts it. */
  @Nullable String findRefusal(long nowNanos) {
    if (refused.getRatePerSecond(nowNanos) > 1
        && forwarded.getRatePerSecond(nowNanos)
            >= MIN_FORWARDED_COUNT + FORWARDED_PER_ACCEPTED * accepted.getRatePerSecond(nowNanos)) {
      return lastRefusal;
    }
    forwarded.recordEvent(nowNanos);
    return null;
  }

  void recordResult(@Nullable String refusal, long nowNanos) {
    if (refusal == null) {
      accepted.recordEvent(nowNanos);
    } else {
      refused.recordEvent(nowNanos);
      lastRefusal = refusal;
    }
  }
}
