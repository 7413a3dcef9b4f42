package dev.baton.server.http.endpoint;

import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the rate at which one server submits the commands of bulk actions. It is thread-safe. */
final class BulkPacer {
  static final int MAX_TASKS_PER_SECOND = 1_000;
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NANOS_PER_TASK = Duration.ofSeconds(1).toNanos() / MAX_TASKS_PER_SECOND;

  private final LongSupplier clockNanos;
  private long nextBatchAtNanos;

  BulkPacer(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    nextBatchAtNanos = clockNanos.getAsLong();
  }

  /** Returns the delay after which {@code taskCount} commands may be submitted. */
  synchronized Duration reserveBatch(int taskCount) {
    long nowNanos = clockNanos.getAsLong();
    long delayNanos = Math.max(0, nextBatchAtNanos - nowNanos);
    if (delayNanos > MAX_DELAY_NANOS) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "This server's bulk actions have reached the limit of %d tasks a second"
              .formatted(MAX_TASKS_PER_SECOND));
    }
    nextBatchAtNanos = nowNanos + delayNanos + taskCount * NANOS_PER_TASK;
    return Duration.ofNanos(delayNanos);
  }
}
