package dev.baton.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs periodic tasks on one thread. A task that throws is logged and runs again. */
public final class PeriodicTasks implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(PeriodicTasks.class);

  private final ScheduledExecutorService scheduler;

  public PeriodicTasks(String threadName) {
    scheduler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(threadName).daemon().factory());
  }

  public void scheduleTask(Duration interval, Runnable task) {
    scheduleDelayedTask(Duration.ZERO, interval, task);
  }

  /** Runs {@code task} for the first time after {@code initialDelay}. */
  public void scheduleDelayedTask(Duration initialDelay, Duration interval, Runnable task) {
    var _ =
        scheduler.scheduleWithFixedDelay(
            guardTask(task), initialDelay.toMillis(), interval.toMillis(), MILLISECONDS);
  }

  /** A scheduler cancels a task that throws, for example after a failed thread creation. */
  public static Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        logger.error("A periodic task failed, and will run again", e);
      }
    };
  }

  @Override
  public void close() {
    scheduler.close();
  }
}
