package dev.baton.core.query;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.EffectDescription;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.ResolveEffect;

/** Relates an operator's or a webhook's outcome to an effect that a search has found. */
public final class Resolutions {
  private Resolutions() {}

  public static Command.Builder buildCommand(EffectSummary effect, ResolveEffect resolution) {
    var description =
        EffectDescription.newBuilder()
            .setStepName(effect.getStepName())
            .setProvider(effect.getProvider())
            .setEffectKey(effect.getEffectKey())
            .setIsNotApplied(effect.getSavedOutcome() == OUTCOME_NOT_APPLIED);
    return Command.newBuilder()
        .setResolveEffect(
            resolution.toBuilder().setStep(effect.getStep()).setDescription(description));
  }

  /** Returns whether the status code and the body of {@code response} are each absent or saved. */
  public static boolean isResponseSaved(EffectSummary effect, ProviderResponse response) {
    return (response.getStatusCode() == 0
            || response.getStatusCode() == effect.getSavedStatusCode())
        && (response.getBody().isEmpty()
            || computeBodyDigest(response).equals(effect.getSavedBodyDigest()));
  }

  static ByteString computeBodyDigest(ProviderResponse response) {
    return ByteString.copyFrom(
        Hashing.sha256().hashBytes(response.getBody().asReadOnlyByteBuffer()).asBytes());
  }
}
