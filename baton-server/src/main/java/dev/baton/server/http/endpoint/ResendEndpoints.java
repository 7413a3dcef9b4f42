package dev.baton.server.http.endpoint;

import dev.baton.protocol.Command;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ResendEffect;
import dev.baton.server.http.document.EffectDocuments;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.List;

/** The requests with which an operator has calls sent again that never arrived. */
public final class ResendEndpoints {
  private final ShardClient shards;

  private record Result(String taskId, boolean isRepeated) {}

  public ResendEndpoints(ShardClient shards) {
    this.shards = shards;
  }

  public Future<ApiResponse> resendEffect(ApiRequest request) {
    String effectKey = request.getPathParameter("effect_key");
    JsonBody body = request.parseFields(List.of("attempt", "reason", "sender_off"));
    if (!body.hasField("attempt")) {
      throw ApiException.rejectRequest(
          "attempt is required: the effect's attempt_count in the listing");
    }
    ResendEffect resend = parseResend(request, body);
    return new EffectFinder(shards, List.of(effectKey))
        .getEffect(effectKey)
        .compose(effect -> submitResend(effect, resend))
        .map(result -> ApiResponse.createJson(202, json -> writeResult(json, effectKey, result)));
  }

  public Future<ApiResponse> resendEffects(ApiRequest request) {
    // "?dry_run=true" must not be ignored.
    request.checkQueryNames(List.of());
    JsonBody body =
        request.parseFields(List.of("effect_keys", "dry_run", "attempt", "reason", "sender_off"));
    List<String> effectKeys =
        body.getTextList("effect_keys", EffectEndpoints.MAX_BULK_EFFECT_COUNT);
    if (!body.hasField("dry_run")) {
      throw ApiException.rejectRequest(
          "dry_run is required: true describes the effects, false resends them");
    }
    if (body.getOptionalBoolean("dry_run")) {
      var finder = new EffectFinder(shards, effectKeys);
      return EffectResults.runForEach(
          effectKeys,
          key -> finder.getEffect(key).map(ResendEndpoints::checkUnresolved),
          ResendEndpoints::writePreview);
    }
    ResendEffect resend = parseResend(request, body);
    var finder = new EffectFinder(shards, effectKeys);
    return EffectResults.runForEach(
        effectKeys,
        key -> finder.getEffect(key).compose(effect -> submitResend(effect, resend)),
        ResendEndpoints::writeResult);
  }

  private static ResendEffect parseResend(ApiRequest request, JsonBody body) {
    ResendEffect.Builder resend =
        ResendEffect.newBuilder()
            .setAttribution(request.createAttribution(body.getText("reason")))
            .setSenderOff(body.getOptionalBoolean("sender_off"));
    if (body.hasField("attempt")) {
      resend.setAttempt(body.getOptionalInteger("attempt", 0, Integer.MAX_VALUE));
    }
    return resend.build();
  }

  private Future<Result> submitResend(EffectSummary effect, ResendEffect resend) {
    String taskId = effect.getStep().getTaskId();
    return shards
        .submitCommand(
            taskId,
            Command.newBuilder().setResendEffect(resend.toBuilder().setStep(effect.getStep())))
        .map(isRepeated -> new Result(taskId, isRepeated));
  }

  private static EffectSummary checkUnresolved(EffectSummary effect) {
    if (effect.getSavedOutcome() != Outcome.OUTCOME_UNSPECIFIED
        || effect.getListedAtMillis() == 0
        || effect.getReason().isEmpty()) {
      throw new ApiException(ErrorCode.OUTCOME_CONFLICT, "The effect is not unresolved.");
    }
    return effect;
  }

  private static void writePreview(JsonOutput json, String effectKey, EffectSummary effect)
      throws IOException {
    json.writeStringField("effect_key", effectKey);
    json.writeBooleanField("saved", false);
    json.writeObjectFieldStart("effect");
    EffectDocuments.writeSummary(json, effect);
    json.writeEndObject();
  }

  private static void writeResult(JsonOutput json, String effectKey, Result result)
      throws IOException {
    json.writeStringField("effect_key", effectKey);
    json.writeBooleanField("saved", true);
    json.writeStringField("task_id", result.taskId());
    json.writeBooleanField("repeated", result.isRepeated());
  }
}
