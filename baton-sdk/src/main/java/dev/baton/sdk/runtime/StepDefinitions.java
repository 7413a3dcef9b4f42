package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.EffectRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Creates validated step definitions. */
final class StepDefinitions {
  private StepDefinitions() {}

  static StepDefinition.Builder createStep(
      String name, StepKind kind, @Nullable Duration duration) {
    StepRules.checkName(name);
    StepDefinition.Builder definition = StepDefinition.newBuilder().setName(name).setKind(kind);
    if (duration != null) {
      checkArgument(
          duration.compareTo(StepRules.MAX_DURATION) <= 0,
          "The duration %s of step \"%s\" exceeds %s days",
          duration,
          name,
          StepRules.MAX_DURATION.toDays());
      // A duration that is computed from a deadline is negative once that has passed.
      definition.setDurationMillis(duration.isNegative() ? 0 : duration.toMillis());
    }
    return definition;
  }

  static StepDefinition.Builder createLocalStep(String name) {
    return createStep(name, StepKind.STEP_KIND_LOCAL, null);
  }

  static StepDefinition.Builder createLocalEffect(String name) {
    return createStep(name, StepKind.STEP_KIND_EFFECT, null).setLocal(true);
  }

  static StepDefinition.Builder createCall(String name, StepKind kind, EffectRequest<?> request) {
    Payloads.checkType(request.getReplyType());
    return createStep(name, kind, request.getTimeout()).setRequest(request.getProviderRequest());
  }
}
