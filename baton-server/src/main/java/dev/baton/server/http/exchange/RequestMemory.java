package dev.baton.server.http.exchange;

import dev.baton.server.memory.MemoryBudget;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The memory of one request: its body, then the data that it reads, then its reply. A method that
 * cannot reserve it throws an {@link ApiException} with the code OVERLOADED.
 */
public final class RequestMemory {
  /** Errors and acknowledgements are smaller, so they are never refused for lack of memory. */
  static final int MAX_UNREFUSED_BYTES = 8 << 10;

  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final MemoryBudget budget;
  private final MemoryBudget.Reservation reservation;
  private final Duration waitTimeout;
  private volatile long refusedBytes;
  private volatile boolean isAbandoned;

  RequestMemory(MemoryBudget budget, Duration waitTimeout) {
    this.budget = budget;
    this.waitTimeout = waitTimeout;
    reservation = budget.createReservation();
  }

  /** Returns whether the client has gone, so that nothing need be read for it. Thread-safe. */
  public boolean isAbandoned() {
    return isAbandoned;
  }

  void markAbandoned() {
    isAbandoned = true;
  }

  /** Reserves at least {@code totalBytes} until the next write ends. Any thread may call it. */
  public void reserveBytes(long totalBytes) {
    if (totalBytes > Math.max(MAX_UNREFUSED_BYTES, reservation.getSizeBytes())) {
      resize(totalBytes);
    }
  }

  /**
   * Repeats {@code step} after a refusal, once the refused size is available. The request waits
   * without any memory, so a step that fails must not retain its data.
   */
  public <T> Future<T> retryAfterRefusal(Supplier<Future<T>> step) {
    return runStep(step, System.nanoTime() + waitTimeout.toNanos());
  }

  void resize(long totalBytes) {
    if (!reservation.tryResize(totalBytes)) {
      refusedBytes = totalBytes;
      throw createRefusal();
    }
  }

  void forceResize(long totalBytes) {
    reservation.forceResize(totalBytes);
  }

  void release() {
    reservation.release();
  }

  private <T> Future<T> runStep(Supplier<Future<T>> step, long deadlineNanos) {
    refusedBytes = 0;
    return step.get()
        .recover(
            failure ->
                refusedBytes == 0
                    ? Future.failedFuture(failure)
                    : awaitMemory(deadlineNanos).compose(_ -> runStep(step, deadlineNanos)));
  }

  private Future<Void> awaitMemory(long deadlineNanos) {
    release();
    Promise<Void> result = Promise.promise();
    Vertx vertx = Vertx.currentContext().owner();
    long timerId =
        vertx.setPeriodic(
            RETRY_INTERVAL_MILLIS,
            _ -> {
              if (System.nanoTime() - deadlineNanos >= 0) {
                result.fail(createRefusal());
              } else if (reservation.tryResize(refusedBytes)) {
                result.complete();
              }
            });
    return result.future().andThen(_ -> vertx.cancelTimer(timerId));
  }

  private ApiException createRefusal() {
    return new ApiException(
        ErrorCode.OVERLOADED,
        "With %d bytes for this request, those in progress would exceed the server's limit of %d bytes"
            .formatted(refusedBytes, budget.getLimitBytes(refusedBytes)));
  }
}
