package dev.baton.raft;

/** Whether a leader has taken a request. After any result but the first, nothing has changed. */
public enum RequestResult {
  ACCEPTED,
  /**
   * The replica has not reported {@link Event.Elected} for the expected term, or no longer leads.
   */
  NOT_LEADER,
  /** The leader is a witness. It transfers the leadership by itself. */
  NO_STATE,
  TRANSFER_IN_PROGRESS,
  /** {@link RaftOptions#maxUncommittedBytes} is reached. */
  BACKLOG_FULL,
  /** A change to other voters is in the log, and can no longer be cancelled. */
  CHANGE_IN_PROGRESS,
  /** The target is no voter of the new configuration, does not answer, or is a witness. */
  TARGET_UNAVAILABLE
}
