package dev.baton.server.http.endpoint;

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
  }
}
