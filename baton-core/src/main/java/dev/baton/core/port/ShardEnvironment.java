package dev.baton.core.port;

import java.time.InstantSource;
import java.util.concurrent.Executor;

/**
 * Everything outside a shard that it uses, other than its store and log.
 *
 * @param shardExecutor queues work for the shard's thread; it never runs it in the caller's frame
 * @param readExecutor runs the store reads of queries; it may throw {@link
 *     java.util.concurrent.RejectedExecutionException} when it is full
 */
public record ShardEnvironment(
    MonotonicClock monotonicClock,
    InstantSource wallClock,
    PeerSampler peers,
    EffectGateway gateway,
    CommandRouter router,
    Executor shardExecutor,
    Executor readExecutor,
    MinimumCommitLatency minimumCommitLatency,
    ShardMetrics metrics) {}
