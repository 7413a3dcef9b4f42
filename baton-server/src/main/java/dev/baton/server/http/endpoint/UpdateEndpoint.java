package dev.baton.server.http.endpoint;

import dev.baton.protocol.Command;
import dev.baton.protocol.Query;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.UpdateReply;
import dev.baton.protocol.UpdateRules;
import dev.baton.server.http.document.EventDocuments;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonPayload;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Sends a client's update to its task, and returns the task's answer. The leader adds an early and
 * small answer to the command's result. Any other is read like a task's status.
 */
public final class UpdateEndpoint {
  private static final String DEFAULT_WAIT = "10s";

  private final ShardClient shards;
  private final TaskWaits waits;

  public UpdateEndpoint(ShardClient shards, TaskWaits waits) {
    this.shards = shards;
    this.waits = waits;
  }

  public Future<ApiResponse> updateTask(ApiRequest request) {
    request.checkQueryNames(List.of("wait"));
    shards.addShardHint(request);
    Duration timeout = TaskWaits.parseTimeout(request.getQueryValue("wait", DEFAULT_WAIT));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    JsonPayload value = request.parsePayload();
    SignalTask key =
        SignalTask.newBuilder()
            .setTaskId(request.getPathParameter("id"))
            .setName(request.getPathParameter("name"))
            .setSignalId(request.getPathParameter("update_id"))
            .build();
    SignalTask.Builder update =
        key.toBuilder()
            .setIsUpdate(true)
            .setValue(value.source())
            .setDigest(value.digest())
            .setReplyWaitMillis(Math.toIntExact(timeout.toMillis()));
    return shards
        .submitForResult(
            shards.getShard(key.getTaskId()), Command.newBuilder().setSignalTask(update).build())
        .compose(
            result ->
                result.hasUpdateReply()
                    ? Future.succeededFuture(Optional.of(result.getUpdateReply()))
                    : awaitReply(request, key, Duration.ofNanos(deadlineNanos - System.nanoTime())))
        .map(UpdateEndpoint::buildResponse);
  }

  /** The update is saved, so a wait or a read that fails leaves it pending instead of refused. */
  private Future<Optional<UpdateReply>> awaitReply(
      ApiRequest request, SignalTask key, Duration timeout) {
    var reply = new AtomicReference<UpdateReply>();
    Supplier<Future<Boolean>> replyCheck =
        () ->
            shards
                .submitQuery(
                    shards.getShard(key.getTaskId()), Query.newBuilder().setGetUpdateReply(key))
                .map(
                    result -> {
                      if (result.hasUpdateReply()) {
                        request.getMemory().reserveBytes(2L * result.getSerializedSize());
                        reply.set(result.getUpdateReply());
                      }
                      return result.hasUpdateReply();
                    });
    return replyCheck
        .get()
        .compose(
            isAnswered ->
                isAnswered || timeout.toMillis() <= 0
                    ? Future.<Void>succeededFuture()
                    : waits.awaitStop(
                        request,
                        key.getTaskId(),
                        List.of(UpdateRules.computeAnswerSlot(key)),
                        timeout,
                        replyCheck))
        .transform(
            _ -> {
              request.checkToken();
              return Future.succeededFuture(Optional.ofNullable(reply.get()));
            });
  }

  private static ApiResponse buildResponse(Optional<UpdateReply> reply) {
    if (reply.isEmpty()) {
      return ApiResponse.createJson(202, json -> json.writeStringField("state", "pending"));
    }
    if (reply.get().getRejected()) {
      throw new ApiException(ErrorCode.UPDATE_REJECTED, reply.get().getValue().toStringUtf8());
    }
    return ApiResponse.createJson(
        200,
        json -> EventDocuments.writeUpdateReply(json, reply.get(), /* includePayloads= */ true));
  }
}
