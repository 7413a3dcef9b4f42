package dev.baton.server.http.exchange;

import com.google.protobuf.MessageLite;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
<<<<<<< HEAD
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.CompletionStage;
||||||| 866e7f8
=======
import java.util.concurrent.CompletableFuture;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Keeps large documents off the event loops, which also carry the workers' heartbeats. Callers hold
 * those bytes in their {@link RequestMemory}, which bounds the queues.
 */
public final class Offloading {
  private static final int MAX_INLINE_BYTES = 256 << 10;

  /** Few threads, so that readers of large histories leave the other cores to the shards. */
  private static final Executor RENDER_EXECUTOR =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 4),
          Thread.ofPlatform().name("history-render-", 0).daemon().factory());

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

  /**
   * Runs {@code work}, whose cost is proportional to {@code byteCount}, without a Vert.x context.
   */
  public static <T> Future<T> renderHistory(int byteCount, Supplier<T> work) {
    return byteCount <= MAX_INLINE_BYTES
        ? runInline(work)
        : Future.fromCompletionStage(
            CompletableFuture.supplyAsync(work, RENDER_EXECUTOR), Vertx.currentContext());
  }

<<<<<<< HEAD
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
||||||| 866e7f8
  private static <T> Future<T> enqueueWork(int byteCount, Supplier<T> work) {
    QUEUE_BUDGET.reserveBytes(byteCount, byteCount);
    return Vertx.currentContext()
        .executeBlocking(work::get, false)
        .andThen(_ -> QUEUE_BUDGET.releaseBytes(byteCount));
=======
  /** Runs {@code work} in the request's context. It does not queue behind large histories. */
  public static <T> Future<T> processBody(int byteCount, Supplier<T> work) {
    return byteCount <= MAX_INLINE_BYTES
        ? runInline(work)
        : Vertx.currentContext().executeBlocking(work::get, false);
  }

  private static <T> Future<T> runInline(Supplier<T> work) {
    return Future.succeededFuture().map(_ -> work.get());
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
