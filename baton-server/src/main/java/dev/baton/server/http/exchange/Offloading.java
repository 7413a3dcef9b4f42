package dev.baton.server.http.exchange;

import com.google.protobuf.MessageLite;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Keeps large documents off the event loops, which also carry the workers' heartbeats. */
public final class Offloading {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final MemoryBudget QUEUE_BUDGET =
      new MemoryBudget(HttpLimits.DEFAULT.maxBufferedBytes());

  /** A parsed or rendered document can be 100 times its source, which is all the budget counts. */
  private static final long HEAP_BYTES_PER_THREAD = 1 << 30;

  private static final Executor EXECUTOR =
      Executors.newFixedThreadPool(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
              1,
              Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().daemon().name("large-document-", 0).factory());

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

  /** Passes a message to the current context. While it waits there, it counts toward the budget. */
  public static <T extends MessageLite> Future<T> receiveMessage(CompletionStage<T> source) {
    return Future.fromCompletionStage(
            source.thenApply(Offloading::reserveMessage), Vertx.currentContext())
        .compose(reservation -> reservation)
        .andThen(
            reservation -> {
              if (reservation.succeeded()) {
                QUEUE_BUDGET.releaseBytes(reservation.result().getSerializedSize());
              }
            });
  }

  private static <T extends MessageLite> Future<T> reserveMessage(T message) {
    try {
      QUEUE_BUDGET.reserveBytes(message.getSerializedSize(), message.getSerializedSize());
      return Future.succeededFuture(message);
    } catch (ApiException e) {
      return Future.failedFuture(e);
    }
  }

  private static <T> Future<T> enqueueWork(int byteCount, Supplier<T> work) {
    QUEUE_BUDGET.reserveBytes(byteCount, byteCount);
    // The work may call shards, whose futures complete on the current context.
    var context = (ContextInternal) Vertx.currentContext();
    Promise<T> result = context.promise();
    EXECUTOR.execute(
        () ->
            context.dispatch(
                () -> Future.succeededFuture().map(_ -> work.get()).onComplete(result)));
    return result.future().andThen(_ -> QUEUE_BUDGET.releaseBytes(byteCount));
  }
}
