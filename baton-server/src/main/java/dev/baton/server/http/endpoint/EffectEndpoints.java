package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.core.query.Resolutions;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ListEffects;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.Role;
import dev.baton.server.http.document.EffectDocuments;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.Offloading;
import dev.baton.server.security.Principal;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that list, inspect and resolve effects. */
public final class EffectEndpoints {
  /** The number of effects that one request may resolve. */
  public static final int MAX_BULK_EFFECT_COUNT = 500;

  private static final Logger logger = LoggerFactory.getLogger(EffectEndpoints.class);
  private static final ShardListing.ItemType<EffectSummary> EFFECTS =
      new ShardListing.ItemType<>(
          "effects",
          result -> result.getEffects().getEffectsList(),
          result -> result.getEffects().getNextCursor(),
          EffectSummary::getCursor,
          Comparator.comparingLong(EffectSummary::getListedAtMillis),
          EffectDocuments::writeSummary);

  private final ShardClient shards;
  private final ProviderEndpoints providers;

  public EffectEndpoints(ShardClient shards, ProviderEndpoints providers) {
    this.providers = providers;
    this.shards = shards;
  }

  public Future<ApiResponse> listEffects(ApiRequest request) {
    request.checkQueryNames(List.of("state", "provider", "page_size", "page_token"));
    String state = request.getQueryChoice("state", List.of("unresolved", "conflicted"));
    ListEffects filter =
        ListEffects.newBuilder()
            .setConflicted(state.equals("conflicted"))
            .setProvider(request.getQueryValue("provider", ""))
            .build();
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
    return findEffect(request.getPathParameter("effect_key"))
        .compose(effect -> readEvidence(request, effect));
  }

  private Future<ApiResponse> readEvidence(ApiRequest request, EffectSummary effect) {
    if (isExpiredConflict(effect)) {
      return Future.succeededFuture(
          ApiResponse.createJson(200, json -> EffectDocuments.writeExpiredConflict(json, effect)));
    }
    boolean includePayloads = request.getPrincipal().mayReadPayloads();
    return HistoryPager.readStepEvents(
            shards, request.getMemory(), effect.getStep(), includePayloads)
        .compose(task -> renderEvidence(task, effect, includePayloads));
  }

  /** A search returns a conflict's record, which has a reason, only if no history has the key. */
  static boolean isExpiredConflict(EffectSummary effect) {
    return effect.getSavedOutcome() != Outcome.OUTCOME_UNSPECIFIED && !effect.getReason().isEmpty();
  }

  public Future<ApiResponse> resolveEffect(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
    JsonBody body =
        request.parseFields(List.of("outcome", "status_code", "body", "reason", "sender_off"));
    ResolveEffect resolution = parseResolution(request, body, body.getOptionalText("reason"));
    var resolver = new EffectResolver(shards, resolution);
    return resolver
        .findEffects(List.of(effectKey))
        .getEffect(effectKey)
        .map(effect -> authorizeResolution(request.getPrincipal(), effect))
        .compose(resolver::resolveEffect)
        .map(result -> renderResolved(effectKey, result));
  }

  public Future<ApiResponse> acknowledgeConflict(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
    JsonBody body = request.parseFields(List.of("conflict", "reason"));
    ResolveEffect.Builder builder =
        ResolveEffect.newBuilder()
            .setAcknowledgeConflict(true)
            .setAttribution(request.createAttribution(body.getText("reason")));
    if (body.hasField("conflict")) {
      builder.setExpectedConflict(ExpectedConflicts.parseConflict(body));
    }
    ResolveEffect acknowledgement = builder.build();
    return findEffect(effectKey)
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
            : ExpectedConflicts.findDefaultConflict(shards, request.getMemory(), effect);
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
  }

  /** Gives many effects the same outcome. Each succeeds or fails by itself. */
  public Future<ApiResponse> resolveEffects(ApiRequest request) {
    JsonBody body =
        request.parseFields(
            List.of("effect_keys", "outcome", "status_code", "body", "reason", "sender_off"));
    List<String> effectKeys = body.getTextList("effect_keys", MAX_BULK_EFFECT_COUNT);
    ResolveEffect resolution = parseResolution(request, body, body.getText("reason"));
    long totalBytes = (long) body.getPayload("body").source().size() * effectKeys.size();
    if (totalBytes > Limits.MAX_PAYLOAD_BYTES) {
      throw new ApiException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "The copies of body for all effect_keys have %d bytes, and the limit is %d bytes"
              .formatted(totalBytes, Limits.MAX_PAYLOAD_BYTES));
    }
    var resolver = new EffectResolver(shards, resolution);
    EffectFinder finder = resolver.findEffects(effectKeys);
    return EffectResults.runForEach(
        effectKeys,
        key -> finder.getEffect(key).compose(resolver::resolveEffect),
        EffectEndpoints::writeResolved);
  }

  private Future<EffectSummary> findEffect(String effectKey) {
    return new EffectFinder(shards, List.of(effectKey)).getEffect(effectKey);
  }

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
    boolean isSenderOff = body.getOptionalBoolean("sender_off");
    if (isSenderOff && !request.getPrincipal().roles().contains(Role.OPERATOR)) {
      throw new ApiException(ErrorCode.FORBIDDEN, "Only an operator may set sender_off");
    }
    return ResolveEffect.newBuilder()
        .setSenderOff(isSenderOff)
        .setResult(StepResult.newBuilder().setOutcome(outcome).setResponse(response))
        .setAttribution(request.createAttribution(reason))
        .build();
  }

  private static Future<ApiResponse> renderEvidence(
      TaskSnapshot task, EffectSummary effect, boolean includePayloads) {
    StepId step = effect.getStep();
    if (task.getSummary().getInstance() != step.getInstance()) {
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND,
          "The retention of the effect's task has passed, and id=%s names a later task."
              .formatted(step.getTaskId()));
    }
    return Offloading.renderHistory(
        task.getSerializedSize(),
        () ->
            ApiResponse.createJson(
                200, json -> EffectDocuments.writeEvidence(json, task, effect, includePayloads)));
  }

  private static ApiResponse renderResolved(String effectKey, EffectResolver.Result result) {
    return ApiResponse.createJson(200, json -> writeResolved(json, effectKey, result));
  }

  private static void writeResolved(JsonOutput json, String effectKey, EffectResolver.Result result)
      throws IOException {
    json.writeStringField("effect_key", effectKey);
    json.writeBooleanField("saved", result.isSaved());
    json.writeStringField("task_id", result.step().getTaskId());
    if (!result.isSaved()) {
      EffectResults.writeRefusal(json, EffectResolver.rejectResponse());
    }
  }
}
