package dev.baton.core.port;

import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * Everything outside a shard that it uses, other than its store and log.
 *
 * @param formatVersion supplies the version of log entries that every server can apply
 * @param shardExecutor queues work for the shard's thread; it never runs it in the caller's frame
 * @param readExecutor runs the store reads of queries; it may throw {@link
 *     java.util.concurrent.RejectedExecutionException} when it is full
 */
public record ShardEnvironment(
    MonotonicClock monotonicClock,
<<<<<<< HEAD
    InstantSource wallClock,
    PeerSampler peers,
||||||| 866e7f8
    InstantSource wallClock,
=======
    ReplicaSampler replicaSampler,
    IntSupplier formatVersion,
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    EffectGateway gateway,
    CommandRouter router,
    Executor shardExecutor,
    Executor readExecutor,
    MinimumCommitLatency minimumCommitLatency,
    ShardMetrics metrics) {}
