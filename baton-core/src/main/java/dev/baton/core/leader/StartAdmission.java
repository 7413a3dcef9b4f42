package dev.baton.core.leader;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import java.time.Duration;

/**
 * Limits a shard's start rate by its {@link Load}. Most of a task's cost comes after its start, so
 * a surge must be refused at the first sign of queueing, while the usual rate is refused only near
 * the load's limit. See journal/overload-control.md.
 */
public final class StartAdmission {
  private static final double MIN_LIMITING_LOAD_RATIO = 0.2;

  /** The limit falls linearly from this multiple of the usual rate, to zero at full load. */
  private static final double MAX_RATE_MULTIPLE = 4;

  /** Lower rates are too irregular to compare. */
  private static final double MIN_USUAL_STARTS_PER_SECOND = 2;

  private final DecayingRate currentRate = new DecayingRate(Duration.ofSeconds(2));
  private final DecayingRate usualRate = new DecayingRate(Duration.ofSeconds(60));

  /** Followers call this too, so that a new leader knows the usual rate. */
  public void observeEntry(LogEntry entry) {
    for (Command command : entry.getCommandsList()) {
      if (command.hasStartTask()) {
        usualRate.recordEvent(entry.getTimeMillis());
      }
    }
  }

  /** An admitted start counts toward the rate limit. */
  boolean tryAdmitStart(Load load, long nowMillis) {
    double maxRate =
        Math.max(usualRate.getRatePerSecond(nowMillis), MIN_USUAL_STARTS_PER_SECOND)
            * MAX_RATE_MULTIPLE
            * (1 - load.getRatio());
    if (load.getRatio() >= MIN_LIMITING_LOAD_RATIO
        && currentRate.getRatePerSecond(nowMillis) >= maxRate) {
      return false;
    }
    currentRate.recordEvent(nowMillis);
    return true;
  }
}
