package dev.baton.server.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns several shards. Its queue is bounded at the sources: by the router's and the
 * worker connections' limits, the gateway's capacity and the journal's flow control.
 */
final class ShardThread implements Executor, AutoCloseable {
  /**
   * The batching interval of log entries. An entry's CPU cost is nearly independent of its size,
   * and a command waits half of this interval on average.
   */
  private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(8);

  private static final Logger logger = LoggerFactory.getLogger(ShardThread.class);

  private final EventExecutor executor;
  private final List<Runnable> tickListeners = new CopyOnWriteArrayList<>();
  private volatile long nextTickNanos;

  ShardThread(ThreadFactory threadFactory) {
    executor = new DefaultEventExecutor(threadFactory);
    scheduleTick();
  }

  void addTickListener(Runnable listener) {
    tickListeners.add(listener);
  }

  void removeTickListener(Runnable listener) {
    tickListeners.remove(listener);
  }

  /** Returns for how long the next tick has been waiting behind other work. */
  Duration getLag() {
    return Duration.ofNanos(Math.max(0, System.nanoTime() - nextTickNanos));
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      logger.debug("Discarded a task after shutdown", e);
    }
  }

  // All threads tick at the same instants, so their entries share an fsync and a socket write.
  private void scheduleTick() {
    long nowNanos = System.nanoTime();
    long delayNanos = TICK_INTERVAL_NANOS - Math.floorMod(nowNanos, TICK_INTERVAL_NANOS);
    nextTickNanos = nowNanos + delayNanos;
    var _ = executor.schedule(this::runTick, delayNanos, NANOSECONDS);
  }

  private void runTick() {
    scheduleTick();
    tickListeners.forEach(Runnable::run);
  }

  @Override
  public void close() {
    executor.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
  }
}
