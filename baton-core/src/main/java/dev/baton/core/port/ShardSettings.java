package dev.baton.core.port;

import java.time.Duration;

/**
 * The configuration of one replica.
 *
 * @param region the region of this server, whose workers are preferred as owners
 * @param historyRetention for how long a finished task can be read
 * @param idRetention for how long a finished task's ID cannot start another task
 */
public record ShardSettings(
    String clusterName,
    int shard,
    int shardCount,
    String region,
    Duration historyRetention,
    Duration idRetention) {}
