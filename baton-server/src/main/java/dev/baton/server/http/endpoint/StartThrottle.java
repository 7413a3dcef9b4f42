package dev.baton.server.http.endpoint;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.leader.DecayingRate;
import dev.baton.core.port.MonotonicClock;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Refuses starts before they are parsed while the leaders refuse most of them. Parsing and
 * forwarding every start of a surge would delay the replies until clients time out and repeat them.
 */
final class StartThrottle {
  private static final Duration RATE_WINDOW = Duration.ofSeconds(1);

  /** The excess over the accepted rate finds out when the leaders accept more. */
  private static final double FORWARDED_STARTS_PER_ACCEPTED_START = 2;

  private static final double MIN_FORWARDED_STARTS_PER_SECOND = 20;

  private final MonotonicClock clock;
  private final DecayingRate forwardedRate = new DecayingRate(RATE_WINDOW);
  private final DecayingRate acceptedRate = new DecayingRate(RATE_WINDOW);
  private long throttledUntilMillis = Long.MIN_VALUE;

  StartThrottle(MonotonicClock clock) {
    this.clock = clock;
  }

  synchronized void checkAdmission() {
    long nowMillis = NANOSECONDS.toMillis(clock.getNanos());
    double maxRate =
        MIN_FORWARDED_STARTS_PER_SECOND
            + FORWARDED_STARTS_PER_ACCEPTED_START * acceptedRate.getRatePerSecond(nowMillis);
    if (nowMillis < throttledUntilMillis && forwardedRate.getRatePerSecond(nowMillis) >= maxRate) {
      throw new ApiException(
          ErrorCode.OVERLOADED, "The cluster is overloaded, and limits new tasks");
    }
    forwardedRate.recordEvent(nowMillis);
  }

  /** Any result other than an overload refusal counts as accepted. */
  synchronized void recordResult(@Nullable Throwable failure) {
    long nowMillis = NANOSECONDS.toMillis(clock.getNanos());
    if (failure instanceof ApiException refusal && refusal.getCode() == ErrorCode.OVERLOADED) {
      throttledUntilMillis = nowMillis + RATE_WINDOW.toMillis();
    } else {
      acceptedRate.recordEvent(nowMillis);
    }
  }
}
