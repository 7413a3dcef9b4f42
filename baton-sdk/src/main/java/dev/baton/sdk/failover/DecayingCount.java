package dev.baton.sdk.failover;

import java.time.Duration;

/** A sum whose terms decay exponentially. */
final class DecayingCount {
  private final double timeConstantNanos;
  private double count;
  private long updatedAtNanos;

  DecayingCount(Duration timeConstant) {
    timeConstantNanos = timeConstant.toNanos();
  }

  void addCount(double increment, long nowNanos) {
    count = getCount(nowNanos) + increment;
    updatedAtNanos = nowNanos;
  }

  double getCount(long nowNanos) {
    return count * Math.exp(-Math.max(0, nowNanos - updatedAtNanos) / timeConstantNanos);
  }
}
