package dev.baton.core.leader;

import dev.baton.core.state.OpenStep;

/**
 * Recognizes and paces the calls that were scheduled before this term, which began at {@code
 * startedAtNanos}.
 */
record InheritedCalls(long lastInheritedEntryMillis, long startedAtNanos) {
  /** The former leader may not have sent the calls of this last period of its term. */
  private static final long HOLD = 1_000_000 * Long.parseLong(System.getenv().getOrDefault("TRACE_HOLD", "0"));
  private static final long UNSENT_PERIOD_MILLIS = 300;

  /** Reconciles a provider's 600 calls in about a second, at 35 rounds a second. */
  private static final int QUOTA_GROWTH_PER_SECOND = 32;

  /** By then the quota has covered a shard's open calls at several times the usual latency. */
  private static final long TAKEOVER_NANOS = 2_000_000_000;

  /** Resends of a takeover replace the calls that were in flight, so they are not a backlog yet. */
  boolean isTakeoverOver(long nowNanos) {
    return nowNanos - startedAtNanos >= TAKEOVER_NANOS;
  }

  /**
   * Returns how many calls that a former leader has sent are reconciled in one round. It is low at
   * the start of a term, when the CPU is needed for calls that no provider has yet.
   */
  double computeQuota(long nowNanos) {
    nowNanos -= HOLD;
    if (nowNanos < startedAtNanos) return 0;
    return 1 + Math.floor((nowNanos - startedAtNanos) / 1e9 * QUOTA_GROWTH_PER_SECOND);
  }

  boolean isInherited(OpenStep step) {
    return step.getRecord().getScheduledAtMillis() <= lastInheritedEntryMillis;
  }

  boolean wasSentByFormerLeader(OpenStep step) {
    return step.mayHaveApplied()
        && step.getRecord().getScheduledAtMillis()
            < lastInheritedEntryMillis - UNSENT_PERIOD_MILLIS;
  }
}
