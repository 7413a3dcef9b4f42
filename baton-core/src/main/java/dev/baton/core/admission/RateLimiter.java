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
  /** The bucket outlasts the delays of a takeover, so that it refuses nothing of the usual rate. */
  private static final double BURST_SECONDS = 3;

  private static final double MIN_BURST_COUNT = 32;

  /** Work above the usual rate gets less of the bucket, because all of it may come due at once. */
  private static final double SURGE_BURST_SECONDS = 1;

  private static final double MIN_SURGE_BURST_COUNT = 12;

  /** Exceeds the random variation of a shard's usual rate. */
  private static final double SURGE_MULTIPLE = 1.5;

  /** Lets a rate rise from zero. */
  private static final double MIN_RATE_PER_SECOND = 2;

  /** For so long after a refusal, the admitted rate is the limit and not the demand. */
  private static final long LIMITED_PERIOD_NANOS = SECONDS.toNanos(2);

  /** The usual rate doubles in 70 s at most, so that the beginning of a surge does not raise it. */
  private static final double MAX_USUAL_GROWTH_PER_SECOND = 0.01;

  /** Until then a stream has too little history, and its mean rate is its usual one. */
  private static final long LEARNING_PERIOD_NANOS = SECONDS.toNanos(30);

  private final WorkClass workClass;
  private final DecayingRate recentRate = new DecayingRate(Duration.ofSeconds(1));

  /** Runs on {@link #unlimitedNanos}, so it neither learns a surge nor forgets during one. */
  private final DecayingRate meanRate = new DecayingRate(Duration.ofSeconds(10));

  /** Falls in a takeover by as much as the delayed requests then raise it. */
  private final DecayingRate shortTermRate = new DecayingRate(Duration.ofSeconds(4));

  private double usualRateMargin;
  private double usualLimitPerSecond = Double.POSITIVE_INFINITY;
  private double usualPerSecond = MIN_RATE_PER_SECOND;

  /** The recent rate without its bursts, each of which would otherwise raise the limit. */
  private double sustainedPerSecond = MIN_RATE_PER_SECOND;

  private long unlimitedNanos;
  private long remainingLimitedNanos;
  private long lastUpdateNanos;
  private boolean hasUpdate;
  private double tokenDeficit;

  public RateLimiter(WorkClass workClass) {
    this.workClass = workClass;
    usualRateMargin = workClass.getUsualRateMargin();
  }

  /** Replaces {@link WorkClass#getUsualRateMargin}. */
  void setUsualRateMargin(double margin) {
    usualRateMargin = margin;
  }

  /** Makes the work above {@code ratePerSecond} a surge, once the stream has a history. */
  void setMaxUsualRatePerSecond(double ratePerSecond) {
    usualLimitPerSecond = Math.max(MIN_RATE_PER_SECOND, ratePerSecond);
  }

  /** Returns whether one unit of work is admitted, and counts it. */
  public boolean tryAcquire(Allowance allowance, long nowNanos) {
    return tryAcquire(allowance, 1, nowNanos);
  }

  /** As the other method, for {@code unitCount} units, which must be at most 32. */
  boolean tryAcquire(Allowance allowance, double unitCount, long nowNanos) {
    double elapsedSeconds = advanceTime(nowNanos) / 1e9;
    double recentPerSecond = Math.max(MIN_RATE_PER_SECOND, recentRate.getRatePerSecond(nowNanos));
    if (isEnforced(allowance)) {
      boolean isLearning = unlimitedNanos < LEARNING_PERIOD_NANOS;
      // A cold server's compiler raises the mean delay whatever is admitted.
      double growthFactor =
          (isLearning ? allowance.withMeanDelayMillis(0) : allowance).getGrowthFactor(workClass);
      sustainedPerSecond =
          Math.min(
              recentPerSecond,
              sustainedPerSecond * Math.exp(Math.max(0, growthFactor - 1) * elapsedSeconds));
      // The mean of a stream that began with a flood is no usual rate.
      double margin = isLearning ? 1 : usualRateMargin;
      double limitPerSecond =
          Math.max(
              allowance.getShare(workClass) * margin * getUsualRatePerSecond(),
              growthFactor * sustainedPerSecond);
      tokenDeficit = Math.max(0, tokenDeficit - elapsedSeconds * limitPerSecond);
    } else {
      sustainedPerSecond = recentPerSecond;
      tokenDeficit = 0;
    }
    if (allowance.isCutOff(workClass) || tokenDeficit + unitCount > computeBurstCount(nowNanos)) {
      remainingLimitedNanos = LIMITED_PERIOD_NANOS;
      return false;
    }
    tokenDeficit += unitCount;
    countWork(unitCount, nowNanos);
    return true;
  }

  /** Counts work that another server has admitted, so that a new leader knows the usual rate. */
  public void recordWork(long nowNanos) {
    advanceTime(nowNanos);
    tokenDeficit = 0;
    countWork(1, nowNanos);
    sustainedPerSecond = Math.max(MIN_RATE_PER_SECOND, recentRate.getRatePerSecond(nowNanos));
  }

  private double computeBurstCount(long nowNanos) {
    boolean isSurge =
        workClass == WorkClass.START
            && shortTermRate.getRatePerSecond(nowNanos) > SURGE_MULTIPLE * getUsualRatePerSecond()
            && hasHistory();
    return isSurge
        ? Math.max(MIN_SURGE_BURST_COUNT, SURGE_BURST_SECONDS * sustainedPerSecond)
        : Math.max(MIN_BURST_COUNT, BURST_SECONDS * meanRate.getRatePerSecond(unlimitedNanos));
  }

  private double getUsualRatePerSecond() {
    return hasHistory() ? Math.min(usualPerSecond, usualLimitPerSecond) : usualPerSecond;
  }

  private boolean hasHistory() {
    return unlimitedNanos >= LEARNING_PERIOD_NANOS && usualPerSecond > 2 * MIN_RATE_PER_SECOND;
  }

  /** Without a history to compare with, only pressure shows that a rate is too high. */
  private boolean isEnforced(Allowance allowance) {
    return allowance.isAboveTarget(workClass) || remainingLimitedNanos > 0 || hasHistory();
  }

  private void countWork(double unitCount, long nowNanos) {
    recentRate.recordEvents(unitCount, nowNanos);
    shortTermRate.recordEvents(unitCount, nowNanos);
    if (remainingLimitedNanos == 0) {
      meanRate.recordEvents(unitCount, unlimitedNanos);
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
    double maxUsualPerSecond =
        unlimitedNanos < LEARNING_PERIOD_NANOS
            ? Double.POSITIVE_INFINITY
            : usualPerSecond
                * (1 + MAX_USUAL_GROWTH_PER_SECOND * (elapsedNanos - limitedNanos) / 1e9);
    usualPerSecond =
        Math.clamp(
            meanRate.getRatePerSecond(unlimitedNanos), MIN_RATE_PER_SECOND, maxUsualPerSecond);
    return elapsedNanos;
  }
}
