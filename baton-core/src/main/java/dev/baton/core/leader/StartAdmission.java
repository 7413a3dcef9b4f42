package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import java.time.Duration;

/**
 * Limits a shard's start rate while its commits are delayed. Most of a task's cost comes after its
 * start, so a surge must be refused at the first sign of queueing, while the usual rate is refused
 * only under a long delay. See journal/overload-control.md.
 */
public final class StartAdmission {
  private static final long MIN_LIMITING_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The limit falls linearly from this multiple of the usual rate, to zero at the maximum delay.
   */
  private static final double MAX_RATE_MULTIPLE = 4;

  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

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

  /** {@code queueingDelayNanos} is the commit latency in excess of what the network needs. */
  boolean tryAdmitStart(long queueingDelayNanos, long nowMillis) {
    double maxRate =
        Math.max(usualRate.getRatePerSecond(nowMillis), MIN_USUAL_STARTS_PER_SECOND)
            * MAX_RATE_MULTIPLE
            * (1 - (double) queueingDelayNanos / MAX_DELAY_NANOS);
    if (queueingDelayNanos >= MIN_LIMITING_DELAY_NANOS
        && currentRate.getRatePerSecond(nowMillis) >= maxRate) {
      return false;
    }
    currentRate.recordEvent(nowMillis);
    return true;
  }
}
