package dev.baton.server.http.endpoint;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.document.StatusView;
import dev.baton.server.http.exchange.Offloading;
import dev.baton.server.http.exchange.RequestMemory;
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

  Future<Buffer> readStatus(String taskId, boolean includePayloads, RequestMemory memory) {
    var key = new CacheKey(taskId, includePayloads);
    StatusView emptyView = StatusView.getEmpty(includePayloads);
    // A view is kept from the second read on, so that tasks that are read once evict few others.
    StatusView cachedView = views.asMap().putIfAbsent(key, emptyView);
    return cachedView == null
        ? new Read(key, emptyView, memory, _ -> {}).readDocument()
        : new Read(key, cachedView, memory, view -> views.put(key, view)).readDocument();
  }

  // Invariant: baseView predates the query, so the shard's state includes all of its events.
  private final class Read {
    private final CacheKey key;
    private final StatusView baseView;
    private final RequestMemory memory;
    private final Consumer<StatusView> newViewHandler;
    private StatusView view;

    Read(
        CacheKey key,
        StatusView baseView,
        RequestMemory memory,
        Consumer<StatusView> newViewHandler) {
      this.key = key;
      this.baseView = baseView;
      this.memory = memory;
      this.newViewHandler = newViewHandler;
      view = baseView;
    }

    Future<Buffer> readDocument() {
      var read =
          GetTask.newBuilder()
              .setTaskId(key.taskId())
              .setFirstSequence(baseView.getNextSequence())
              .setOmitInputBodies(true)
              .setOmitPayloads(!key.includePayloads());
      return new HistoryPager(shards, memory, read, /* allowStale= */ false)
          .collectPages(this::applyPage, () -> view.estimateBytes())
          .compose(
              task ->
                  baseView.canApply(task)
                      ? renderDocument(task)
                      : new Read(
                              key,
                              StatusView.getEmpty(key.includePayloads()),
                              memory,
                              newViewHandler)
                          .readDocument());
    }

    private Future<Void> applyPage(TaskSnapshot page) {
      if (!baseView.canApply(page)) {
        return Future.succeededFuture();
      }
      return Offloading.renderHistory(page.getSerializedSize(), () -> view.applyEvents(page))
          .map(
              newView -> {
                view = newView;
                return null;
              });
    }

    private Future<Buffer> renderDocument(TaskSnapshot task) {
      if (view.getNextSequence() > baseView.getNextSequence()) {
        newViewHandler.accept(view);
      }
      int documentBytes = OVERHEAD_BYTES + view.estimateBytes() + 2 * task.getSerializedSize();
      memory.reserveBytes((long) view.estimateBytes() + documentBytes);
      return Offloading.renderHistory(
          documentBytes,
          () -> JsonOutput.renderObject(documentBytes, json -> view.writeStatus(json, task)));
    }
  }
}
