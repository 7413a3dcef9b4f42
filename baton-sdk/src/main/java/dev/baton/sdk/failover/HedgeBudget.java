package dev.baton.sdk.failover;

import java.time.Duration;

/**
 * Limits hedges to a fraction of the recently answered requests.
 *
 * <p>Invariant: hedges never exceed {@code RESERVE_HEDGE_COUNT} plus {@code HEDGES_PER_ANSWER} for
 * each answer. Time earns none, so many clients together have the same bound.
 */
final class HedgeBudget {
  private static final double HEDGES_PER_ANSWER = 0.05;

  /** Does not expire, so that a client with few requests can hedge. */
  private static final double RESERVE_HEDGE_COUNT = 3;

  /** Holds one second of requests, which is more than a server's failure leaves unanswered. */
  private final DecayingCount surplus = new DecayingCount(Duration.ofSeconds(20));

  private double reserve = RESERVE_HEDGE_COUNT;

  void recordAnswer(long nowNanos) {
    if (reserve < RESERVE_HEDGE_COUNT) {
      reserve += HEDGES_PER_ANSWER;
    } else {
      surplus.addCount(HEDGES_PER_ANSWER, nowNanos);
    }
  }

  boolean tryAcquireHedge(long nowNanos) {
    if (surplus.getCount(nowNanos) >= 1) {
      surplus.addCount(-1, nowNanos);
    } else if (reserve >= 1) {
      reserve--;
    } else {
      return false;
    }
    return true;
  }
}
