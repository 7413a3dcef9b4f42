package dev.baton.harness.load;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The one thread that owns the generator's state. Its first exception stops the generator. It runs
 * its actions once in each tick, so that submitting one costs no thread wake-up.
 */
final class GeneratorThread implements Executor, AutoCloseable {
  static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  private final EventExecutor executor =
      new SingleThreadEventExecutor(null, new DefaultThreadFactory("load-generator", true), true) {
        @Override
        protected void run() {
          while (!confirmShutdown()) {
            LockSupport.parkNanos(TICK_INTERVAL.toNanos());
            runAllTasks();
          }
        }
      };
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  @Override
  public void execute(Runnable action) {
    try {
      executor.execute(guardAction(action));
    } catch (RejectedExecutionException _) {
      // Replies to open requests still arrive after close().
    }
  }

  void schedule(Duration delay, Runnable action) {
    var _ = executor.schedule(guardAction(action), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  void scheduleRepeatedly(Duration interval, Runnable action) {
    var _ =
        executor.scheduleWithFixedDelay(
            guardAction(action), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs {@code query} on the thread and waits for it. Throws if the generator has failed. */
  <T> T runQuery(Supplier<T> query) {
    T result = CompletableFuture.supplyAsync(query, executor).join();
    failure.getNow(null);
    return result;
  }

  /** Returns a future that also fails if the generator does. */
  CompletableFuture<Void> propagateFailure(CompletableFuture<Void> future) {
    return future.acceptEither(failure, _ -> {});
  }

  @Override
  public void close() {
    executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private Runnable guardAction(Runnable action) {
    return () -> {
      try {
        if (!failure.isDone()) {
          action.run();
        }
      } catch (RuntimeException e) {
        failure.completeExceptionally(e);
      }
    };
  }
}
