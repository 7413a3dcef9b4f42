package dev.baton.core.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The commit latency that the network needs. A server's shards share it, because a leader that is
 * elected under load has never seen an undelayed commit. It is thread-safe.
 */
public final class MinimumCommitLatency {
  /** Lets the minimum follow a lasting change, such as the loss of the nearer follower. */
  private static final long RISE_NANOS_PER_MILLISECOND = 2_000;

  private long minLatencyNanos = Long.MAX_VALUE / 2;
  private long lastSampleMillis;

  /** Returns by how much {@code latencyNanos} exceeds the minimum. */
  public synchronized long recordSample(long latencyNanos, long nowNanos) {
    long nowMillis = NANOSECONDS.toMillis(nowNanos);
    long riseNanos = (nowMillis - lastSampleMillis) * RISE_NANOS_PER_MILLISECOND;
    lastSampleMillis = nowMillis;
    minLatencyNanos = Math.min(latencyNanos, minLatencyNanos + riseNanos);
    return latencyNanos - minLatencyNanos;
  }
}
