package dev.baton.server.http.endpoint;

import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;

import dev.baton.protocol.GetTask;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSummary;
import dev.baton.server.http.document.TaskDocuments;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.Offloading;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The requests that read tasks. */
public final class TaskQueryEndpoints {

  static final ShardListing.ItemType<TaskSummary> TASKS =
      new ShardListing.ItemType<>(
          "tasks",
          result -> result.getTasks().getTasksList(),
          result -> result.getTasks().getNextCursor(),
          TaskSummary::getCursor,
          Comparator.comparingLong(TaskSummary::getStartedAtMillis).reversed(),
          TaskDocuments::writeSummary);

  private final ShardClient shards;
  private final TaskWaits waits;
  private final StatusReader statusReader;

  public TaskQueryEndpoints(ShardClient shards, TaskWaits waits) {
    this.shards = shards;
    this.waits = waits;
    this.statusReader = new StatusReader(shards);
  }

  public Future<ApiResponse> getStatus(ApiRequest request) {
    String taskId = request.getPathParameter("id");
    shards.addShardHint(request);
    boolean includePayloads = request.includesPayloads();
    Duration timeout = TaskWaits.parseTimeout(request.getQueryValue("wait", "0s"));
    if (timeout.isZero()) {
      return readStatus(request, taskId, includePayloads);
    }
    return waits
        .awaitStop(request, taskId, List.of(), timeout, () -> checkHasStopped(request, taskId))
        .compose(
            _ -> {
              request.checkToken();
              return readStatus(request, taskId, includePayloads);
            });
  }

  private Future<ApiResponse> readStatus(
      ApiRequest request, String taskId, boolean includePayloads) {
    return statusReader
        .readStatus(taskId, includePayloads, request.getMemory())
        .map(document -> new ApiResponse.Complete(200, APPLICATION_JSON, document));
  }

  /** Reads no event, and so nothing from the disk for a live task. */
  private Future<Boolean> checkHasStopped(ApiRequest request, String taskId) {
    var read =
        GetTask.newBuilder()
            .setTaskId(taskId)
            .setFirstSequence(Integer.MAX_VALUE)
            .setOmitUnresolvedEffects(true);
    return new HistoryPager(shards, request.getMemory(), read, /* allowStale= */ false)
        .collectPages(_ -> Future.succeededFuture(), () -> 0)
        .map(task -> !TaskDocuments.isActive(task.getSummary()));
  }

  /** Concatenated Protobuf messages are one message, here a {@link TaskSnapshot}. */
  public Future<ApiResponse> exportHistory(ApiRequest request) {
    var read = GetTask.newBuilder().setTaskId(request.getPathParameter("id"));
    var pager = new HistoryPager(shards, request.getMemory(), read, /* allowStale= */ false);
    return Future.succeededFuture(
        new ApiResponse.Streamed(
            "application/x-protobuf",
            /* isOpenEnded= */ false,
            sink ->
                pager
                    .streamPages(
                        page ->
                            writeMessage(
                                sink,
                                TaskSnapshot.newBuilder()
                                    .addAllEvents(page.getEventsList())
                                    .build()))
                    .compose(
                        task ->
                            request
                                .getMemory()
                                .retryAfterRefusal(() -> writeMessage(sink, task)))));
  }

  private static Future<Void> writeMessage(ApiResponse.ChunkSink sink, TaskSnapshot part) {
    return Offloading.renderHistory(
            part.getSerializedSize(), () -> Buffer.buffer(part.toByteArray()))
        .compose(sink::writeChunk);
  }

  public Future<ApiResponse> streamEvents(ApiRequest request) {
    return Future.succeededFuture(new EventStream(shards, request).openStream());
  }

  public Future<ApiResponse> listTasks(ApiRequest request) {
    request.checkQueryNames(
        Stream.concat(TaskFilterParser.QUERY_NAMES.stream(), Stream.of("page_size", "page_token"))
            .toList());
    return ShardListing.listPage(
        shards, request, TASKS, createQueries(TaskFilterParser.parseQuery(request)));
  }

  static ShardListing.QueryFactory createQueries(TaskFilter filter) {
    return (cursor, limit) ->
        Query.newBuilder()
            .setListTasks(
                ListTasks.newBuilder().setFilter(filter).setAfter(cursor).setLimit(limit));
  }
}
