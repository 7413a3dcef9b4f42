package dev.baton.core.admission;

/**
 * The pressure of the last seconds, which separates a lack of capacity from a takeover or a pause.
 * Only fewer running tasks end the former. The usual rate of starts would replace each task that
 * finishes, and keep the queues at the length from which it is refused. Not thread-safe. See
 * journal/capacity-loss.md.
 */
final class SustainedPressure {
  private static final double TIME_CONSTANT_NANOS = 5e9;

  /** Stops the usual starts at about half the pressure at which a short delay does. */
  private static final double WEIGHT = 2;

  /** Stops all starts. A higher ratio would let a short delay count, and prolong the recovery. */
  private static final double MAX_RATIO = 1;

  /**
   * From here the reserve for takeovers is withheld too. A delay reaches it after 2.6 s or more.
   */
  private static final double CUTOFF_RATIO = 0.4;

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
  double computeStartRatio() {
    return Math.min(currentRatio, weightedMeanRatio) > CUTOFF_RATIO
        ? WorkClass.START.getCutoffRatio()
        : weightedMeanRatio;
  }
}
