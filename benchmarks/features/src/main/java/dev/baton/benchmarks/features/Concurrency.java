package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Runs and awaits blocking operations. */
final class Concurrency {
  static final int THREAD_COUNT = 256;
  static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);

  /**
   * The poll interval grows to this fraction of the elapsed time, which bounds the timing error.
   */
  private static final int POLL_INTERVAL_DIVISOR = 25;

  /** One of several numbered operations. */
  interface IndexedOperation {
    void run(int index) throws Exception;
  }

  private Concurrency() {}

  /** Runs {@code operation} for each index below {@code count}, on {@code threadCount} threads. */
  static void runAll(int count, int threadCount, IndexedOperation operation) throws Exception {
    var nextIndex = new AtomicInteger();
    Callable<Void> loop =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
            operation.run(index);
          }
          return null;
        };
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(threadCount, loop))) {
        result.get();
      }
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    pollUntil(description, condition, Boolean::booleanValue);
  }

  /** Returns the first result of {@code poll} that meets {@code condition}. */
  static <T> T pollUntil(String description, Callable<T> poll, Predicate<T> condition)
      throws Exception {
    var stopwatch = Stopwatch.createStarted();
    while (true) {
      T result = poll.call();
      if (condition.test(result)) {
        return result;
      }
      checkState(
          stopwatch.elapsed().compareTo(TIMEOUT) < 0, "Timed out waiting until %s", description);
      Thread.sleep(
          Comparators.max(MIN_POLL_INTERVAL, stopwatch.elapsed().dividedBy(POLL_INTERVAL_DIVISOR)));
    }
  }
}
