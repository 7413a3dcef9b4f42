package dev.baton.server.http.endpoint;

<<<<<<< HEAD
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
    // A server with log entry format 3 returns no digest.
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
||||||| 866e7f8
=======
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectIdentity;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FindEffects;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.StepResult;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.Offloading;
import dev.baton.server.security.Principal;
import io.vertx.core.Future;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves one request's outcome for its effects. Apply compares only outcomes, because it never reads
 * a history. A saved reply never changes, so this class compares it after the commit.
 */
final class EffectResolver {
  private final ShardClient shards;
  private final OutcomeRequest request;
  private final Principal principal;
  private final FindEffects searchOptions;
  private final EffectFinder finder;

  /**
   * The effect has the request's outcome.
   *
   * @param refusal set if the provider's own reply had completed the effect, and differs
   */
  record Resolution(String taskId, @Nullable ApiException refusal) {}

  EffectResolver(
      ShardClient shards, OutcomeRequest request, Principal principal, List<String> effectKeys) {
    this.shards = shards;
    this.request = request;
    this.principal = principal;
    searchOptions =
        FindEffects.newBuilder()
            .setMaxBodyBytes(request.getMaxEqualBodyBytes())
            .setIncludeRequestContentType(request.needsRequestContentType())
            .build();
    finder = new EffectFinder(shards, effectKeys, searchOptions);
  }

  /** {@code effectKey} must be one of the constructor's keys. */
  Future<Resolution> resolveEffect(String effectKey) {
    return finder.getEffect(effectKey).compose(this::submitResolution);
  }

  private Future<Resolution> submitResolution(EffectSummary effect) {
    if (principal.provider() != null && !principal.provider().equals(effect.getProvider())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "The token may only resolve effects of provider=" + principal.provider());
    }
    var command =
        ResolveEffect.newBuilder()
            .setStep(effect.getStep())
            .setResult(
                StepResult.newBuilder()
                    .setOutcome(request.getOutcome())
                    .setResponse(request.buildResponse(effect)))
            .setAttribution(request.getAttribution())
            .setEffect(
                EffectIdentity.newBuilder()
                    .setStepName(effect.getStepName())
                    .setProvider(effect.getProvider())
                    .setEffectKey(effect.getEffectKey())
                    .setAttemptCount(effect.getAttemptCount())
                    .setSavedOutcome(effect.getCompletion().getResult().getOutcome()));
    String taskId = effect.getStep().getTaskId();
    return shards
        .submitCommand(taskId, Command.newBuilder().setResolveEffect(command))
        .compose(
            isDuplicate ->
                isDuplicate
                    ? readCompletedEffect(effect).compose(this::compareReply)
                    : Future.succeededFuture(new Resolution(taskId, null)));
  }

  /** Another command may have completed {@code effect} between the search and the commit. */
  private Future<EffectSummary> readCompletedEffect(EffectSummary effect) {
    String key = effect.getEffectKey();
    return effect.hasCompletion()
        ? Future.succeededFuture(effect)
        : new EffectFinder(shards, List.of(key), searchOptions).getEffect(key);
  }

  private Future<Resolution> compareReply(EffectSummary effect) {
    return Offloading.processBody(
        effect.getSerializedSize(),
        () -> {
          ApiException refusal = findRefusal(effect);
          if (refusal != null && effect.getCompletion().hasAttribution()) {
            throw refusal;
          }
          return new Resolution(effect.getStep().getTaskId(), refusal);
        });
  }

  private @Nullable ApiException findRefusal(EffectSummary effect) {
    String fieldName = request.findUnsavedField(effect);
    return fieldName == null
        ? null
        : new ApiException(
            ErrorCode.OUTCOME_CONFLICT,
            "The effect has already completed with outcome=%s and another %s, which stands."
                .formatted(EnumNames.OUTCOMES.getName(request.getOutcome()), fieldName));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
