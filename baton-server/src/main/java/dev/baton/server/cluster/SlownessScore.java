package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a lasting delay from noise. The score grows with the time for which a delay is excessive,
 * and falls at a quarter of that rate otherwise. A move delays calls too, so a short delay must
 * last longer. See journal/slow-regions.md.
 */
final class SlownessScore {
  /** A shorter delay is never excessive. */
  static final long MIN_EXCESSIVE_MILLIS = 200;

  /** The time with a shorter delay is weighted by the square of its ratio to this one. */
  private static final double FULL_WEIGHT_MILLIS = 500;

  private static final long SLOW_SCORE_NANOS = MILLISECONDS.toNanos(800);
  private static final long MAX_SCORE_NANOS = MILLISECONDS.toNanos(1_000);

  /** One observation after a pause of this process is not proof of a lasting delay. */
  private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(300);

  private long scoreNanos;
  private long updatedAtNanos;
  private boolean slow;

  SlownessScore(long nowNanos) {
    updatedAtNanos = nowNanos;
  }

  static boolean isExcessive(long delayMillis, long peerDelayMillis) {
    return delayMillis > Math.max(MIN_EXCESSIVE_MILLIS, 2 * peerDelayMillis + 100);
  }

  /** Returns the weight, up to 1, of the time with an excessive delay of {@code delayMillis}. */
  static double computeWeight(long delayMillis) {
    return Math.pow(Math.min(1, delayMillis / FULL_WEIGHT_MILLIS), 2);
  }

  /**
   * Records the time since the last observation.
   *
   * @param weight the rate at which the score grows, or 0 if no delay is excessive
   * @param mayBecomeSlow if false, the score grows but {@link #isSlow} does not turn true
   */
  void recordObservation(double weight, boolean mayBecomeSlow, long nowNanos) {
    long stepNanos = Math.min(nowNanos - updatedAtNanos, MAX_STEP_NANOS);
    updatedAtNanos = nowNanos;
    boolean isExcessive = weight > 0;
    long changeNanos = isExcessive ? Math.round(weight * stepNanos) : -stepNanos / 4;
    scoreNanos = Math.clamp(scoreNanos + changeNanos, 0, MAX_SCORE_NANOS);
    slow = slow ? scoreNanos > 0 : mayBecomeSlow && isExcessive && scoreNanos >= SLOW_SCORE_NANOS;
  }

  /** Returns whether a delay has recently been excessive, even if only briefly. */
  boolean isDelayed() {
    return scoreNanos > 0;
  }

  boolean isSlow() {
    return slow;
  }
}
