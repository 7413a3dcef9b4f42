package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Makes log entries rarer, and therefore larger, while commits take longer than the network needs.
 * An entry's CPU cost is nearly independent of its size, so this relieves the overloaded replica or
 * disk that causes the delay. See journal/peak-load.md.
 */
final class EntryPacer {
  private static final int SMOOTHING_DIVISOR = 16;
  private static final int EXCESS_LATENCY_DIVISOR = 2;
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Lets the minimum follow a lasting change, such as the loss of the nearer follower. */
  private static final int MINIMUM_DECAY_DIVISOR = 1_024;

  private long minLatencyNanos = Long.MAX_VALUE / 2;
  private long excessLatencyNanos;
  private long lastProposalNanos;

  void recordCommitLatency(long latencyNanos) {
    minLatencyNanos =
        Math.min(latencyNanos, minLatencyNanos + minLatencyNanos / MINIMUM_DECAY_DIVISOR);
    excessLatencyNanos += (latencyNanos - minLatencyNanos - excessLatencyNanos) / SMOOTHING_DIVISOR;
  }

  long getExcessLatencyNanos() {
    return excessLatencyNanos;
  }

  void recordProposal(long nowNanos) {
    lastProposalNanos = nowNanos;
  }

  /** Intervals are aligned powers of two, so that a server's shards still share their fsyncs. */
  boolean isEntryDue(long nowNanos) {
    long intervalNanos =
        Long.highestOneBit(
            Math.min(excessLatencyNanos / EXCESS_LATENCY_DIVISOR, MAX_INTERVAL_NANOS));
    return intervalNanos == 0
        || Math.floorDiv(nowNanos, intervalNanos)
            != Math.floorDiv(lastProposalNanos, intervalNanos);
  }
}
