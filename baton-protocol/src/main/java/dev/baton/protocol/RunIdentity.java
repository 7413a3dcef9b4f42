package dev.baton.protocol;

import com.google.common.hash.Hashing;

/**
 * What distinguishes a run from the others that have had its task's ID. A child or a later run that
 * starts again after a data loss gets the same identity. It therefore has the same effect keys,
 * finds its own children and repeats no signal.
 */
public record RunIdentity(String taskId, long instance, long startedAtMillis) {
  /**
   * A child's ID is never reused, so it needs nothing else.
   *
   * @param runSeed the {@link #deriveNextRunSeed} of the previous run, or 0 for a first run
   */
  public static RunIdentity of(
      String taskId, boolean isChild, long runSeed, long instance, long startedAtMillis) {
    return isChild || runSeed != 0
        ? new RunIdentity(taskId, isChild ? 0 : runSeed, 0)
        : new RunIdentity(taskId, instance, startedAtMillis);
  }

  /** The result is negative, and thus differs from every instance number. */
  public long deriveNextRunSeed() {
    return Hashing.sha256().newHasher().putLong(instance).putLong(startedAtMillis).hash().asLong()
        | Long.MIN_VALUE;
  }

  /** It depends on the step's name, because lost writes can change the step's index. */
  public String deriveMessageKey(String stepName) {
    return EffectKeys.deriveLocalKey(
        taskId, instance, startedAtMillis, StepDefinition.newBuilder().setName(stepName).build());
  }
}
