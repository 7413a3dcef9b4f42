package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.leader.DecayingRate;
import dev.baton.core.leader.Load;
import dev.baton.core.leader.StartAdmission;
import dev.baton.core.port.MonotonicClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link StartAdmission} to the head of a request. Reading, parsing and forwarding every
 * start of a surge would delay the replies until clients time out and repeat them. Thread-safe.
 */
final class StartThrottle {
  /** Short, because the usual rate here is the one that the leaders accept now. */
  private static final Duration RATE_WINDOW = Duration.ofSeconds(1);

  private static final double MIN_USUAL_STARTS_PER_SECOND = 15;

  private final MonotonicClock clock;
  private final StartAdmission admission =
      new StartAdmission(RATE_WINDOW, RATE_WINDOW, MIN_USUAL_STARTS_PER_SECOND);
  private final DecayingRate refusedRate = new DecayingRate(RATE_WINDOW);

  StartThrottle(MonotonicClock clock) {
    this.clock = clock;
  }

  /** Returns the load for which a start is refused, or null if it is admitted. */
  synchronized @Nullable Load findRefusalCause(long bodyBacklogMillis) {
    long nowMillis = NANOSECONDS.toMillis(clock.getNanos());
    double refusedPerSecond = refusedRate.getRatePerSecond(nowMillis);
    double refusedPercent =
        100 * refusedPerSecond / (refusedPerSecond + admission.getUsualStartsPerSecond(nowMillis));
    Load load =
        Load.selectHigher(
            new Load(Load.Signal.REFUSED_STARTS, (long) refusedPercent),
            new Load(Load.Signal.BODY_BACKLOG, bodyBacklogMillis));
    return admission.tryAdmitStart(load, nowMillis) ? null : load;
  }

  /** Records the reply to an admitted start. Any other than a 429 counts as accepted. */
  synchronized void recordReply(int statusCode) {
    long nowMillis = NANOSECONDS.toMillis(clock.getNanos());
    if (statusCode == ErrorCode.OVERLOADED.getStatusCode()) {
      refusedRate.recordEvent(nowMillis);
    } else {
      admission.recordAcceptedStart(nowMillis);
    }
  }
}
