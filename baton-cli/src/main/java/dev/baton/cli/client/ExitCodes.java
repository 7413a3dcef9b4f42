package dev.baton.cli.client;

import dev.baton.sdk.BatonException;

/** The exit codes of the client commands. Picocli uses 2 for an invalid command line. */
public final class ExitCodes {
  static final int SUCCESS = 0;
  static final int FAILURE = 1;
  static final int NOT_FOUND = 3;
  static final int CONFLICT = 4;
  static final int ACCESS_DENIED = 5;

  /** There was no definite or complete answer, and the command is safe to repeat. */
  static final int UNAVAILABLE = 6;

  private ExitCodes() {}

  /** Returns the exit code for the {@code code} of a problem document. */
  public static int convertErrorCode(String code) {
    return switch (code) {
      case "TASK_NOT_FOUND", "EFFECT_NOT_FOUND", "PROVIDER_NOT_FOUND", "SCHEDULE_NOT_FOUND" ->
          NOT_FOUND;
      case "TASK_ID_CONFLICT",
          "SIGNAL_CONFLICT",
          "UPDATE_CONFLICT",
          "OUTCOME_CONFLICT",
          "CALL_IN_FLIGHT",
          "INVALID_TASK_STATE",
          "MEMBERSHIP_CONFLICT" ->
          CONFLICT;
      case "UNAUTHENTICATED", "FORBIDDEN" -> ACCESS_DENIED;
      case BatonException.UNAVAILABLE,
          "NO_QUORUM",
          "COMMIT_UNKNOWN",
          "OVERLOADED",
          "CHECKPOINT_UNAVAILABLE" ->
          UNAVAILABLE;
      default -> FAILURE;
    };
  }
}
