package dev.baton.harness.check;

/**
 * The violations of one rule that are of the same kind.
 *
 * @param maxIdleSeconds the longest time that a task had been idle at its final read; 0 for a kind
 *     that concerns no idle task
 * @param resumedCount how many idle tasks made a provider call after their final read. The others
 *     were observed only until the end of the run, so they may have been late rather than stuck.
 */
public record ViolationGroup(String kind, int count, double maxIdleSeconds, int resumedCount) {
  static ViolationGroup createSingle(String kind) {
    return new ViolationGroup(kind, 1, 0, 0);
  }

  ViolationGroup add(ViolationGroup other) {
    return new ViolationGroup(
        kind,
        count + other.count,
        Math.max(maxIdleSeconds, other.maxIdleSeconds),
        resumedCount + other.resumedCount);
  }
}
