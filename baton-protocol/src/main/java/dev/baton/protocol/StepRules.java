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
}
