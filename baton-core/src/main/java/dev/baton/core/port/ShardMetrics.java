package dev.baton.core.port;

/** Receives a shard leader's measurements, on any thread. */
public interface ShardMetrics {
  /** The time from the proposal of a log entry until it was applied. */
  default void recordCommitLatency(long nanos) {}

  /** The time from the leader's receipt of an intent, or its decision to resend, until the send. */
  default void recordSendDelay(long nanos) {}

  /** A worker's update was refused because its epoch is superseded. */
  default void recordFencedUpdate() {}

  /** A call was refused at the send because its permit is revoked or expired. */
  default void recordFencedCall() {}

  /** A history could not be read for a worker. Called at most once a second while reads fail. */
  default void recordHistoryReadFailure(int shard, RuntimeException cause) {}
}
