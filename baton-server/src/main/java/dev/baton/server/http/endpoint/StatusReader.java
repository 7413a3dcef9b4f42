package dev.baton.server.http.endpoint;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.document.StatusView;
import dev.baton.server.http.exchange.Offloading;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.function.Consumer;

/**
 * Reads and renders status documents. Every read asks the shard, and is linearizable. For a task
 * that is polled, it asks only for the events that are new since the previous read.
 */
final class StatusReader {
  private static final long MAX_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** Estimates both a cache entry's objects and a document's summary fields. */
  private static final int OVERHEAD_BYTES = 1024;

  private final ShardClient shards;
  private final Cache<CacheKey, StatusView> views =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHE_BYTES)
          .<CacheKey, StatusView>weigher((_, view) -> OVERHEAD_BYTES + view.estimateBytes())
          .build();

  private record CacheKey(String taskId, boolean includePayloads) {}

  StatusReader(ShardClient shards) {
    this.shards = shards;
  }

  Future<Buffer> readStatus(String taskId, boolean includePayloads) {
    var key = new CacheKey(taskId, includePayloads);
    StatusView emptyView = StatusView.getEmpty(includePayloads);
    // A view is kept from the second read on, so that tasks that are read once evict few others.
    StatusView cachedView = views.asMap().putIfAbsent(key, emptyView);
    return cachedView == null
        ? readAfter(emptyView, key, _ -> {})
        : readAfter(cachedView, key, view -> views.put(key, view));
  }

  // Invariant: baseView predates the query, so the shard's state includes all of its events.
  private Future<Buffer> readAfter(
      StatusView baseView, CacheKey key, Consumer<StatusView> newViewHandler) {
    return shards
        .readTask(
            GetTask.newBuilder()
                .setTaskId(key.taskId())
                .setFirstSequence(baseView.getNextSequence())
                .setOmitInputBodies(true),
            /* allowStale= */ false)
        .compose(
            task ->
                baseView.canApply(task)
                    ? Offloading.processBytes(
                        baseView.estimateBytes() + task.getSerializedSize(),
                        () -> renderStatus(baseView, task, newViewHandler))
                    : readAfter(StatusView.getEmpty(key.includePayloads()), key, newViewHandler));
  }

  private static Buffer renderStatus(
      StatusView baseView, TaskSnapshot task, Consumer<StatusView> newViewHandler) {
    StatusView view = baseView.applyEvents(task);
    if (task.getEventsCount() > 0) {
      newViewHandler.accept(view);
    }
    return JsonOutput.renderObject(
        OVERHEAD_BYTES + view.estimateBytes(), json -> view.writeStatus(json, task));
  }
}
