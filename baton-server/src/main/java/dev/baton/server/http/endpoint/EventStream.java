package dev.baton.server.http.endpoint;

import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.EventDocuments;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ApiResponse.ChunkSink;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.Offloading;
import dev.baton.server.http.exchange.RequestMemory;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;

/**
 * One task's history as server-sent events. An event's ID is its sequence number, which is the same
 * on every replica. The next read starts only after the previous events are written.
 */
final class EventStream {
  private static final String CONTENT_TYPE = "text/event-stream";
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final int EVENT_OVERHEAD_BYTES = 200;

  /** A heartbeat's read needs a quorum, so a server that is cut off ends its streams. */
  private static final int POLLS_PER_HEARTBEAT = 25;

  private final ShardClient shards;
  private final RequestMemory memory;

  private final boolean includePayloads;
  private final boolean followsTask;
  private final Promise<Void> completion = Promise.promise();
  private String taskId;
  private int nextSequence;
  private int remainingEventCount;
  private long instance;
  private long branchId;
  private long pollCount;

  EventStream(ShardClient shards, ApiRequest request) {
    this.shards = shards;
    memory = request.getMemory();
    taskId = request.getPathParameter("id");
    includePayloads = request.includesPayloads();
    followsTask = request.isEnabled("follow");
    String limit = request.getQueryValue("limit", Integer.toString(Integer.MAX_VALUE));
    remainingEventCount = ApiRequest.parseInteger("limit", limit, 1, Integer.MAX_VALUE);
    String header = request.getHeader("Last-Event-ID");
    String lastEventId = header.isEmpty() ? request.getQueryValue("after_sequence", "") : header;
    if (!lastEventId.isEmpty()) {
      nextSequence =
          ApiRequest.parseInteger("Last-Event-ID", lastEventId, 0, Integer.MAX_VALUE - 1) + 1;
    }
  }

  ApiResponse openStream() {
    return new ApiResponse.Streamed(
        CONTENT_TYPE,
        followsTask,
        sink -> {
          pollEvents(sink, /* allowStale= */ false);
          return completion.future();
        });
  }

  /** Only a linearizable read ends a stream, because the local replica may lag behind the task. */
  private void pollEvents(ChunkSink sink, boolean allowStale) {
    var read =
        GetTask.newBuilder()
            .setTaskId(taskId)
            .setFirstSequence(nextSequence)
            .setMaxEventCount(remainingEventCount)
            .setOmitInputBodies(!includePayloads)
            .setOmitUnresolvedEffects(true);
    new HistoryPager(shards, memory, read, allowStale)
        .streamPages(page -> writeEvents(sink, page))
        .onComplete(
            task -> {
              if (task.succeeded() && (!followsTask || remainingEventCount == 0)) {
                completion.complete();
              } else if (task.succeeded() && !isFinished(task.result())) {
                pollCount++;
                Vertx.currentContext()
                    .owner()
                    .setTimer(
                        POLL_INTERVAL_MILLIS,
                        _ -> pollEvents(sink, /* allowStale= */ !isHeartbeatDue()));
              } else if (allowStale || !read.getTaskId().equals(taskId)) {
                pollEvents(sink, /* allowStale= */ false);
              } else {
                completion.complete(null, task.cause());
              }
            });
  }

  private Future<Void> writeEvents(ChunkSink sink, TaskSnapshot page) {
    if (pollCount == 0) {
      instance = page.getSummary().getInstance();
      branchId = page.getBranchId();
    } else if (page.getSummary().getInstance() != instance) {
      if (page.getSummary().getInstance() > instance
          && page.getSummary().getEarlierRunCount() > 0) {
        taskId = RunIds.formatRunId(taskId, instance); // The next read has the rest of this run.
      }
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND, "The task with id=%s has expired".formatted(taskId));
    } else if (page.getBranchId() != branchId) {
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND,
          "The events of the task with id=%s may have been lost".formatted(taskId));
    }
    int eventCount = page.getEventsCount();
    if (eventCount == 0 && (isFinished(page) || !isHeartbeatDue())) {
      return Future.succeededFuture();
    }
    return Offloading.renderHistory(page.getSerializedSize(), () -> renderEvents(page))
        .compose(sink::writeChunk)
        .map(
            _ -> {
              nextSequence += eventCount;
              remainingEventCount -= eventCount;
              return null;
            });
  }

  private Buffer renderEvents(TaskSnapshot task) {
    if (task.getEventsCount() == 0) {
      return Buffer.buffer(": heartbeat\n\n");
    }
    Buffer chunk =
        Buffer.buffer(task.getSerializedSize() + task.getEventsCount() * EVENT_OVERHEAD_BYTES);
    for (HistoryEvent event : task.getEventsList()) {
      byte[] data =
          JsonOutput.renderObject(
                  event.getSerializedSize() + EVENT_OVERHEAD_BYTES,
                  json -> EventDocuments.writeEvent(json, event, includePayloads))
              .getBytes();
      // A line break would end the data field. In valid JSON it can only be whitespace.
      for (int offset = 0; offset < data.length; offset++) {
        if (data[offset] == '\n' || data[offset] == '\r') {
          data[offset] = ' ';
        }
      }
      chunk
          .appendString("id: " + event.getSequence() + "\ndata: ")
          .appendBytes(data)
          .appendString("\n\n");
    }
    return chunk;
  }

  private boolean isHeartbeatDue() {
    return pollCount % POLLS_PER_HEARTBEAT == 0;
  }

  private static boolean isFinished(TaskSnapshot task) {
    return task.getSummary().getFinishedAtMillis() != 0 && task.getOpenStepCount() == 0;
  }
}
