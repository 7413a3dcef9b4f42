package dev.baton.server.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.function.Supplier;

/** Keeps large documents off the event loops, which also carry the workers' heartbeats. */
public final class Offloading {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final MemoryBudget QUEUE_BUDGET =
      new MemoryBudget(HttpLimits.DEFAULT.maxBufferedBytes());

  private Offloading() {}

  /** Runs {@code work}, whose cost is proportional to {@code byteCount}. */
  public static <T> Future<T> processBytes(int byteCount, Supplier<T> work) {
    return Future.succeededFuture()
        .compose(
            _ ->
                byteCount <= MAX_INLINE_BYTES
                    ? Future.succeededFuture(work.get())
                    : enqueueWork(byteCount, work));
  }

  private static <T> Future<T> enqueueWork(int byteCount, Supplier<T> work) {
    QUEUE_BUDGET.reserveBytes(byteCount, byteCount);
    return Vertx.currentContext()
        .executeBlocking(work::get, false)
        .andThen(_ -> QUEUE_BUDGET.releaseBytes(byteCount));
  }
}
