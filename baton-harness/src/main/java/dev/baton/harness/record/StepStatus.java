package dev.baton.harness.record;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

/**
 * A step as a status read showed it.
 *
 * @param receipt the reference in the saved reply body; 0 if payloads were not read
 */
public record StepStatus(int stepIndex, State state, int statusCode, long keyHash, long receipt) {

  /** The state of an open step, or the outcome of a completed one. */
  public enum State {
    PENDING,
    UNRESOLVED,
    SUCCEEDED,
    DECLINED,
    NOT_APPLIED;

    public boolean isCompleted() {
      return this != PENDING && this != UNRESOLVED;
    }
  }

  /** Hashes the parts of the result that are shown with and without payloads. */
  long hashResult() {
    long fields = ((long) state.name().hashCode() << 32) + ((long) stepIndex << 16) + statusCode;
    return murmurHash3(murmurHash3(fields) ^ keyHash);
  }
}
