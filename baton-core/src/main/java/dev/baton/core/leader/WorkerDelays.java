package dev.baton.core.leader;

import dev.baton.core.port.WorkerSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers for how long each worker has kept up with its tasks, or has not. A single report says
 * little, because a queue empties between bursts and grows in every pause of the collector.
 */
final class WorkerDelays {
  static final long MAX_DELAY_MILLIS = 30;

  /** A paused worker reports nothing. This exceeds a round trip between regions. */
  private static final long MAX_PING_DELAY_MILLIS = 400;

  private record Period(boolean isDelayed, long startNanos) {}

  private Map<WorkerSession, Period> periods = Map.of();
  private long sampledAtNanos;

  void sampleDelays(List<WorkerSession> sessions, long nowNanos) {
    Map<WorkerSession, Period> currentPeriods = new HashMap<>();
    for (WorkerSession session : sessions) {
      boolean isDelayed =
          session.getQueueingDelayMillis() > MAX_DELAY_MILLIS
              || session.getPingDelayMillis() > MAX_PING_DELAY_MILLIS;
      Period period = periods.get(session);
      currentPeriods.put(
          session,
          period != null && period.isDelayed() == isDelayed
              ? period
              : new Period(isDelayed, nowNanos));
    }
    periods = currentPeriods;
    sampledAtNanos = nowNanos;
  }

  boolean hasKeptUp(WorkerSession session, Duration duration) {
    return hasLasted(session, /* isDelayed= */ false, duration);
  }

  boolean hasBeenDelayed(WorkerSession session, Duration duration) {
    return hasLasted(session, /* isDelayed= */ true, duration);
  }

  private boolean hasLasted(WorkerSession session, boolean isDelayed, Duration duration) {
    Period period = periods.get(session);
    return period != null
        && period.isDelayed() == isDelayed
        && sampledAtNanos - period.startNanos() >= duration.toNanos();
  }
}
