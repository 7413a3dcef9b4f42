package dev.baton.server.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.concurrent.CompletableFuture;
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

  /** Runs {@code work} in the request's context. It does not queue behind large histories. */
  public static <T> Future<T> processBody(int byteCount, Supplier<T> work) {
    return byteCount <= MAX_INLINE_BYTES
        ? runInline(work)
        : Vertx.currentContext().executeBlocking(work::get, false);
  }

  private static <T> Future<T> runInline(Supplier<T> work) {
    return Future.succeededFuture().map(_ -> work.get());
  }
}
