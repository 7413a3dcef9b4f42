package dev.baton.core.leader;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import java.time.Duration;

/**
 * Limits the rate of starts by a {@link Load}. Most of a task's cost comes after its start, so a
 * surge must be refused at the first sign of queueing, while the usual rate is refused only near
 * the load's limit. Each shard's leader has one, and so has each server's API. Not thread-safe. See
 * journal/overload-control.md.
 */
public final class StartAdmission {
  private static final double MIN_LIMITING_LOAD_RATIO = 0.2;

  /** The rate limit falls linearly from this multiple of the usual rate, to zero at full load. */
  private static final double MAX_RATE_MULTIPLE = 4;

  private final DecayingRate currentRate;
  private final DecayingRate usualRate;
  private final double minUsualStartsPerSecond;

  /** Creates the admission of a shard. */
  public StartAdmission() {
    this(Duration.ofSeconds(2), Duration.ofSeconds(60), 2);
  }

  /** Rates below {@code minUsualStartsPerSecond} are too irregular to compare. */
  public StartAdmission(
      Duration currentRateWindow, Duration usualRateWindow, double minUsualStartsPerSecond) {
    currentRate = new DecayingRate(currentRateWindow);
    usualRate = new DecayingRate(usualRateWindow);
    this.minUsualStartsPerSecond = minUsualStartsPerSecond;
  }

  /** Followers call this too, so that a new leader knows the usual rate. */
  public void observeEntry(LogEntry entry) {
    for (Command command : entry.getCommandsList()) {
      if (command.hasStartTask()) {
        recordAcceptedStart(entry.getTimeMillis());
      }
    }
  }

  public void recordAcceptedStart(long nowMillis) {
    usualRate.recordEvent(nowMillis);
  }

  /** Returns the recent rate of accepted starts. */
  public double getUsualStartsPerSecond(long nowMillis) {
    return Math.max(usualRate.getRatePerSecond(nowMillis), minUsualStartsPerSecond);
  }

  /** An admitted start counts toward the rate limit. */
  public boolean tryAdmitStart(Load load, long nowMillis) {
    double maxRate = getUsualStartsPerSecond(nowMillis) * MAX_RATE_MULTIPLE * (1 - load.getRatio());
    if (load.getRatio() >= MIN_LIMITING_LOAD_RATIO
        && currentRate.getRatePerSecond(nowMillis) >= maxRate) {
      return false;
    }
    currentRate.recordEvent(nowMillis);
    return true;
  }
}
