package dev.baton.server.http.endpoint;

import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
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
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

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
  private final String taskId;
  private final boolean includePayloads;
  private final boolean followsTask;
  private final Promise<Void> completion = Promise.promise();
  private int nextSequence;
  private int remainingEventCount;
  private long instance;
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

<<<<<<< HEAD
  Future<ApiResponse> openStream() {
    return readEvents().map(this::createResponse);
  }

  private ApiResponse createResponse(TaskSnapshot task) {
    if (isFinished(task) && task.getEventsCount() == 0) {
      // This status code tells an EventSource not to reconnect.
      return new ApiResponse.Complete(204, CONTENT_TYPE, Buffer.buffer());
    }
    instance = task.getSummary().getInstance();
    // The producer is retained for as long as the stream, but its first events must not be.
    Queue<TaskSnapshot> firstRead = new ArrayDeque<>(List.of(task));
||||||| 866e7f8
  Future<ApiResponse> openStream() {
    return readEvents().map(this::createResponse);
  }

  private ApiResponse createResponse(TaskSnapshot task) {
    if (isFinished(task) && task.getEventsCount() == 0) {
      // This status code tells an EventSource not to reconnect.
      return new ApiResponse.Complete(204, CONTENT_TYPE, Buffer.buffer());
    }
    instance = task.getSummary().getInstance();
=======
  ApiResponse openStream() {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    return new ApiResponse.Streamed(
        CONTENT_TYPE,
        followsTask,
        sink -> {
<<<<<<< HEAD
          continueStream(sink, firstRead.remove());
||||||| 866e7f8
          continueStream(sink, task);
=======
          pollEvents(sink);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
          return completion.future();
        });
  }

<<<<<<< HEAD
  private void continueStream(ChunkSink sink, TaskSnapshot task) {
    if (task.getSummary().getInstance() != instance) {
      completion.complete();
    } else if (isFinished(task) || !followsTask || task.getEventsCount() == remainingEventCount) {
      writeEvents(sink, task).onComplete(completion);
    } else {
      writeEvents(sink, task)
          .compose(_ -> Vertx.currentContext().owner().timer(POLL_INTERVAL_MILLIS, MILLISECONDS))
          .compose(
              _ -> {
                pollCount++;
                return readEvents();
              })
          .onSuccess(update -> continueStream(sink, update))
          .onFailure(completion::fail);
    }
  }

  /** Only a linearizable read ends a stream, because the local replica may lag behind the task. */
  private Future<TaskSnapshot> readEvents() {
    if (isHeartbeatDue()) {
      return readEvents(/* allowStale= */ false);
    }
    return readEvents(/* allowStale= */ true)
        .transform(
            read ->
                read.succeeded()
                        && read.result().getSummary().getInstance() == instance
                        && !isFinished(read.result())
                    ? Future.succeededFuture(read.result())
                    : readEvents(/* allowStale= */ false));
  }

  private Future<TaskSnapshot> readEvents(boolean allowStale) {
    return shards.readTask(
||||||| 866e7f8
  private void continueStream(ChunkSink sink, TaskSnapshot task) {
    if (task.getSummary().getInstance() != instance) {
      completion.complete();
    } else if (isFinished(task) || !followsTask || task.getEventsCount() == remainingEventCount) {
      writeEvents(sink, task).onComplete(completion);
    } else {
      writeEvents(sink, task)
          .compose(_ -> Vertx.currentContext().owner().timer(POLL_INTERVAL_MILLIS, MILLISECONDS))
          .compose(
              _ -> {
                pollCount++;
                return readEvents();
              })
          .onSuccess(update -> continueStream(sink, update))
          .onFailure(completion::fail);
    }
  }

  private Future<TaskSnapshot> readEvents() {
    return shards.readTask(
=======
  private void pollEvents(ChunkSink sink) {
    var read =
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        GetTask.newBuilder()
            .setTaskId(taskId)
            .setFirstSequence(nextSequence)
<<<<<<< HEAD
            .setMaxEventCount(remainingEventCount),
        allowStale);
||||||| 866e7f8
            .setMaxEventCount(remainingEventCount),
        /* allowStale= */ !isHeartbeatDue());
=======
            .setMaxEventCount(remainingEventCount)
            .setOmitInputBodies(!includePayloads)
            .setOmitUnresolvedEffects(true);
    new HistoryPager(shards, memory, read, /* allowStale= */ !isHeartbeatDue())
        .streamPages(page -> writeEvents(sink, page))
        .onFailure(completion::fail)
        .onSuccess(
            task -> {
              if (isFinished(task) || !followsTask || remainingEventCount == 0) {
                completion.complete();
              } else {
                pollCount++;
                Vertx.currentContext()
                    .owner()
                    .setTimer(POLL_INTERVAL_MILLIS, _ -> pollEvents(sink));
              }
            });
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  private Future<Void> writeEvents(ChunkSink sink, TaskSnapshot page) {
    if (pollCount == 0) {
      instance = page.getSummary().getInstance();
    } else if (page.getSummary().getInstance() != instance) {
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND, "The task with id=%s has expired".formatted(taskId));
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
