package dev.baton.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import java.time.Duration;

/** The rules for steps that servers, plans and task code share. */
public final class StepRules {
  /** Keeps every deadline far from overflow, also in nanoseconds. */
  public static final Duration MAX_DURATION = Duration.ofDays(36_500);

  /** The provider under which local effects are listed. No configured provider has this name. */
  public static final String LOCAL_PROVIDER = "baton:local";

  /** The reason with which a worker reports that the attempt of a local effect has thrown. */
  public static final String ATTEMPT_FAILED_REASON = "attempt_failed";

  private static final String COMPENSATION_PREFIX = "compensate:";

  private StepRules() {}

  /** Throws unless {@code name} is 1 to {@link Limits#MAX_NAME_BYTES} bytes of UTF-8. */
  public static void checkName(String name) {
    int byteCount = Utf8.encodedLength(name);
    checkArgument(
        byteCount > 0 && byteCount <= Limits.MAX_NAME_BYTES,
        "a name must have 1 to %s bytes of UTF-8, but has %s",
        Limits.MAX_NAME_BYTES,
        byteCount);
  }

  /** Returns the result with which a local step completes in the entry that schedules it. */
  public static StepResult buildLocalResult(StepDefinition definition) {
    return StepResult.newBuilder()
        .setOutcome(
            definition.getLocalFailure() ? Outcome.OUTCOME_DECLINED : Outcome.OUTCOME_SUCCEEDED)
        .setValue(definition.getLocalValue())
        .build();
  }

  /** Returns whether a step of {@code kind} waits for a signal or a client's update. */
  public static boolean consumesSignal(StepKind kind) {
    return kind == StepKind.STEP_KIND_SIGNAL || kind == StepKind.STEP_KIND_UPDATE;
  }

  /** Returns the kind that users see, for whom a local effect is a local step. */
  public static StepKind getPublicKind(StepDefinition definition) {
    return definition.getLocal() ? StepKind.STEP_KIND_LOCAL : definition.getKind();
  }

  /** Returns whether the worker runs local code next, which {@code update} has not yet survived. */
  public static boolean requestsLocalPermit(TaskUpdateOrBuilder update) {
    int stepCount = update.getStepsCount();
    return update.getLocalReport().hasRequestedAttempt()
        || (stepCount > 0 && update.getSteps(stepCount - 1).getLocal());
  }

  /** Returns the name of the step that compensates {@code stepName}; attempts count from 1. */
  public static String deriveCompensationName(String stepName, int attempt) {
    return deriveName(COMPENSATION_PREFIX, stepName, attempt);
  }

  /**
   * Returns {@code prefix + baseName}, followed by {@code #occurrence} from the second occurrence.
   * If that would exceed the name limit, a digest replaces {@code baseName}.
   */
  public static String deriveName(String prefix, String baseName, int occurrence) {
    String suffix = occurrence == 1 ? "" : "#" + occurrence;
    String name = prefix + baseName + suffix;
    return Utf8.encodedLength(name) <= Limits.MAX_NAME_BYTES
        ? name
        : prefix + Hashing.sha256().hashString(baseName, UTF_8) + suffix;
  }

  /** Returns whether {@code update} says at most that the task's code is blocked. */
  public static boolean isEmptyUpdate(TaskUpdateOrBuilder update) {
    return update.getStepsCount() == 0
        && update.getLabelsCount() == 0
        && update.getWithdrawnWaitsCount() == 0
        && update.getUpdateAnswersCount() == 0
        && update.getClosedUpdateNamesCount() == 0
        && !update.hasStateChange()
        && !update.hasLocalReport();
  }
}
