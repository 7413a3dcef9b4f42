package dev.baton.gateway.limit;

/** The part of a shared limit that one task may hold. */
final class TaskShare {
  private static final int MAX_HELD_PER_FREE = 3;

  private TaskShare() {}

  /**
   * Returns whether a task that holds {@code heldAmount} may add {@code requestedAmount}. It may
   * hold three quarters of what other tasks leave, and its first request may take all of that.
   */
  static boolean allowsRequest(long heldAmount, long requestedAmount, long freeAmount) {
    return heldAmount == 0
        || heldAmount + requestedAmount <= MAX_HELD_PER_FREE * (freeAmount - requestedAmount);
  }
}
