package dev.baton.core.apply;

/** The reasons with which the server makes a cancelled task compensate. */
public final class StopReasons {
  static final String DROPPED_EFFECT = "The task was stopped before all its effects were applied.";
  static final String CANNOT_CONTINUE_PREFIX = "The task was stopped and cannot continue: ";

  private StopReasons() {}

  public static boolean isStopReason(String reason) {
    return reason.equals(DROPPED_EFFECT) || reason.startsWith(CANNOT_CONTINUE_PREFIX);
  }
}
