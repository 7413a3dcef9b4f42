package dev.baton.core.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * The rule by which a server's threads batch their work. A thread starts at most one pass in each
 * interval, so the inputs of an interval share a wake-up and its system calls. The first input
 * after an idle period is not delayed. The interval grows with the work of a pass, up to twice its
 * minimum. See journal/network-cost.md and journal/commit-batching.md.
 */
public final class BatchInterval {
  /**
   * The interval of timeouts and log entries. An entry's CPU cost is nearly independent of its
   * size, and a command waits half of this interval on average.
   */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(8);

  /** A thread that works for more than one part in this many of its time waits longer. */
  private static final int INTERVAL_TO_WORK_RATIO = 10;

  private final long minNanos;
  private long intervalNanos;

  public BatchInterval(Duration minInterval) {
    minNanos = minInterval.toNanos();
    intervalNanos = minNanos;
  }

  /** All threads tick at the same instants, so their entries share a sync and a socket write. */
  public static long getNextTickNanos(long nowNanos) {
    long tick = getTick(nowNanos);
    return nowNanos + tick - Math.floorMod(nowNanos, tick);
  }

  private static final int MODES = Integer.getInteger("modes", 1);

  public static int getMode(long nowNanos) {
    return 3 * (int) (nowNanos / 2_000_000_000L % MODES);
  }

  public static long getTick(long nowNanos) {
    return getMode(nowNanos) >= 2 ? 2 * TICK_NANOS : TICK_NANOS;
  }

  public void recordPass(long workNanos) {
    intervalNanos = Math.clamp(workNanos * INTERVAL_TO_WORK_RATIO, minNanos, 2 * minNanos);
  }

  /** Returns whether the last pass had enough work for the longest interval. */
  public boolean isAtMaximum() {
    return intervalNanos == 2 * minNanos;
  }

  /** Returns the time from the start of the last pass to the earliest start of the next one. */
  public long getNanos() {
    return intervalNanos;
  }
}
