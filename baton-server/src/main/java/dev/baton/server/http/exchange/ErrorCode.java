package dev.baton.server.http.exchange;

/** The {@code code} of a problem document. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  INVALID_PLAN(400),
  LIMIT_EXCEEDED(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  TASK_NOT_FOUND(404),
  EFFECT_NOT_FOUND(404),
  PROVIDER_NOT_FOUND(404),
  SCHEDULE_NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  REQUEST_TIMEOUT(408),
  TASK_ID_CONFLICT(409),
  SIGNAL_CONFLICT(409),
  UPDATE_CONFLICT(409),
  OUTCOME_CONFLICT(409),
  CALL_IN_FLIGHT(409),
  INVALID_TASK_STATE(409),
  MEMBERSHIP_CONFLICT(409),
  CHECKPOINT_UNAVAILABLE(409),
  PAYLOAD_TOO_LARGE(413),
  UPDATE_REJECTED(422),
  OVERLOADED(429),
  INTERNAL_ERROR(500),
  NO_QUORUM(503),
  COMMIT_UNKNOWN(503),
  NOT_READY(503);

  private final int statusCode;

  ErrorCode(int statusCode) {
    this.statusCode = statusCode;
  }

  public int getStatusCode() {
    return statusCode;
  }
}
