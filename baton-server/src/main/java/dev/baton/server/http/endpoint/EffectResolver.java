package dev.baton.server.http.endpoint;

import com.google.protobuf.ByteString;
import dev.baton.core.query.Resolutions;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepId;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Submits one request's outcome for its effects. */
record EffectResolver(ShardClient shards, ResolveEffect resolution) {
  private static final Pattern XML_TYPE =
      Pattern.compile("[^;]*[/+]xml(?=\\s*(;|$))", Pattern.CASE_INSENSITIVE);

  /** {@code isSaved} is false if the provider's own reply gave this outcome with other values. */
  record Result(StepId step, boolean isSaved) {}

  EffectFinder findEffects(List<String> effectKeys) {
    return new EffectFinder(shards, effectKeys, hasTextBody());
  }

  Future<Result> resolveEffect(EffectSummary effect) {
    ResolveEffect adapted = adaptToRequest(effect);
    ProviderResponse response = adapted.getResult().getResponse();
    return shards
        .submitCommand(effect.getStep().getTaskId(), Resolutions.buildCommand(effect, adapted))
        .compose(
            isDuplicate ->
                isDuplicate && response.getSerializedSize() > 0
                    ? findCompletedEffect(effect).map(saved -> compareResponse(saved, response))
                    : Future.succeededFuture(new Result(effect.getStep(), true)));
  }

  /** Apply compares only outcomes. A saved reply never changes, so it can be read afterward. */
  private Future<EffectSummary> findCompletedEffect(EffectSummary effect) {
    String key = effect.getEffectKey();
    return effect.getSavedBodyDigest().isEmpty()
        ? new EffectFinder(shards, List.of(key)).getEffect(key)
        : Future.succeededFuture(effect);
  }

  private static Result compareResponse(EffectSummary saved, ProviderResponse response) {
    // The conflict record of an expired task has no digest.
    boolean isSaved =
        saved.getSavedBodyDigest().isEmpty() || Resolutions.isResponseSaved(saved, response);
    if (!isSaved && saved.getIsResolvedExternally()) {
      throw rejectResponse();
    }
    return new Result(saved.getStep(), isSaved);
  }

  static ApiException rejectResponse() {
    return new ApiException(
        ErrorCode.OUTCOME_CONFLICT,
        "The effect has already completed with this outcome, but another status_code or body.");
  }

  private boolean hasTextBody() {
    return resolution.getResult().getResponse().getBody().startsWith(ByteString.copyFromUtf8("\""));
  }

  /** For an effect whose request is XML, a string is the reply's document and not a JSON value. */
  private ResolveEffect adaptToRequest(EffectSummary effect) {
    Matcher xmlType = XML_TYPE.matcher(effect.getRequestContentType());
    if (!hasTextBody() || !xmlType.lookingAt()) {
      return resolution;
    }
    ResolveEffect.Builder adapted = resolution.toBuilder();
    ProviderResponse.Builder response = adapted.getResultBuilder().getResponseBuilder();
    response
        .setContentType(xmlType.group() + "; charset=utf-8")
        .setBody(
            ByteString.copyFromUtf8(JsonCodec.PAYLOAD.readTree(response.getBody()).textValue()));
    return adapted.build();
  }
}
