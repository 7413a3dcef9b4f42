package dev.baton.core.port;

import dev.baton.protocol.TaskState;

/** Receives a shard's measurements, on any thread. */
public interface ShardMetrics {
  /** The time from the proposal of a log entry until it was applied. */
  default void recordCommitLatency(long nanos) {}

  /** The time from the leader's receipt of an intent, or its decision to resend, until the send. */
  default void recordSendDelay(long nanos) {}

  /** A worker's update was refused because its epoch is superseded. */
  default void recordFencedUpdate() {}

  /** A call was refused at the send because its permit is revoked or expired. */
  default void recordFencedCall() {}

  /**
   * A history could not be read, and the read will be repeated. Called at most once a second for
   * workers' loads, and once for each attempt of a call.
   */
  default void recordHistoryReadFailure(int shard, RuntimeException cause) {}

  /** The store could not be read for a query, which another replica can answer. */
  default void recordQueryFailure(int shard, RuntimeException cause) {}

  /** A worker offers tasks of {@code type}. */
  default void recordOfferedType(String type) {}

  default void recordTaskStart(String type) {}

  /** A schedule has advanced without starting a task. */
  default void recordScheduleSkip() {}

  /** A task has finished, or waits for an operator, {@code ageMillis} after its start. */
  default void recordTaskOutcome(String type, TaskState state, long ageMillis) {}
}
