package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.MinimumCommitLatency;

/**
 * Makes log entries rarer, and therefore larger, while commits take longer than the network needs.
 * An entry's CPU cost is nearly independent of its size, so this relieves the overloaded replica or
 * disk that causes the delay. See journal/peak-load.md.
 */
final class EntryPacer {
  private static final int SMOOTHING_DIVISOR = 16;

  private static final int EXCESS_LATENCY_DIVISOR = 2;
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(System.getenv("TRACE_URGENT") != null ? 20 : 100);

  private final MinimumCommitLatency minimumLatency;
  private long excessLatencyNanos;
  private long lastProposalNanos;

  EntryPacer(MinimumCommitLatency minimumLatency) {
    this.minimumLatency = minimumLatency;
  }

  void recordCommitLatency(long latencyNanos, long nowNanos) {
    excessLatencyNanos +=
        (minimumLatency.recordSample(latencyNanos, nowNanos) - excessLatencyNanos)
            / SMOOTHING_DIVISOR;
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
