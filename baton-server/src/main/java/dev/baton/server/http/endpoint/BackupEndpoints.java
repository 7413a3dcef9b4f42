package dev.baton.server.http.endpoint;

import com.google.common.primitives.Longs;
import dev.baton.protocol.Command;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.replica.Journal;
import dev.baton.replica.format.BackupRequest;
import dev.baton.replica.format.BackupResponse;
import dev.baton.server.backup.BackupBackend;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.membership.Placement;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps of {@code baton cluster backup}. Any server answers each, and each is idempotent. */
public final class BackupEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(BackupEndpoints.class);

  private final String clusterName;
  private final ShardClient shards;
  private final BackupBackend backend;

  public BackupEndpoints(String clusterName, ShardClient shards, BackupBackend backend) {
    this.clusterName = clusterName;
    this.shards = shards;
    this.backend = backend;
  }

  public Future<ApiResponse> getSources() {
    return callAllShards(shard -> shards.submitQuery(shard, Query.newBuilder().setGetSummary(true)))
        .map(this::describeSources);
  }

  public Future<ApiResponse> pauseMessages(ApiRequest request) {
    logger.info("token={} takes a backup", request.getPrincipal().name());
    return submitToAllShards(Command.newBuilder().setSetMessagesPaused(true).build());
  }

  public Future<ApiResponse> resumeMessages() {
    return submitToAllShards(Command.newBuilder().setSetMessagesPaused(false).build());
  }

  public Future<ApiResponse> openCheckpoint(ApiRequest request) {
    return sendRequest(request, BackupRequest.newBuilder().setOpen(true))
        .map(
            response ->
                ApiResponse.createJson(
                    200,
                    json ->
                        json.writeObjects(
                            "files",
                            response.getFilesList(),
                            (fields, file) -> {
                              fields.writeStringField("id", file.getId());
                              fields.writeStringField("name", file.getName());
                              fields.writeNumberField("size_bytes", file.getSizeBytes());
                            })));
  }

  public Future<ApiResponse> renewCheckpoint(ApiRequest request) {
    return sendRequest(request, BackupRequest.newBuilder().setRenew(true))
        .map(_ -> createEmptyReply());
  }

  public Future<ApiResponse> closeCheckpoint(ApiRequest request) {
    return sendRequest(request, BackupRequest.newBuilder().setClose(true))
        .map(_ -> createEmptyReply());
  }

  public Future<ApiResponse> readFile(ApiRequest request) {
    request.checkQueryNames(List.of("offset"));
    String offsetText = request.getQueryValue("offset", "0");
    Long offset = Longs.tryParse(offsetText);
    if (offset == null || offset < 0) {
      throw ApiException.rejectRequest(
          "offset=%s must be a non-negative integer".formatted(offsetText));
    }
    var read =
        BackupRequest.ReadFile.newBuilder()
            .setFileId(request.getPathParameter("file_id"))
            .setOffset(offset);
    return sendRequest(request, BackupRequest.newBuilder().setReadFile(read))
        .map(
            response ->
                new ApiResponse.Complete(
                    200, "application/zstd", Buffer.buffer(response.getFrame().toByteArray())));
  }

  private ApiResponse describeSources(List<QueryResult> results) {
    Placement placement = backend.placement().get();
    return ApiResponse.createJson(
        200,
        json -> {
          json.writeStringField("cluster_name", clusterName);
          json.writeStringField("cluster_id", placement.getClusterId());
          json.writeNumberField("directory_format", Journal.DIRECTORY_FORMAT);
          json.writeObjects(
              "shards",
              IntStream.range(0, results.size()).boxed().toList(),
              (fields, shard) -> {
                fields.writeScalars("nodes", backend.reachableReplicas().apply(shard));
                fields.writeNumberField(
                    "delivery_count", results.get(shard).getSummary().getDeliveryCount());
              });
        });
  }

  private Future<BackupResponse> sendRequest(ApiRequest request, BackupRequest.Builder message) {
    String nodeName = request.getPathParameter("node");
    int shard =
        ApiRequest.parseInteger(
            "shard", request.getPathParameter("shard"), 0, shards.getShardCount() - 1);
    if (backend.placement().get().findMember(nodeName) == null) {
      throw ApiException.rejectRequest("node=%s is not a member".formatted(nodeName));
    }
    message.setShard(shard).setCheckpointId(request.getPathParameter("checkpoint_id"));
    String prefix = "node=%s cannot supply shard=%d. ".formatted(nodeName, shard);
    return Future.fromCompletionStage(
            backend.sender().apply(nodeName, message.build()), Vertx.currentContext())
        .transform(
            result -> {
              if (result.failed()) {
                throw new ApiException(ErrorCode.NOT_READY, prefix + result.cause().getMessage());
              }
              if (!result.result().getRefusal().isEmpty()) {
                throw new ApiException(
                    ErrorCode.CHECKPOINT_UNAVAILABLE, prefix + result.result().getRefusal());
              }
              return Future.succeededFuture(result.result());
            });
  }

  private Future<ApiResponse> submitToAllShards(Command command) {
    return callAllShards(shard -> shards.submitCommand(shard, command))
        .map(_ -> createEmptyReply());
  }

  private <T> Future<List<T>> callAllShards(IntFunction<Future<T>> call) {
    return Future.all(IntStream.range(0, shards.getShardCount()).mapToObj(call).toList())
        .map(all -> all.list());
  }

  private static ApiResponse createEmptyReply() {
    return ApiResponse.createJson(200, _ -> {});
  }
}
