package dev.baton.sdk.runtime;

import com.google.common.collect.Sets;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.runtime.CompensationStack.Compensation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compensations of a task's successful steps, one at a time and latest first.
 *
 * <p>One that the provider does not apply defers the rest to an operator's retry. One whose request
 * cannot be built or sent does not, because no retry could correct it in a plan.
 */
final class CompensationRunner {
  private static final Logger logger = LoggerFactory.getLogger(CompensationRunner.class);

  private final StepScheduler scheduler;

  private final LocalStepRunner localSteps;
  private final RecordedCompensations recorded;
  private final List<Compensation> compensations;
  private final Set<String> effectNames;
  private final Set<String> firstAttemptNames;
  private final List<String> failures = new ArrayList<>();

  CompensationRunner(
      StepScheduler scheduler,
      LocalStepRunner localSteps,
      RecordedCompensations recorded,
      List<Compensation> compensations) {

    this.scheduler = scheduler;
    this.localSteps = localSteps;
    this.recorded = recorded;
    this.compensations = compensations;
    effectNames =
        compensations.stream()
            .map(compensation -> compensation.effect().getName())
            .collect(Collectors.toSet());
    firstAttemptNames =
        effectNames.stream()
            .map(name -> StepRules.deriveCompensationName(name, 1))
            .collect(Collectors.toSet());
  }

  /** Returns a description of each compensation that failed. */
  List<String> runCompensations() {
    for (String name : Sets.difference(recorded.getEffectNames(), effectNames)) {
      throw scheduler.suspendAfterMismatch(
          "the code lacks the recorded compensation of step \"%s\"".formatted(name));
    }
    List<Step> recordedAttempts = recorded.listAllAttempts();
    for (Step attempt : recordedAttempts) {
      scheduler.reserveStepName(attempt.getName());
    }
    scheduler.awaitAll(recordedAttempts);
    Set<String> supersededNames = new HashSet<>();
    for (Compensation compensation : compensations.reversed()) {
      Step effect = compensation.effect();
      if (effect.hasSucceeded()) {
        supersededNames.addAll(compensation.supersededNames());
        if (!supersededNames.contains(effect.getName()) && !runCompensation(compensation)) {
          break;
        }
      }
    }
    return failures;
  }

  /** Returns false if the remaining compensations must wait for a retry. */
  private boolean runCompensation(Compensation compensation) {
    String effectName = compensation.effect().getName();
    List<Step> attempts = recorded.getAttempts(effectName);
    boolean hasSucceeded = attempts.stream().anyMatch(Step::hasSucceeded);
    if (hasSucceeded || !recorded.allowsAttempt(effectName)) {
      replayFunction(compensation);
      return hasSucceeded || checkAttempt(attempts.getLast());
    }
    // A retried effect has a new key, which is safe because its last attempt had no effect.
    Step attempt;
    try {
      StepRequest request = scheduler.buildCompensation(compensation, /* isRequestNeeded= */ true);
      if (request == null) {
        return true;
      }
      attempt = startAttempt(effectName, attempts.size() + 1, request);
    } catch (RuntimeException e) {
      logger.warn(
          "Cannot build the compensation of step {} in task {}",
          Suspensions.quoteText(effectName),
          Suspensions.quoteText(scheduler.getExecution().getId().getTaskId()),
          RedactedException.copyException(e));
      failures.add(
          "Cannot build the compensation of step \"%s\": %s"
              .formatted(effectName, RedactedException.describeException(e)));
      return true;
    }
    scheduler.awaitResult(attempt);
    return checkAttempt(attempt);
  }

  private boolean checkAttempt(Step attempt) {
    if (attempt.hasSucceeded()) {
      return true;
    }
    String refusal = attempt.getResult().getRefusal();
    failures.add(refusal.isEmpty() ? ScheduledStep.createFailure(attempt).getMessage() : refusal);
    return !refusal.isEmpty();
  }

  private Step startAttempt(String effectName, int attemptNumber, StepRequest request) {
    String name = reserveAttemptName(effectName, attemptNumber);
    return switch (request) {
      case EffectRequest<?> call ->
          scheduler
              .getExecution()
              .addStep(
                  linkAttempt(
                      StepDefinitions.createCall(name, StepKind.STEP_KIND_EFFECT, call),
                      effectName));
      case LocalStep<?> localStep ->
          localSteps.runCompensation(
              linkAttempt(StepDefinitions.createLocalStep(name), effectName), localStep);
    };
  }

  private static StepDefinition linkAttempt(StepDefinition.Builder attempt, String effectName) {
    return attempt.setCompensation(true).setCompensatedStepName(effectName).build();
  }

  /** Skips each number whose name another step has, or another effect's first attempt needs. */
  private String reserveAttemptName(String effectName, int attemptNumber) {
    for (int number = attemptNumber; ; number++) {
      String name = StepRules.deriveCompensationName(effectName, number);
      if ((number == 1 || !firstAttemptNames.contains(name)) && scheduler.reserveStepName(name)) {
        return name;
      }
    }
  }

  /**
   * Each execution calls each function once, so that later ones see the same state. The request is
   * not compared, so that a fix of a declined request can be deployed.
   */
  private void replayFunction(Compensation compensation) {
    try {
      var unused = scheduler.buildCompensation(compensation, /* isRequestNeeded= */ false);
    } catch (RuntimeException | UnrecordedStepError e) {
      // The recorded attempt stands.
    }
  }
}
