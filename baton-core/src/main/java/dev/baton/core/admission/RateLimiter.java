package dev.baton.core.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;

/**
 * Enforces an {@link Allowance} on one stream of work, such as a shard's starts. It is a token
 * bucket with the higher of two rates:
 *
 * <ul>
 *   <li>the usual rate, which is the recent demand that was admitted in full, times the class's
 *       share;
 *   <li>the rate of the last second, times the class's growth factor.
 * </ul>
 *
 * <p>Both are relative to the stream's own history, so neither depends on the cost of the work. Not
 * thread-safe.
 */
public final class RateLimiter {
  /** Covers random arrivals, and demand that grows steadily. */
  private static final double USUAL_RATE_MARGIN = 1.25;

  /** The bucket outlasts the delays of a takeover, so that it refuses nothing of the usual rate. */
  private static final double BURST_SECONDS = 3;

  private static final double MIN_BURST_COUNT = 32;

  /** Lets a rate rise from zero. */
  private static final double MIN_RATE_PER_SECOND = 2;

  /** For so long after a refusal, the admitted rate is the limit and not the demand. */
  private static final long LIMITED_PERIOD_NANOS = SECONDS.toNanos(2);

  private static final Duration USUAL_TIME_CONSTANT = Duration.ofSeconds(10);

  private final WorkClass workClass;
  private final DecayingRate recentRate = new DecayingRate(Duration.ofSeconds(1));

  /** Runs on {@link #unlimitedNanos}, so it neither learns a surge nor forgets during one. */
  private final DecayingRate usualRate = new DecayingRate(USUAL_TIME_CONSTANT);

  private long unlimitedNanos;
  private long remainingLimitedNanos;
  private long lastUpdateNanos;
  private boolean hasUpdate;
  private double tokenDeficit;

  public RateLimiter(WorkClass workClass) {
    this.workClass = workClass;
  }

  /** Returns whether one unit of work is admitted, and counts it. */
  public boolean tryAcquire(Allowance allowance, long nowNanos) {
    double elapsedSeconds = advanceTime(nowNanos) / 1e9;
    double usualPerSecond = usualRate.getRatePerSecond(unlimitedNanos);
    tokenDeficit =
        isEnforced(allowance, usualPerSecond)
            ? Math.max(0, tokenDeficit - elapsedSeconds * computeLimit(allowance, nowNanos))
            : 0;
    if (allowance.isCutOff(workClass)
        || tokenDeficit + 1 > Math.max(MIN_BURST_COUNT, BURST_SECONDS * usualPerSecond)) {
      remainingLimitedNanos = LIMITED_PERIOD_NANOS;
      return false;
    }
    tokenDeficit++;
    countWork(nowNanos);
    return true;
  }

  /** Counts work that another server has admitted, so that a new leader knows the usual rate. */
  public void recordWork(long nowNanos) {
    advanceTime(nowNanos);
    tokenDeficit = 0;
    countWork(nowNanos);
  }

  /** Without a history to compare with, only pressure shows that a rate is too high. */
  private boolean isEnforced(Allowance allowance, double usualPerSecond) {
    return allowance.isAboveTarget(workClass)
        || remainingLimitedNanos > 0
        || (unlimitedNanos >= USUAL_TIME_CONSTANT.toNanos()
            && usualPerSecond >= MIN_RATE_PER_SECOND);
  }

  private double computeLimit(Allowance allowance, long nowNanos) {
    return Math.max(
        allowance.getShare(workClass)
            * Math.max(
                MIN_RATE_PER_SECOND,
                USUAL_RATE_MARGIN * usualRate.getRatePerSecond(unlimitedNanos)),
        allowance.getGrowthFactor(workClass)
            * Math.max(MIN_RATE_PER_SECOND, recentRate.getRatePerSecond(nowNanos)));
  }

  private void countWork(long nowNanos) {
    recentRate.recordEvent(nowNanos);
    if (remainingLimitedNanos == 0) {
      usualRate.recordEvent(unlimitedNanos);
    }
  }

  /** Returns the time since the last call. */
  private long advanceTime(long nowNanos) {
    long elapsedNanos = hasUpdate ? Math.max(0, nowNanos - lastUpdateNanos) : 0;
    hasUpdate = true;
    lastUpdateNanos = nowNanos;
    long limitedNanos = Math.min(elapsedNanos, remainingLimitedNanos);
    remainingLimitedNanos -= limitedNanos;
    unlimitedNanos += elapsedNanos - limitedNanos;
    return elapsedNanos;
  }
}
