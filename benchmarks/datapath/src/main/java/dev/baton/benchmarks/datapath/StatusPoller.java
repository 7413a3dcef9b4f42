package dev.baton.benchmarks.datapath;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.baton.core.Shard;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.document.StatusView;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.zip.CRC32C;

/** Renders status documents without payloads, with one shard's share of the server's view cache. */
final class StatusPoller {
  private static final int CACHE_BYTES = (64 << 20) / Shards.SHARD_COUNT;
  private static final int OVERHEAD_BYTES = 1024;

  private final Cache<String, StatusView> views =
      CacheBuilder.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<String, StatusView>weigher((_, view) -> OVERHEAD_BYTES + view.estimateBytes())
          .build();
  private final CRC32C checksum = new CRC32C();
  private final CostMeter meter;

  StatusPoller(CostMeter meter) {
    this.meter = meter;
  }

  /** Returns the checksum of all documents, which an optimization must not change. */
  long getChecksum() {
    return checksum.getValue();
  }

  void readStatus(Shard shard, String taskId) {
    StatusView emptyView = StatusView.getEmpty(/* includePayloads= */ false);
    StatusView cachedView = views.asMap().putIfAbsent(taskId, emptyView);
    StatusView baseView = cachedView == null ? emptyView : cachedView;
    var read =
        GetTask.newBuilder()
            .setTaskId(taskId)
            .setFirstSequence(baseView.getNextSequence())
            .setOmitInputBodies(true)
            .setOmitPayloads(true)
            .setPageBytes(1 << 20);
    var results = new ArrayList<QueryResult>();
    meter.runAction(
        CostMeter.Part.STATUS_ON_SHARD_THREAD,
        () -> shard.submitQuery(Query.newBuilder().setGetTask(read).build(), results::add));
    checkState(results.getFirst().hasTask(), "The shard answered %s", results);
    Buffer document =
        meter.computeValue(
            CostMeter.Part.STATUS_RENDERING,
            () -> {
              TaskSnapshot task = results.getFirst().getTask();
              StatusView view = baseView.applyEvents(task);
              if (cachedView != null && task.getEventsCount() > 0) {
                views.put(taskId, view);
              }
              return JsonOutput.renderObject(
                  OVERHEAD_BYTES + view.estimateBytes() + 2 * task.getSerializedSize(),
                  json -> view.writeStatus(json, task));
            });
    checksum.update(document.getBytes());
  }
}
