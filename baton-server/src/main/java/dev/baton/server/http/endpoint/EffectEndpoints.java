package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.core.query.Resolutions;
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
<<<<<<< HEAD
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
||||||| 866e7f8
=======
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

/** The requests that list, inspect and resolve effects. */
public final class EffectEndpoints {
  /** The number of effects that one request may resolve. */
  public static final int MAX_BULK_EFFECT_COUNT = 500;

<<<<<<< HEAD
  private static final Logger logger = LoggerFactory.getLogger(EffectEndpoints.class);
||||||| 866e7f8
=======
  private static final List<String> BULK_FIELD_NAMES =
      Stream.concat(Stream.of("effect_keys"), OutcomeRequest.FIELD_NAMES.stream()).toList();

>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  private static final ShardListing.ItemType<EffectSummary> EFFECTS =
      new ShardListing.ItemType<>(
          "effects",
          result -> result.getEffects().getEffectsList(),
          result -> result.getEffects().getNextCursor(),
          EffectSummary::getCursor,
          Comparator.comparingLong(EffectSummary::getListedAtMillis),
          EffectDocuments::writeSummary);

  private final ShardClient shards;
<<<<<<< HEAD
  private final ProviderEndpoints providers;
||||||| 866e7f8
=======
  private final Supplier<Set<String>> configuredProviders;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

<<<<<<< HEAD
  public EffectEndpoints(ShardClient shards, ProviderEndpoints providers) {
    this.providers = providers;
||||||| 866e7f8
  public EffectEndpoints(ShardClient shards) {
=======
  public EffectEndpoints(ShardClient shards, Supplier<Set<String>> configuredProviders) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
            Query.newBuilder().setListEffects(filter.toBuilder().setAfter(cursor).setLimit(limit)),
        // A provider that was removed from the configuration may still have effects.
        () -> {
          if (!filter.getProvider().isEmpty()) {
            providers.checkProviderName(filter.getProvider());
          }
        });
  }

  public Future<ApiResponse> getEffect(ApiRequest request) {
<<<<<<< HEAD
    return findEffect(request.getPathParameter("effect_key")).compose(this::readEvidence);
  }

  private Future<ApiResponse> readEvidence(EffectSummary effect) {
    if (isExpiredConflict(effect)) {
      return Future.succeededFuture(
          ApiResponse.createJson(200, json -> EffectDocuments.writeExpiredConflict(json, effect)));
    }
    return shards
        .readTask(effect.getStep().getTaskId())
        .compose(task -> renderEvidence(task, effect));
  }

  /** A search returns a conflict's record, which has a reason, only if no history has the key. */
  static boolean isExpiredConflict(EffectSummary effect) {
    return effect.getSavedOutcome() != Outcome.OUTCOME_UNSPECIFIED && !effect.getReason().isEmpty();
||||||| 866e7f8
    return findEffect(request.getPathParameter("effect_key"))
        .map(EffectSummary::getStep)
        .compose(
            step -> shards.readTask(step.getTaskId()).compose(task -> renderEvidence(task, step)));
=======
    return findEffect(request.getPathParameter("effect_key"))
        .map(EffectSummary::getStep)
        .compose(step -> readEvidence(step, request.getMemory()));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  public Future<ApiResponse> resolveEffect(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
<<<<<<< HEAD
    JsonBody body = request.parseFields(List.of("outcome", "status_code", "body", "reason"));
    ResolveEffect resolution = parseResolution(request, body, body.getOptionalText("reason"));
    var resolver = new EffectResolver(shards, resolution);
    return resolver
        .findEffects(List.of(effectKey))
        .getEffect(effectKey)
        .map(effect -> authorizeResolution(request.getPrincipal(), effect))
        .compose(resolver::resolveEffect)
        .map(result -> renderResolved(effectKey, result));
||||||| 866e7f8
    JsonBody body = request.parseFields(List.of("outcome", "status_code", "body", "reason"));
    ResolveEffect resolution = parseResolution(request, body, body.getOptionalText("reason"));
    return findEffect(effectKey)
        .map(effect -> authorizeResolution(request.getPrincipal(), effect))
        .compose(step -> submitResolution(step, resolution))
        .map(step -> renderResolved(effectKey, step));
=======
    JsonBody body = request.parseFields(OutcomeRequest.FIELD_NAMES);
    var outcome =
        new OutcomeRequest(body, request.createAttribution(body.getOptionalText("reason")));
    return new EffectResolver(shards, outcome, request.getPrincipal(), List.of(effectKey))
        .resolveEffect(effectKey)
        .map(resolution -> renderResolution(effectKey, resolution));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  public Future<ApiResponse> acknowledgeConflict(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
<<<<<<< HEAD
    JsonBody body = request.parseFields(List.of("conflict", "reason"));
    ResolveEffect.Builder builder =
||||||| 866e7f8
    String reason = request.parseFields(List.of("reason")).getText("reason");
    ResolveEffect acknowledgement =
=======
    String reason = request.parseFields(List.of("reason")).getText("reason");
    ResolveEffect.Builder acknowledgement =
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        ResolveEffect.newBuilder()
            .setAcknowledgeConflict(true)
<<<<<<< HEAD
            .setAttribution(request.createAttribution(body.getText("reason")));
    if (body.hasField("conflict")) {
      builder.setExpectedConflict(ExpectedConflicts.parseConflict(body));
    }
    ResolveEffect acknowledgement = builder.build();
||||||| 866e7f8
            .setAttribution(request.createAttribution(reason))
            .build();
=======
            .setAttribution(request.createAttribution(reason));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    return findEffect(effectKey)
<<<<<<< HEAD
        .onSuccess(effect -> logIfExpired(effect, acknowledgement))
        .compose(effect -> submitAcknowledgement(request, effect, acknowledgement))
        .map(result -> renderResolved(effectKey, result));
  }

  private Future<EffectResolver.Result> submitAcknowledgement(
      ApiRequest request, EffectSummary effect, ResolveEffect acknowledgement) {
    // The request ID must not depend on the default, which can differ between two attempts.
    Command.Builder command =
        request.addRequestId(Resolutions.buildCommand(effect, acknowledgement));
    Future<String> expectedConflict =
        acknowledgement.hasExpectedConflict()
            ? Future.succeededFuture(acknowledgement.getExpectedConflict())
            : ExpectedConflicts.findDefaultConflict(shards, effect);
    return expectedConflict
        .compose(
            conflict -> {
              command.getResolveEffectBuilder().setExpectedConflict(conflict);
              return shards.submitCommand(effect.getStep().getTaskId(), command);
            })
        .map(new EffectResolver.Result(effect.getStep(), /* isSaved= */ true));
  }

  /** No history can record this acknowledgement. The text format escapes the operator's reason. */
  private static void logIfExpired(EffectSummary effect, ResolveEffect acknowledgement) {
    if (isExpiredConflict(effect)) {
      logger.info(
          "Acknowledgement requested for effect_key={} of an expired task: {}",
          effect.getEffectKey(),
          TextFormat.shortDebugString(acknowledgement.getAttribution()));
    }
||||||| 866e7f8
        .map(EffectSummary::getStep)
        .compose(step -> submitResolution(step, acknowledgement))
        .map(step -> renderResolved(effectKey, step));
=======
        .map(EffectSummary::getStep)
        .compose(
            step ->
                shards
                    .submitCommand(
                        step.getTaskId(),
                        Command.newBuilder().setResolveEffect(acknowledgement.setStep(step)))
                    .map(renderResolution(effectKey, new Resolution(step.getTaskId(), null))));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD
    var resolver = new EffectResolver(shards, resolution);
    EffectFinder finder = resolver.findEffects(effectKeys);
    Map<String, Future<EffectResolver.Result>> results = new LinkedHashMap<>();
    for (String effectKey : effectKeys) {
      results.computeIfAbsent(
          effectKey, key -> finder.getEffect(key).compose(resolver::resolveEffect));
    }
||||||| 866e7f8
    var finder = new EffectFinder(shards, effectKeys);
    Map<String, Future<StepId>> results = new LinkedHashMap<>();
    for (String effectKey : effectKeys) {
      results.computeIfAbsent(
          effectKey,
          key ->
              finder
                  .getEffect(key)
                  .compose(effect -> submitResolution(effect.getStep(), resolution)));
    }
=======
    var resolver = new EffectResolver(shards, outcome, request.getPrincipal(), effectKeys);
    Map<String, Future<Resolution>> results = new LinkedHashMap<>();
    effectKeys.forEach(effectKey -> results.computeIfAbsent(effectKey, resolver::resolveEffect));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    return Future.join(List.copyOf(results.values()))
        // A client tries another server only if the whole request is refused.
        .recover(
            failure ->
                results.values().stream().allMatch(ShardClient::lacksQuorum)
                    ? Future.failedFuture(failure)
                    : Future.succeededFuture())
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

<<<<<<< HEAD
  private static EffectSummary authorizeResolution(Principal principal, EffectSummary effect) {
    if (principal.provider() != null && !principal.provider().equals(effect.getProvider())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "The token may only resolve effects of provider=" + principal.provider());
    }
    return effect;
  }

  private static ResolveEffect parseResolution(ApiRequest request, JsonBody body, String reason) {
    Outcome outcome =
        ApiRequest.parseConstant("outcome", body.getText("outcome"), EnumNames.OUTCOMES);
    var response =
        ProviderResponse.newBuilder()
            .setStatusCode(body.getOptionalInteger("status_code", 100, 599));
    if (body.hasField("body")) {
      response.setBody(body.getPayload("body").source());
    }
    return ResolveEffect.newBuilder()
        .setResult(StepResult.newBuilder().setOutcome(outcome).setResponse(response))
        .setAttribution(request.createAttribution(reason))
        .build();
||||||| 866e7f8
  private static StepId authorizeResolution(Principal principal, EffectSummary effect) {
    if (principal.provider() != null && !principal.provider().equals(effect.getProvider())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "The token may only resolve effects of provider=" + principal.provider());
    }
    return effect.getStep();
  }

  private Future<StepId> submitResolution(StepId step, ResolveEffect resolution) {
    var command = Command.newBuilder().setResolveEffect(resolution.toBuilder().setStep(step));
    return shards.submitCommand(step.getTaskId(), command).map(step);
  }

  private static ResolveEffect parseResolution(ApiRequest request, JsonBody body, String reason) {
    Outcome outcome =
        ApiRequest.parseConstant("outcome", body.getText("outcome"), EnumNames.OUTCOMES);
    var response =
        ProviderResponse.newBuilder()
            .setStatusCode(body.getOptionalInteger("status_code", 100, 599));
    if (body.hasField("body")) {
      response.setBody(body.getPayload("body").source());
    }
    return ResolveEffect.newBuilder()
        .setResult(StepResult.newBuilder().setOutcome(outcome).setResponse(response))
        .setAttribution(request.createAttribution(reason))
        .build();
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
  private static Future<ApiResponse> renderEvidence(TaskSnapshot task, EffectSummary effect) {
    StepId step = effect.getStep();
    if (task.getSummary().getInstance() != step.getInstance()) {
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND,
          "The retention of the effect's task has passed, and id=%s names a later task."
              .formatted(step.getTaskId()));
    }
    return Offloading.processBytes(
||||||| 866e7f8
  private static Future<ApiResponse> renderEvidence(TaskSnapshot task, StepId step) {
    return Offloading.processBytes(
=======
  private static Future<ApiResponse> renderEvidence(TaskSnapshot task, StepId step) {
    return Offloading.renderHistory(
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
        task.getSerializedSize(),
        () ->
            ApiResponse.createJson(200, json -> EffectDocuments.writeEvidence(json, task, effect)));
  }

<<<<<<< HEAD
  private static ApiResponse renderResolved(String effectKey, EffectResolver.Result result) {
    return ApiResponse.createJson(200, json -> writeResolved(json, effectKey, result));
||||||| 866e7f8
  private static ApiResponse renderResolved(String effectKey, StepId step) {
    return ApiResponse.createJson(200, json -> writeResolved(json, effectKey, step));
=======
  private static ApiResponse renderResolution(String effectKey, Resolution resolution) {
    return ApiResponse.createJson(200, json -> writeResolution(json, effectKey, resolution));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
  private static void writeResolved(JsonOutput json, String effectKey, EffectResolver.Result result)
||||||| 866e7f8
  private static void writeResolved(JsonOutput json, String effectKey, StepId step)
=======
  private static void writeResolution(JsonOutput json, String effectKey, Resolution resolution)
      throws IOException {
    writeResult(json, effectKey, resolution.refusal());
    json.writeStringField("task_id", resolution.taskId());
  }

  private static void writeResult(JsonOutput json, String effectKey, @Nullable ApiException refusal)
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      throws IOException {
    json.writeStringField("effect_key", effectKey);
<<<<<<< HEAD
    json.writeBooleanField("saved", result.isSaved());
    json.writeStringField("task_id", result.step().getTaskId());
    if (!result.isSaved()) {
      writeRefusal(json, EffectResolver.rejectResponse());
    }
  }

  private static void writeRefusal(JsonOutput json, ApiException refusal) throws IOException {
    json.writeStringField("code", refusal.getCode().name());
    json.writeStringField("detail", refusal.getMessage());
  }

  private static void writeBulkResult(
      JsonOutput json, Map.Entry<String, Future<EffectResolver.Result>> entry) throws IOException {
    Future<EffectResolver.Result> result = entry.getValue();
    if (result.succeeded()) {
      writeResolved(json, entry.getKey(), result.result());
    } else if (result.cause() instanceof ApiException refusal) {
      json.writeStringField("effect_key", entry.getKey());
      if (refusal.getCode() == ErrorCode.COMMIT_UNKNOWN) {
        json.writeNullField("saved");
      } else {
        json.writeBooleanField("saved", false);
      }
      writeRefusal(json, refusal);
||||||| 866e7f8
    json.writeBooleanField("saved", true);
    json.writeStringField("task_id", step.getTaskId());
  }

  private static void writeBulkResult(JsonOutput json, Map.Entry<String, Future<StepId>> entry)
      throws IOException {
    Future<StepId> result = entry.getValue();
    if (result.succeeded()) {
      writeResolved(json, entry.getKey(), result.result());
    } else if (result.cause() instanceof ApiException refusal) {
      json.writeStringField("effect_key", entry.getKey());
      json.writeBooleanField("saved", false);
      json.writeStringField("code", refusal.getCode().name());
      json.writeStringField("detail", refusal.getMessage());
=======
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
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    } else {
      throw new IllegalStateException("Cannot resolve effectKey=" + entry.getKey(), result.cause());
    }
  }
}
