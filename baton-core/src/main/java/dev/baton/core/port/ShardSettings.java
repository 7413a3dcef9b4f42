package dev.baton.core.port;

import java.time.Duration;

/**
 * The configuration of one replica.
 *
 * @param region the region of this server, whose workers are preferred as owners
 * @param historyRetention for how long a finished task can be read
 * @param idRetention for how long a finished task's ID cannot start another task
 * @param minRetainedTaskCount the size from which a group stays with its worker in a handover
 */
public record ShardSettings(
    String clusterName,
    int shard,
    int shardCount,
    String region,
    Duration historyRetention,
    Duration idRetention,
    int minRetainedTaskCount) {
  /** A worker replays fewer tasks at once without a noticeable delay. */
  public static final int DEFAULT_MIN_RETAINED_TASK_COUNT = 100;

  public ShardSettings(
      String clusterName,
      int shard,
      int shardCount,
      String region,
      Duration historyRetention,
      Duration idRetention) {
    this(
        clusterName,
        shard,
        shardCount,
        region,
        historyRetention,
        idRetention,
        DEFAULT_MIN_RETAINED_TASK_COUNT);
  }
}
