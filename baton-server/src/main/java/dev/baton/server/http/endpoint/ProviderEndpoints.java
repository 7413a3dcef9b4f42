package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.SetProviderPaused;
import dev.baton.protocol.ShardSummary;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that concern a provider. Each shard keeps its own pause flag and backlog. */
public final class ProviderEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(ProviderEndpoints.class);

  private final ShardClient shards;
  private final Supplier<Set<String>> configuredNames;

  public ProviderEndpoints(ShardClient shards, Supplier<Set<String>> configuredNames) {
    this.shards = shards;
    this.configuredNames = configuredNames;
  }

  public Future<ApiResponse> listProviders() {
    return ShardSummaries.queryShards(shards)
        .map(results -> ApiResponse.createJson(200, json -> writeProviders(json, results)));
  }

  public Future<ApiResponse> pauseProvider(ApiRequest request) {
    return submitToAllShards(request, parseChange(request).setPaused(true).build());
  }

  public Future<ApiResponse> resumeProvider(ApiRequest request) {
    return submitToAllShards(request, parseChange(request).setPaused(false).build());
  }

  void checkProviderName(String name) {
    if (!configuredNames.get().contains(name)) {
      throw new ApiException(
          ErrorCode.PROVIDER_NOT_FOUND,
          "provider=%s is not one of %s".formatted(name, configuredNames.get()));
    }
  }

  private SetProviderPaused.Builder parseChange(ApiRequest request) {
    String name = request.getPathParameter("name");
    checkProviderName(name);
    String reason = request.parseFields(List.of("reason")).getText("reason");
    return SetProviderPaused.newBuilder()
        .setProvider(name)
        .setAttribution(request.createAttribution(reason));
  }

  private Future<ApiResponse> submitToAllShards(ApiRequest request, SetProviderPaused change) {
    // No task's history records this action. The text format escapes the operator's reason.
    logger.info(
        "Provider {} requested: {}",
        change.getPaused() ? "pause" : "resume",
        TextFormat.shortDebugString(change));
    Command command =
        request.addRequestId(Command.newBuilder().setSetProviderPaused(change)).build();
    List<Future<Boolean>> replies =
        IntStream.range(0, shards.getShardCount())
            .mapToObj(shard -> shards.submitCommand(shard, command))
            .toList();
    return Future.join(replies)
        .recover(failure -> Future.failedFuture(describeFailure(replies, failure)))
        .map(
            ApiResponse.createJson(
                200,
                json -> {
                  json.writeStringField("name", change.getProvider());
                  json.writeBooleanField("paused", change.getPaused());
                }));
  }

  /** NO_QUORUM promises that nothing was saved, which holds only if every shard has said so. */
  private static Throwable describeFailure(List<Future<Boolean>> replies, Throwable firstFailure) {
    if (replies.stream().allMatch(ShardClient::lacksQuorum)) {
      return firstFailure;
    }
    return new ApiException(
        ErrorCode.COMMIT_UNKNOWN,
        "Only %d of %d shards confirmed the change. Repeat the request."
            .formatted(replies.stream().filter(Future::succeeded).count(), replies.size()));
  }

  private void writeProviders(JsonOutput json, ShardSummaries results) throws IOException {
    json.writeObjects(
        "providers",
        results.listProviders(configuredNames.get()),
        (output, name) -> writeProvider(output, name, results));
    json.writeNumberField("live_task_count", results.sumCounts(ShardSummary::getLiveTaskCount));
    json.writeNumberField(
        "suspended_task_count", results.sumCounts(ShardSummary::getSuspendedTaskCount));
    json.writeNumberField(
        "compensation_failed_task_count",
        results.sumCounts(ShardSummary::getCompensationFailedTaskCount));
    json.writeNumberField("held_task_count", results.sumCounts(ShardSummary::getHeldTaskCount));
    json.writeNumberField("held_effect_count", results.sumCounts(ShardSummary::getHeldEffectCount));
    json.writeObjects(
        "tasks_without_worker",
        results.countTasksWithoutWorker().entrySet(),
        (output, count) -> {
          output.writeStringField("type", count.getKey().getName());
          output.writeOptionalNumber("type_version", count.getKey().getVersion());
          output.writeNumberField("task_count", count.getValue());
        });
    json.writeNumberField(
        "unconfirmed_shard_count",
        results.sumCounts(shard -> shard.getDataLossSuspected() ? 1 : 0));
    ShardResults.writeCompleteness(json, results.unreachableShards());
  }

  private static void writeProvider(JsonOutput json, String name, ShardSummaries results)
      throws IOException {
    List<ShardSummary> summaries = results.summaries();
    List<Attribution> pauses =
        summaries.stream()
            .filter(shard -> shard.containsPausedProviders(name))
            .map(shard -> shard.getPausedProvidersOrThrow(name))
            .toList();
    json.writeStringField("name", name);
    if (pauses.isEmpty()) {
      json.writeStringField("state", "active");
    } else {
      json.writeStringField(
          "state", pauses.size() == summaries.size() ? "paused" : "partially_paused");
      json.writeAttribution("paused_by", pauses.getFirst());
    }
    json.writeNumberField(
        "unresolved_count",
        results.sumCounts(shard -> shard.getUnresolvedCountsByProviderOrDefault(name, 0)));
    json.writeNumberField(
        "conflicted_count",
        results.sumCounts(shard -> shard.getConflictedCountsByProviderOrDefault(name, 0)));
  }
}
