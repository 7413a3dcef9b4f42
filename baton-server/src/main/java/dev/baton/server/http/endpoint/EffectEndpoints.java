package dev.baton.server.http.endpoint;

import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FindEffects;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.EffectDocuments;
import dev.baton.server.http.document.EventDocuments;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.endpoint.EffectResolver.Resolution;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.Offloading;
import dev.baton.server.http.exchange.RequestMemory;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that list, inspect and resolve effects. */
public final class EffectEndpoints {
  /** The number of effects that one request may resolve. */
  public static final int MAX_BULK_EFFECT_COUNT = 500;

  private static final List<String> BULK_FIELD_NAMES =
      Stream.concat(Stream.of("effect_keys"), OutcomeRequest.FIELD_NAMES.stream()).toList();

  private static final ShardListing.ItemType<EffectSummary> EFFECTS =
      new ShardListing.ItemType<>(
          "effects",
          result -> result.getEffects().getEffectsList(),
          result -> result.getEffects().getNextCursor(),
          EffectSummary::getCursor,
          Comparator.comparingLong(EffectSummary::getListedAtMillis),
          EffectDocuments::writeSummary);

  private final ShardClient shards;
  private final Supplier<Set<String>> configuredProviders;

  public EffectEndpoints(ShardClient shards, Supplier<Set<String>> configuredProviders) {
    this.shards = shards;
    this.configuredProviders = configuredProviders;
  }

  public Future<ApiResponse> listEffects(ApiRequest request) {
    request.checkQueryNames(List.of("state", "provider", "page_size", "page_token"));
    String state = request.getQueryChoice("state", List.of("unresolved", "conflicted"));
    ListEffects filter =
        ListEffects.newBuilder()
            .setConflicted(state.equals("conflicted"))
            .setProvider(request.getQueryValue("provider", ""))
            .build();
    // The last effect of a removed provider may be resolved between two pages.
    Future<Void> check =
        request.getQueryValue("page_token", "").isEmpty()
            ? checkProvider(filter.getProvider())
            : Future.succeededFuture();
    return check.compose(_ -> listPage(request, filter));
  }

  /** A misspelled name would otherwise look like a provider that needs no attention. */
  private Future<Void> checkProvider(String name) {
    Set<String> configuredNames = configuredProviders.get();
    if (name.isEmpty() || configuredNames.contains(name)) {
      return Future.succeededFuture();
    }
    return ShardSummaries.queryShards(shards)
        .compose(
            summaries -> {
              Set<String> names = summaries.listProviders(configuredNames);
              // A shard that did not answer may have such effects. The page reports that shard.
              return names.contains(name) || !summaries.unreachableShards().isEmpty()
                  ? Future.succeededFuture()
                  : Future.failedFuture(ProviderEndpoints.rejectProvider(name, names));
            });
  }

  private Future<ApiResponse> listPage(ApiRequest request, ListEffects filter) {
    return ShardListing.listPage(
        shards,
        request,
        EFFECTS,
        (cursor, limit) ->
            Query.newBuilder().setListEffects(filter.toBuilder().setAfter(cursor).setLimit(limit)));
  }

  public Future<ApiResponse> getEffect(ApiRequest request) {
    return findEffect(request.getPathParameter("effect_key"))
        .map(EffectSummary::getStep)
        .compose(step -> readEvidence(step, request.getMemory()));
  }

  public Future<ApiResponse> resolveEffect(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
    JsonBody body = request.parseFields(OutcomeRequest.FIELD_NAMES);
    var outcome =
        new OutcomeRequest(body, request.createAttribution(body.getOptionalText("reason")));
    return new EffectResolver(shards, outcome, request.getPrincipal(), List.of(effectKey))
        .resolveEffect(effectKey)
        .map(resolution -> renderResolution(effectKey, resolution));
  }

  public Future<ApiResponse> acknowledgeConflict(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
    String reason = request.parseFields(List.of("reason")).getText("reason");
    ResolveEffect.Builder acknowledgement =
        ResolveEffect.newBuilder()
            .setAcknowledgeConflict(true)
            .setAttribution(request.createAttribution(reason));
    return findEffect(effectKey)
        .map(EffectSummary::getStep)
        .compose(
            step ->
                shards
                    .submitCommand(
                        step.getTaskId(),
                        Command.newBuilder().setResolveEffect(acknowledgement.setStep(step)))
                    .map(renderResolution(effectKey, new Resolution(step.getTaskId(), null))));
  }

  /** Gives many effects the same outcome. Each succeeds or fails by itself. */
  public Future<ApiResponse> resolveEffects(ApiRequest request) {
    JsonBody body = request.parseFields(BULK_FIELD_NAMES);
    List<String> effectKeys = body.getTextList("effect_keys", MAX_BULK_EFFECT_COUNT);
    var outcome = new OutcomeRequest(body, request.createAttribution(body.getText("reason")));
    long totalBytes = (long) body.getPayload("body").source().size() * effectKeys.size();
    if (totalBytes > Limits.MAX_PAYLOAD_BYTES) {
      throw new ApiException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "The copies of body for all effect_keys have %d bytes, and the limit is %d bytes"
              .formatted(totalBytes, Limits.MAX_PAYLOAD_BYTES));
    }
    var resolver = new EffectResolver(shards, outcome, request.getPrincipal(), effectKeys);
    Map<String, Future<Resolution>> results = new LinkedHashMap<>();
    effectKeys.forEach(effectKey -> results.computeIfAbsent(effectKey, resolver::resolveEffect));
    return Future.join(List.copyOf(results.values()))
        .otherwiseEmpty()
        .map(
            _ ->
                ApiResponse.createJson(
                    200,
                    json ->
                        json.writeObjects(
                            "results", results.entrySet(), EffectEndpoints::writeBulkResult)));
  }

  private Future<EffectSummary> findEffect(String effectKey) {
    return new EffectFinder(shards, List.of(effectKey), FindEffects.getDefaultInstance())
        .getEffect(effectKey);
  }

  private Future<ApiResponse> readEvidence(StepId step, RequestMemory memory) {
    List<HistoryEvent> events = new ArrayList<>();
    var read = GetTask.newBuilder().setTaskId(step.getTaskId());
    return new HistoryPager(shards, memory, read, /* allowStale= */ false)
        .collectPages(
            page -> {
              page.getEventsList().stream()
                  .filter(event -> EventDocuments.getStepIndex(event) == step.getStepIndex())
                  .forEach(events::add);
              return Future.succeededFuture();
            },
            () -> events.stream().mapToLong(HistoryEvent::getSerializedSize).sum())
        .compose(task -> renderEvidence(task.toBuilder().addAllEvents(events).build(), step));
  }

  private static Future<ApiResponse> renderEvidence(TaskSnapshot task, StepId step) {
    return Offloading.renderHistory(
        task.getSerializedSize(),
        () ->
            ApiResponse.createJson(
                200, json -> EffectDocuments.writeEvidence(json, task, step.getStepIndex())));
  }

  private static ApiResponse renderResolution(String effectKey, Resolution resolution) {
    return ApiResponse.createJson(200, json -> writeResolution(json, effectKey, resolution));
  }

  private static void writeResolution(JsonOutput json, String effectKey, Resolution resolution)
      throws IOException {
    writeResult(json, effectKey, resolution.refusal());
    json.writeStringField("task_id", resolution.taskId());
  }

  private static void writeResult(JsonOutput json, String effectKey, @Nullable ApiException refusal)
      throws IOException {
    json.writeStringField("effect_key", effectKey);
    json.writeBooleanField("saved", refusal == null);
    if (refusal != null) {
      json.writeStringField("code", refusal.getCode().name());
      json.writeStringField("detail", refusal.getMessage());
    }
  }

  private static void writeBulkResult(JsonOutput json, Map.Entry<String, Future<Resolution>> entry)
      throws IOException {
    Future<Resolution> result = entry.getValue();
    if (result.succeeded()) {
      writeResolution(json, entry.getKey(), result.result());
    } else if (result.cause() instanceof ApiException refusal) {
      writeResult(json, entry.getKey(), refusal);
    } else {
      throw new IllegalStateException("Cannot resolve effectKey=" + entry.getKey(), result.cause());
    }
  }
}
