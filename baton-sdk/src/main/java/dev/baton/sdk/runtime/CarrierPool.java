package dev.baton.sdk.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resizes the JVM's virtual thread scheduler. Virtual threads are not preempted, so a few spinning
 * tasks would otherwise occupy every carrier thread.
 */
final class CarrierPool {
  private static final Logger logger = LoggerFactory.getLogger(CarrierPool.class);
  private static final String CARRIER_CLASS_NAME = "jdk.internal.misc.CarrierThread";
  private static final int MAX_EXTRA_CARRIER_COUNT = 128;
  private static final int MAX_SIGNAL_ATTEMPT_COUNT = 4;

  // Static, because all workers in a JVM share the scheduler.
  private static final AtomicInteger drainingThreadCount = new AtomicInteger();
  private static @Nullable ForkJoinPool scheduler;
  private static int totalExtraCarrierCount;

  private int extraCarrierCount;
  private int withheldCount;

  /** Keeps one additional carrier thread for each that task code occupies. Called at every tick. */
  void replaceOccupiedCarriers(int occupiedCount) {
    int change = Math.min(occupiedCount, MAX_EXTRA_CARRIER_COUNT) - extraCarrierCount;
    extraCarrierCount += change;
    if (change != 0) {
      addExtraCarriers(change);
    }
    if (extraCarrierCount > 0) {
      drainStalledQueues();
    }
  }

  /** Lowers the parallelism by up to {@code count}, instead of by the count of the last call. */
  void withholdCarriers(int count) {
    synchronized (CarrierPool.class) {
      ForkJoinPool pool = getScheduler();
      if (pool != null) {
        // Other workers in this JVM may have lowered it already.
        int availableCount = pool.getParallelism() - totalExtraCarrierCount + withheldCount - 1;
        int newCount = Math.clamp(availableCount, 0, count);
        changeParallelism(pool, withheldCount - newCount);
        withheldCount = newCount;
      }
    }
  }

  private static synchronized @Nullable ForkJoinPool getScheduler() {
    if (scheduler == null) {
      scheduler = findScheduler();
    }
    return scheduler;
  }

  private static synchronized void addExtraCarriers(int change) {
    totalExtraCarrierCount += change;
    ForkJoinPool pool = getScheduler();
    if (pool == null) {
      logger.warn(
          "Cannot replace a carrier thread that task code occupies: this JVM has no {}",
          CARRIER_CLASS_NAME);
    } else {
      changeParallelism(pool, change);
    }
  }

  private static void changeParallelism(ForkJoinPool pool, int change) {
    // The application may have lowered the parallelism since the last change.
    pool.setParallelism(Math.max(1, pool.getParallelism() + change));
    if (change > 0) {
      signalCarrier(pool, pool.getActiveThreadCount(), MAX_SIGNAL_ATTEMPT_COUNT);
    }
  }

  /**
   * The scheduler wakes a carrier thread only for a submission to an empty queue. Each submitting
   * thread has one of several queues, so new threads submit until a carrier has woken.
   */
  private static void signalCarrier(ForkJoinPool pool, int activeCount, int attemptCount) {
    Thread.ofPlatform()
        .name("baton-carrier-signal")
        .daemon()
        .start(
            () -> {
              Thread.startVirtualThread(() -> {});
              if (attemptCount > 1
                  && pool.getActiveThreadCount() <= activeCount
                  && pool.hasQueuedSubmissions()) {
                signalCarrier(pool, activeCount, attemptCount - 1);
              }
            });
  }

  /**
   * A submission to a queue with a backlog starts no carrier thread, because the pool expects an
   * active one to do that. If all are occupied, a temporary thread runs the backlog instead.
   */
  private static synchronized void drainStalledQueues() {
    ForkJoinPool pool = scheduler;
    if (pool != null
        && pool.getActiveThreadCount() + drainingThreadCount.get() <= totalExtraCarrierCount
        && (pool.hasQueuedSubmissions() || pool.getQueuedTaskCount() > 0)) {
      drainingThreadCount.incrementAndGet();
      Thread.ofPlatform()
          .name("baton-carrier")
          .daemon()
          .start(
              () -> {
                pool.awaitQuiescence(0, NANOSECONDS);
                drainingThreadCount.decrementAndGet();
              });
    }
  }

  /** The scheduler's MBean, which sets the same parallelism, exists only from Java 24. */
  static @Nullable ForkJoinPool findScheduler() {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread instanceof ForkJoinWorkerThread carrier
          && carrier.getClass().getName().equals(CARRIER_CLASS_NAME)) {
        return carrier.getPool();
      }
    }
    return null;
  }
}
