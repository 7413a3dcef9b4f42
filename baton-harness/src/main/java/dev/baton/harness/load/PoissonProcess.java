package dev.baton.harness.load;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Poisson arrivals at a rate that may change. An arrival keeps its time if the caller is late. */
final class PoissonProcess {
  private final RandomGenerator random;
  private long currentNanos;
  // The integral of the rate from currentNanos to the next arrival.
  private double remainingIntensity;

  PoissonProcess(RandomGenerator random, long startNanos) {
    this.random = random;
    this.currentNanos = startNanos;
    this.remainingIntensity = random.nextExponential();
  }

  /** Passes the scheduled time of each arrival since the previous call to {@code handler}. */
  void advanceTo(long nowNanos, double arrivalsPerSecond, LongConsumer handler) {
    double arrivalsPerNano = arrivalsPerSecond / 1e9;
    while (remainingIntensity < (nowNanos - currentNanos) * arrivalsPerNano) {
      currentNanos += (long) (remainingIntensity / arrivalsPerNano);
      remainingIntensity = random.nextExponential();
      handler.accept(currentNanos);
    }
    remainingIntensity -= (nowNanos - currentNanos) * arrivalsPerNano;
    currentNanos = nowNanos;
  }
}
