package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.BatchInterval;
import dev.baton.core.port.MinimumCommitLatency;
import java.time.Duration;

/**
 * Decides how long the Raft thread's work may wait for more. Each delay is at most a fraction of
 * the commit latency that the network needs, so servers that are close to each other hardly wait.
 * Confined to the Raft thread. See journal/commit-batching.md.
 */
final class PassSchedule {
  /** A commit waits for three passes, for half of the interval each. */
  private static final int LATENCY_TO_INTERVAL_RATIO = 20;

  private static final int LATENCY_TO_TICK_OFFSET_RATIO = 40;
  private static final int LATENCY_TO_WRITE_DELAY_RATIO = 4;
  private static final long MAX_TICK_OFFSET_NANOS = MILLISECONDS.toNanos(1);

  /** An entry whose commit takes longer has been replaced, or its replica has stopped. */
  private static final long SAMPLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

  private static final int NO_SHARD = -1;

  private final BatchInterval interval = new BatchInterval(Duration.ofMillis(1));
  private final MinimumCommitLatency minimumLatency = new MinimumCommitLatency();
  private long latencyNanos = SAMPLE_TIMEOUT_NANOS;
  private int sampledShard = NO_SHARD;
  private long sampledIndex;
  private long sampleStartNanos;

  void recordProposal(int shard, long index, long nowNanos) {
    if (sampledShard == NO_SHARD || nowNanos - sampleStartNanos > SAMPLE_TIMEOUT_NANOS) {
      sampledShard = shard;
      sampledIndex = index;
      sampleStartNanos = nowNanos;
    }
  }

  void recordCommit(int shard, long lastIndex, long nowNanos) {
    if (shard == sampledShard && lastIndex >= sampledIndex) {
      sampledShard = NO_SHARD;
      long sampleNanos = nowNanos - sampleStartNanos;
      latencyNanos = sampleNanos - minimumLatency.recordSample(sampleNanos, nowNanos);
    }
  }

  /** Returns the earliest start of the pass after the one that has just ended. */
  long finishPass(long startNanos, long endNanos) {
    interval.recordPass(endNanos - startNanos);
    return startNanos + (BatchInterval.getMode(startNanos) % 2 + 1) * Math.min(interval.getNanos(), latencyNanos / LATENCY_TO_INTERVAL_RATIO);
  }

  /** Follows the tick of the shard threads, so that one pass takes the entries of all of them. */
  long getNextTickNanos(long nowNanos) {
    long offsetNanos = Math.min(MAX_TICK_OFFSET_NANOS, latencyNanos / LATENCY_TO_TICK_OFFSET_RATIO);
    return BatchInterval.getNextTickNanos(nowNanos - offsetNanos) + offsetNanos;
  }

  /** Returns whether a proposal may wait for the Raft thread's tick at {@code tickNanos}. */
  static boolean isTickImminent(long tickNanos, long nowNanos) {
    return tickNanos - nowNanos <= Math.floorMod(tickNanos, BatchInterval.TICK_NANOS);
  }

  /**
   * Returns how long a leader's own entries may wait for another write's sync. They are needed only
   * once a follower has acknowledged them.
   */
  long getOwnWriteDelayNanos() {
    return Math.min(
        BatchInterval.getTick(System.nanoTime()) - MAX_TICK_OFFSET_NANOS,
        latencyNanos / LATENCY_TO_WRITE_DELAY_RATIO);
  }
}
