package dev.baton.core.admission;

/**
 * The pressure of the last seconds, which separates a lack of capacity from a takeover or a pause.
 * Not thread-safe. See journal/capacity-loss.md.
 *
 * <p>It first stops the usual starts, which would replace each task that finishes. If the running
 * tasks still exceed the capacity, it defers their timers. The excess would otherwise wait in the
 * threads' queues, where clients' requests time out behind it and are repeated.
 */
final class SustainedPressure {
  private static final double TIME_CONSTANT_NANOS = 5e9;

  /** Stops the usual starts at about half the pressure at which a short delay does. */
  private static final double WEIGHT = 2;

  /** Stops all starts. A higher ratio would let a short delay count, and prolong the recovery. */
  private static final double MAX_RATIO = 1;

  private static final double FULL_TIMER_SHARE_RATIO = 0.4;
  private static final double ZERO_TIMER_SHARE_RATIO = 0.75;

  private double currentRatio;
  private double weightedMeanRatio;
  private long lastUpdateNanos;
  private boolean hasUpdate;

  void recordPressure(Pressure pressure, long nowNanos) {
    long elapsedNanos = hasUpdate ? nowNanos - lastUpdateNanos : 0;
    hasUpdate = true;
    lastUpdateNanos = nowNanos;
    currentRatio = pressure.getRatio();
    weightedMeanRatio +=
        (Math.min(MAX_RATIO, WEIGHT * currentRatio) - weightedMeanRatio)
            * -Math.expm1(-elapsedNanos / TIME_CONSTANT_NANOS);
  }

  /** Returns the pressure ratio that limits the usual rate of starts. */
  double getStartRatio() {
    return weightedMeanRatio;
  }

  /** See {@link Allowance#getTimerShare}. It needs a pressure that has lasted and is current. */
  double computeTimerShare() {
    double ratio = Math.min(currentRatio, weightedMeanRatio);
    return Math.clamp(
        (ZERO_TIMER_SHARE_RATIO - ratio) / (ZERO_TIMER_SHARE_RATIO - FULL_TIMER_SHARE_RATIO), 0, 1);
  }
}
