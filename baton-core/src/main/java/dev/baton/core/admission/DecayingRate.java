package dev.baton.core.admission;

import java.time.Duration;

/** An exponentially weighted rate of events. Not thread-safe. */
public final class DecayingRate {
  private final double timeConstantNanos;
  private double ratePerSecond;
  private long lastEventNanos;

  public DecayingRate(Duration timeConstant) {
    timeConstantNanos = (double) timeConstant.toNanos();
  }

  public void recordEvent(long nowNanos) {
    recordEvents(1, nowNanos);
  }

  void recordEvents(int count, long nowNanos) {
    ratePerSecond = getRatePerSecond(nowNanos) + count * 1e9 / timeConstantNanos;
    lastEventNanos = nowNanos;
  }

  public double getRatePerSecond(long nowNanos) {
    return ratePerSecond * Math.exp(-Math.max(0, nowNanos - lastEventNanos) / timeConstantNanos);
  }
}
