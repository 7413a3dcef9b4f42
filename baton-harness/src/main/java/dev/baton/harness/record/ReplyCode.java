package dev.baton.harness.record;

/** What a client learned from one request. */
public enum ReplyCode {
  /** The write was saved by this request. */
  CREATED,
  /** The read succeeded, or the write had been saved before. */
  OK,
  NOT_FOUND,
  CONFLICT,
  /** The write was certainly not saved, for lack of a quorum. */
  NO_QUORUM,
  /** The write was certainly not saved, for lack of capacity. */
  OVERLOADED,
  /** The server does not know whether the write was saved. */
  COMMIT_UNKNOWN,
  /** The request timed out, or its connection failed. */
  NO_REPLY,
  /** A status code or body that the interface does not permit for a valid request. */
  UNEXPECTED,
  /** An operator's decision was not saved, because the call can still reach its provider. */
  CALL_IN_FLIGHT;

  public boolean isSuccess() {
    return this == CREATED || this == OK;
  }

  /** Returns whether the client cannot tell if its write was saved. */
  public boolean isUnanswered() {
    return this == COMMIT_UNKNOWN || this == NO_REPLY;
  }

  public boolean isCertainRefusal() {
    return this == NO_QUORUM || this == OVERLOADED;
  }

  public boolean isRefusal() {
    return isCertainRefusal() || this == COMMIT_UNKNOWN;
  }

  /** Returns whether a client repeats the request in the next region. */
  public boolean isRetryable() {
    return !isSuccess() && this != NOT_FOUND && this != CONFLICT && this != CALL_IN_FLIGHT;
  }
}
