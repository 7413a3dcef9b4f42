package dev.baton.sdk.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.ChildCompensation;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.runtime.CompensationStack.Compensation;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compensations of successful steps, one at a time and latest first. One that fails, or
 * that the server defers for its unknown outcome, does not hold the others. Children that have run
 * at the same time are compensated at the same time.
 *
 * <p>Invariant: a compensation gets a new attempt only if each earlier one has had no effect, and
 * an operator has retried the task since.
 */
final class CompensationRunner {
  private static final Logger logger = LoggerFactory.getLogger(CompensationRunner.class);

  /** A compensation that a scope or the task's failure has asked for. */
  private static final class Run {
    final Compensation compensation;
    final String effectName;
    @Nullable Step attempt;

    /** Whether the function has returned. If it has returned null, so is {@link #request}. */
    boolean isBuilt;

    @Nullable StepRequest request;
    @Nullable String failure;

    /** Whether this execution has done all that it may do to send it. */
    boolean isStarted;

    Run(Compensation compensation, List<Step> attempts) {
      this.compensation = compensation;
      effectName = compensation.getEffect().getName();
      attempt = attempts.isEmpty() ? null : attempts.getLast();
    }
  }

  private final StepScheduler scheduler;
  private final LocalStepRunner localSteps;
  private final RecordedHistory history;
  private final RecordedCompensations recorded;
  private final Map<String, Run> runsByEffectName = new LinkedHashMap<>();
  private final Set<String> firstAttemptNames = new HashSet<>();

  /** The started runs that the next one may have to wait for, latest effect first. */
  private final Queue<Run> openRuns = new ArrayDeque<>();

  CompensationRunner(StepScheduler scheduler, LocalStepRunner localSteps, RecordedHistory history) {
    this.scheduler = scheduler;
    this.localSteps = localSteps;
    this.history = history;
    recorded = history.getCompensations();
    for (Step attempt : recorded.listAllAttempts()) {
      scheduler.reserveStepName(attempt.getName());
    }
  }

  /**
   * Returns whether all compensations of {@code scope} have succeeded, and journals that as {@code
   * stepName}. The replay of a journaled call sends nothing, and leaves any retry to the task's
   * end.
   */
  boolean compensateScope(StepScope scope, String stepName) {
    scheduler.awaitAll(scope.listDecisiveSteps());
    boolean isReplayed = history.hasStep(stepName) || scheduler.isLimitedToRecordedSteps();
    List<Run> runs = listRuns(scope.getCompensations());
    for (Run run : runs) {
      if (!runsByEffectName.containsKey(run.effectName)) {
        runsByEffectName.put(run.effectName, run);
        if (isReplayed) {
          replayFunction(run);
        } else {
          startRun(run);
        }
      }
    }
    awaitOpenRuns();
    return scheduler.recordValue(
        stepName, Boolean.class, () -> runs.stream().allMatch(this::isDone));
  }

  /**
   * Runs {@code compensations} and the rest of those that scopes have asked for, and waits for all
   * outcomes. Returns the cause of each failure by the name of the step that is not reversed.
   */
  Map<String, String> finishCompensations(List<Compensation> compensations) {
    Set<String> knownNames = new HashSet<>(runsByEffectName.keySet());
    compensations.forEach(compensation -> knownNames.add(compensation.getEffect().getName()));
    for (String name : Sets.difference(recorded.getEffectNames(), knownNames)) {
      throw scheduler.suspendAfterMismatch(
          "the code lacks the recorded compensation of step \"%s\"".formatted(name));
    }
    listRuns(compensations).forEach(run -> runsByEffectName.putIfAbsent(run.effectName, run));
    runsByEffectName.values().forEach(this::startRun);
    awaitOpenRuns();
    Queue<Step> attempts = new ArrayDeque<>();
    runsByEffectName.values().stream()
        .map(run -> run.attempt)
        .filter(Objects::nonNull)
        .forEach(attempts::add);
    attempts.addAll(recorded.listAllAttempts());
    attempts.forEach(attempt -> localSteps.awaitCondition(attempt::isCompleted));
    Map<String, String> failures = new LinkedHashMap<>();
    for (Run run : runsByEffectName.values()) {
      if (!isDone(run)) {
        failures.put(run.effectName, describeFailure(run));
      }
    }
    return failures;
  }

  private static boolean needsCompensation(Compensation compensation) {
    return compensation.getEffect().hasApplied()
        && compensation.getSupersedingSteps().stream().noneMatch(Step::hasApplied);
  }

  /** Returns the runs of the compensations that are needed, latest first. */
  private List<Run> listRuns(List<Compensation> compensations) {
    for (Compensation compensation : compensations) {
      firstAttemptNames.add(
          StepRules.deriveCompensationName(compensation.getEffect().getName(), 1));
    }
    return compensations.reversed().stream()
        .filter(CompensationRunner::needsCompensation)
        .map(
            compensation -> {
              String name = compensation.getEffect().getName();
              Run run = runsByEffectName.get(name);
              return run != null ? run : new Run(compensation, recorded.getAttempts(name));
            })
        .toList();
  }

  private boolean isDone(Run run) {
    return recorded.isSkipped(run.effectName)
        || (run.attempt != null && run.attempt.hasApplied())
        || (run.isBuilt && run.request == null && allowsAttempt(run));
  }

  private boolean allowsAttempt(Run run) {
    return recorded.allowsAttempt(run.effectName)
        && !recorded.isSkipped(run.effectName)
        && recorded.getAttempts(run.effectName).stream()
            .allMatch(attempt -> attempt.isCompleted() && !attempt.hasApplied());
  }

  /** Waits until {@code run} may start, and starts it. */
  private void startRun(Run run) {
    if (run.isStarted) {
      return;
    }
    run.isStarted = true;
    if (!overlapsOpenRuns(run.compensation.getEffect())) {
      awaitOpenRuns();
    }
    if (allowsAttempt(run)) {
      buildAndSend(run);
    } else {
      replayFunction(run);
      resumeLocalAttempts(run);
    }
    if (run.attempt != null) {
      openRuns.add(run);
      if (run.attempt.getChildTaskId() == null) {
        awaitOpenRuns();
      }
    }
  }

  private boolean overlapsOpenRuns(Step effect) {
    Run latest = openRuns.peek();
    return latest != null
        && effect.getChildTaskId() != null
        && latest.compensation.getEffect().getChildTaskId() != null
        && effect.overlapsStep(latest.compensation.getEffect());
  }

  private void awaitOpenRuns() {
    while (!openRuns.isEmpty()) {
      Step attempt = requireNonNull(openRuns.remove().attempt);
      localSteps.awaitCondition(() -> attempt.isCompleted() || attempt.isDeferred());
    }
  }

  /** A retried effect has a new key, which is safe because its last attempt had no effect. */
  private void buildAndSend(Run run) {
    try {
      if (!run.isBuilt) {
        run.request = scheduler.buildCompensation(run.compensation, /* isRequestNeeded= */ true);
        run.isBuilt = true;
      }
      if (run.request != null) {
        run.attempt = startAttempt(run.effectName, run.request);
      }
    } catch (RuntimeException e) {
      logger.warn(
          "Cannot build the compensation of step {} in task {}",
          Suspensions.quoteText(run.effectName),
          Suspensions.quoteText(scheduler.getExecution().getId().getTaskId()),
          RedactedException.copyException(e));
      run.failure = describeBuildFailure(run, e);
    }
  }

  private void resumeLocalAttempts(Run run) {
    Step attempt = run.attempt;
    if (attempt != null
        && attempt.getLocalEffect() != null
        && run.request instanceof LocalStep<?> request) {
      localSteps.resumeCompensation(
          linkAttempt(StepDefinitions.createLocalEffect(attempt.getName()), run.effectName),
          attempt,
          request);
    }
  }

  private static String describeFailure(Run run) {
    if (run.failure != null) {
      return run.failure;
    }
    if (run.attempt == null) {
      return "The compensation of step \"%s\" awaits a retry".formatted(run.effectName);
    }
    String refusal = run.attempt.getResult().getRefusal();
    return refusal.isEmpty()
        ? requireNonNull(ScheduledStep.createFailure(run.attempt).getMessage())
        : refusal;
  }

  private static String describeBuildFailure(Run run, RuntimeException failure) {
    return "Cannot build the compensation of step \"%s\": %s"
        .formatted(run.effectName, RedactedException.describeException(failure));
  }

  private Step startAttempt(String effectName, StepRequest request) {
    scheduler.requireNoRecordedStep("compensated step \"" + effectName + "\"");
    String name = reserveAttemptName(effectName, recorded.getAttempts(effectName).size() + 1);
    return switch (request) {
      case EffectRequest<?> call ->
          scheduler
              .getExecution()
              .addStep(
                  linkAttempt(
                      StepDefinitions.createCall(name, StepKind.STEP_KIND_EFFECT, call),
                      effectName));
      case ChildTask<?> child ->
          scheduler
              .getExecution()
              .addStep(linkAttempt(ScheduledChild.defineStep(scheduler, name, child), effectName));
      case ChildCompensation child ->
          scheduler
              .getExecution()
              .addStep(
                  linkAttempt(
                      StepDefinitions.createStep(name, StepKind.STEP_KIND_CHILD, null)
                          .setTargetTaskId(child.childTaskId()),
                      effectName));
      case LocalStep<?> localStep ->
          localSteps.startCompensation(
              linkAttempt(StepDefinitions.createLocalEffect(name), effectName), localStep);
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
   * Each execution calls each function until it has returned once, so that later ones see the same
   * state. The request is not compared, so that a fix of a declined request can be deployed.
   */
  private void replayFunction(Run run) {
    if (run.isBuilt) {
      return;
    }
    try {
      run.request = scheduler.buildCompensation(run.compensation, /* isRequestNeeded= */ false);
      run.isBuilt = true;
    } catch (RuntimeException | UnrecordedStepError e) {
      // The recorded attempt or failure stands.
    }
  }
}
