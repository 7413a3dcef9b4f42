package dev.baton.server.shard;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.core.port.BatchInterval;
import dev.baton.core.port.TickPhase;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns several shards. Its queue is bounded at the sources: by the router's and the
 * worker connections' limits, the gateway's capacity and the journal's flow control.
 */
final class ShardThread implements Executor, AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Logger logger = LoggerFactory.getLogger(ShardThread.class);

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> tickListeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean needsWakeUp = new AtomicBoolean();
  private final Thread thread;
  private volatile long nextTickNanos = System.nanoTime();
  private volatile boolean closed;
  private boolean isTickQueued; static final boolean URGENT = System.getenv("TRACE_URGENT") != null;

  ShardThread(ThreadFactory threadFactory) {
    thread = threadFactory.newThread(this::runUntilClosed);
    thread.start();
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
    tasks.add(task);
    wakeUp();
  }

  /** Runs {@code task} before those of {@link #execute}, but after earlier urgent ones. */
  void executeUrgently(Runnable task) {
    urgentTasks.add(task);
    wakeUp();
  }

  private void wakeUp() {
    if (needsWakeUp.get() && needsWakeUp.getAndSet(false)) {
      LockSupport.unpark(thread);
    }
  }

  /** Runs the queued tasks, and discards later ones. */
  @Override
  public void close() {
    execute(() -> closed = true);
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
  }

  private void runUntilClosed() {
    while (!closed) {
      // A wake-up costs more than most tasks, so a busy thread polls its queue instead. A single
      // task, such as a tick, is no sign of load.
      boolean isBusy = runQueuedTasks() > 1;
      needsWakeUp.set(!isBusy);
      if (tasks.isEmpty() && urgentTasks.isEmpty()) {
        long nowNanos = System.nanoTime();
        long untilTickNanos = nextTickNanos - nowNanos;
        LockSupport.parkNanos(
            isBusy
                ? Math.min(untilTickNanos, TickPhase.SHARDS.getDelayNanos(nowNanos))
                : untilTickNanos);
      }
      needsWakeUp.set(false);
    }
  }

  private int runQueuedTasks() {
    for (int taskCount = 0; ; taskCount++) {
      if (!isTickQueued && System.nanoTime() - nextTickNanos >= 0) {
        isTickQueued = true;
        (URGENT ? urgentTasks : tasks).add(this::runTick);
      }
      Runnable task = urgentTasks.isEmpty() ? tasks.poll() : urgentTasks.poll();
      if (task == null || closed) {
        return taskCount;
      }
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        logger.error("A task of thread={} failed", thread.getName(), e);
      }
    }
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    nextTickNanos = BatchInterval.getNextTickNanos(nowNanos);
    isTickQueued = false;
    tickListeners.forEach(Runnable::run);
    if (URGENT) nextTickNanos = BatchInterval.getNextTickNanos(System.nanoTime());
  }
}
