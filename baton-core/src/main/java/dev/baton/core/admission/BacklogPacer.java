package dev.baton.core.admission;

import static dev.baton.core.admission.WorkClass.BACKLOG;

import java.time.Duration;

/**
 * Releases one backlog, such as a shard's waiting calls to a provider, at the rate that the {@link
 * Allowance} leaves. It is a token bucket. Its rate starts at the stream's usual one, which the
 * cluster has carried before, and then follows the last second's rate times the growth factor. A
 * backlog that something else limits therefore saves up no rate. Not thread-safe. See
 * journal/backlog-pacing.md.
 *
 * <p>Invariant: under any pressure, the rate covers the stream's new work and drains the backlog
 * within {@link #MAX_DRAIN_SECONDS}.
 */
public final class BacklogPacer {
  /** The part of the usual rate that a pressure just above the target leaves. */
  private static final double RESERVED_USUAL_FRACTION = 0.5;

  private static final double MAX_DRAIN_SECONDS = 60;

  /** Drains a short backlog sooner, and covers the lag of the measured arrival rate. */
  private static final double ARRIVAL_RATE_MARGIN = 1.1;

  private static final double MIN_RATE_PER_SECOND = 10;

  /** Times the growth factor, the first rate of a stream without a usual one. */
  private static final double INITIAL_RATE_PER_SECOND = 5;

  private static final double BURST_SECONDS = 0.2;

  /** An overloaded thread ticks rarely, and loses no tokens up to this interval. */
  private static final double MAX_TICK_SECONDS = 1;

  private final DecayingRate recentRate = new DecayingRate(Duration.ofSeconds(1));

  private final DecayingRate arrivalRate = new DecayingRate(Duration.ofMillis(500));

  /** Runs on {@link #unpacedNanos}, so that an outage does not lower it. */
  private final DecayingRate usualRate = new DecayingRate(Duration.ofSeconds(10));

  private long unpacedNanos;
  private long updatedAtNanos;
  private int peakBacklogCount;
  private boolean isPacing;
  private boolean isUnlimited;
  private double minRatePerSecond;
  private double tokenCount;
  private double burstCount;

  public BacklogPacer(long nowNanos) {
    updatedAtNanos = nowNanos;
  }

  /** Must be called at each tick. Without {@code hasBacklog}, all work is released. */
  public void updateLimit(Allowance allowance, boolean hasBacklog, long nowNanos) {
    long elapsedNanos = nowNanos - updatedAtNanos;
    updatedAtNanos = nowNanos;
    unpacedNanos += isPacing ? 0 : elapsedNanos;
    isPacing = hasBacklog;
    isUnlimited = allowance.equals(Allowance.UNLIMITED);
    double ratePerSecond = computeRatePerSecond(allowance);
    burstCount = ratePerSecond * Math.clamp(elapsedNanos / 1e9, BURST_SECONDS, MAX_TICK_SECONDS);
    tokenCount = Math.min(burstCount, tokenCount + ratePerSecond * elapsedNanos / 1e9);
  }

  /** Returns whether the backlog uses the whole rate, so that nothing else limits it. */
  public boolean isLimiting() {
    return isPacing() && tokenCount < burstCount / 2;
  }

  private boolean isPacing() {
    return isPacing && !isUnlimited;
  }

  /** Sets the current size of the backlog, of which 0 ends it. */
  public void setBacklogCount(int count) {
    peakBacklogCount = count == 0 ? 0 : Math.max(peakBacklogCount, count);
  }

  /** Counts new work of the stream, whether it is released at once or joins the backlog. */
  public void recordArrival() {
    arrivalRate.recordEvent(updatedAtNanos);
  }

  public boolean canRelease() {
    return !isPacing() || tokenCount >= 1;
  }

  /** For work that outranks the whole backlog. It borrows the tokens that the backlog gets next. */
  public boolean canReleaseWithPriority() {
    return !isPacing() || tokenCount >= 1 - burstCount;
  }

  /** Must be called for all work of the stream, also without a backlog. */
  public void recordRelease() {
    recentRate.recordEvent(updatedAtNanos);
    if (isPacing()) {
      tokenCount--;
    } else {
      usualRate.recordEvent(unpacedNanos);
    }
  }

  /**
   * Guarantees a rate under any pressure, for a stream whose usual work does not pass this pacer.
   */
  public void setMinRatePerSecond(double ratePerSecond) {
    minRatePerSecond = ratePerSecond;
  }

  private double computeRatePerSecond(Allowance allowance) {
    double growthFactor =
        Math.min(allowance.getGrowthFactor(BACKLOG), allowance.getBacklogGrowthLimit());
    double usualFraction =
        Math.clamp(growthFactor, RESERVED_USUAL_FRACTION * allowance.getShare(BACKLOG), 1);
    double baseRate =
        Math.max(
            usualFraction * usualRate.getRatePerSecond(unpacedNanos),
            allowance.getGrowthFactor(BACKLOG) * INITIAL_RATE_PER_SECOND);
    double surgeRate = growthFactor * recentRate.getRatePerSecond(updatedAtNanos);
    double guaranteedRate =
        ARRIVAL_RATE_MARGIN * arrivalRate.getRatePerSecond(updatedAtNanos)
            + Math.max(MIN_RATE_PER_SECOND, peakBacklogCount / MAX_DRAIN_SECONDS);
    return Math.max(Math.max(minRatePerSecond, guaranteedRate), Math.max(baseRate, surgeRate));
  }
}
