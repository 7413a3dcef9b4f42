package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.alipay.sofa.jraft.core.TimerManager;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * The process-wide scheduler of the library's heartbeats and retries. It moves each deadline to the
 * nearest point of one grid, so that the heartbeats of all shards share wake-ups and packets.
 */
final class AlignedScheduler extends TimerManager {
  private static final long GRID_NANOS =
      MILLISECONDS.toNanos(LibraryOptions.HEARTBEAT_INTERVAL_MILLIS);

  AlignedScheduler() {
    super(2, "raft-scheduler-");
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
    long nowNanos = System.nanoTime();
    long earliestNanos = nowNanos + Math.max(0, unit.toNanos(delay) - GRID_NANOS / 2);
    long dueNanos = earliestNanos + Math.floorMod(-earliestNanos, GRID_NANOS);
    // The longer delays are timeouts that take a node's lock, which a term's sync can hold. On this
    // pool they would delay the heartbeats of every shard.
    Runnable task =
        unit.toNanos(delay) > GRID_NANOS ? () -> Thread.startVirtualThread(command) : command;
    return super.schedule(task, dueNanos - nowNanos, NANOSECONDS);
  }

  /** Each node calls this when it stops, while the others still need the daemon threads. */
  @Override
  public void shutdown() {}
}
