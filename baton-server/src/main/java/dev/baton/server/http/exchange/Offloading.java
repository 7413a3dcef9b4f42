package dev.baton.server.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Keeps large documents off the event loops, which also carry the workers' heartbeats. Callers hold
 * those bytes in their {@link RequestMemory}, which bounds the queues.
 */
public final class Offloading {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** A parsed or rendered document can be 100 times its source, which is all the budget counts. */
  private static final long HEAP_BYTES_PER_THREAD = 1 << 30;

  private static final Executor BODY_EXECUTOR = createExecutor("large-body-", CORE_COUNT);

  /** Few threads, so that readers of large histories leave the other cores to the shards. */
  private static final Executor HISTORY_EXECUTOR =
      createExecutor("history-render-", Math.max(1, CORE_COUNT / 4));

  private Offloading() {}

  /** Runs {@code work}, whose cost is proportional to {@code byteCount}. */
  public static <T> Future<T> renderHistory(int byteCount, Supplier<T> work) {
    return runWork(HISTORY_EXECUTOR, byteCount, work);
  }

  /** Like {@link #renderHistory}, but {@code work} does not queue behind large histories. */
  public static <T> Future<T> processBody(int byteCount, Supplier<T> work) {
    return runWork(BODY_EXECUTOR, byteCount, work);
  }

  private static Executor createExecutor(String threadNamePrefix, int maxThreadCount) {
    return Executors.newFixedThreadPool(
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, maxThreadCount),
        Thread.ofPlatform().daemon().name(threadNamePrefix, 0).factory());
  }

  private static <T> Future<T> runWork(Executor executor, int byteCount, Supplier<T> work) {
    if (byteCount <= MAX_INLINE_BYTES) {
      return runInline(work);
    }
    // The work may call shards, whose futures complete on the current context.
    var context = (ContextInternal) Vertx.currentContext();
    Promise<T> result = context.promise();
    executor.execute(() -> context.dispatch(() -> runInline(work).onComplete(result)));
    return result.future();
  }

  private static <T> Future<T> runInline(Supplier<T> work) {
    return Future.succeededFuture().map(_ -> work.get());
  }
}
