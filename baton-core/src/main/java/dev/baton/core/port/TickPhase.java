package dev.baton.core.port;

import static dev.baton.core.port.BatchInterval.TICK_NANOS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The instants within a tick at which a busy server's threads run. They are in the order in which a
 * provider's reply reaches the task's next step, so a batch waits once and not at each thread. See
 * journal/tick-phases.md.
 */
public enum TickPhase {
  /** The gateway and the HTTP API read and write their sockets. */
  SOCKETS(TICK_NANOS / 2, MICROSECONDS.toNanos(-1_000)),
  /** The shard threads poll their queues. They run twice as often, so that commits wait less. */
  SHARDS(TICK_NANOS / 4, 0),
  /** A frame leaves for each worker, which has until the next tick to answer it. */
  WORKER_FRAMES(TICK_NANOS / 2, MICROSECONDS.toNanos(500));

  private final long periodNanos;
  private final long offsetNanos;

  TickPhase(long periodNanos, long offsetNanos) {
    this.periodNanos = periodNanos;
    this.offsetNanos = offsetNanos;
  }

  /**
   * Returns the time from {@code nowNanos} to the next instant of this phase, which is positive.
   */
  public long getDelayNanos(long nowNanos) {
    long period = BatchInterval.getMode(nowNanos) % 2 == 1 ? 2 * periodNanos : periodNanos;
    long offset = period == periodNanos ? offsetNanos : 2 * offsetNanos;
    return period - Math.floorMod(nowNanos - offset, period);
  }
}
