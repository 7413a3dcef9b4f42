package dev.baton.core.leader;

import java.time.Duration;

/** An exponentially weighted rate of events. */
public final class DecayingRate {
  private final Duration timeConstant;
  private double ratePerSecond;
  private long lastEventMillis;

  public DecayingRate(Duration timeConstant) {
    this.timeConstant = timeConstant;
  }

  public void recordEvent(long nowMillis) {
    ratePerSecond = getRatePerSecond(nowMillis) + 1_000.0 / timeConstant.toMillis();
    lastEventMillis = nowMillis;
  }

  public double getRatePerSecond(long nowMillis) {
    double elapsedMillis = (double) Math.max(0, nowMillis - lastEventMillis);
    return ratePerSecond * Math.exp(-elapsedMillis / timeConstant.toMillis());
  }
}
