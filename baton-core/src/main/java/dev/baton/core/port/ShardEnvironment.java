package dev.baton.core.port;

import dev.baton.core.admission.Allowance;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everything outside a shard that it uses, other than its store and log.
 *
 * @param shardExecutor queues work for the shard's thread; it never runs it in the caller's frame
 * @param readExecutor runs the store reads of queries; it may throw {@link
 *     java.util.concurrent.RejectedExecutionException} when it is full
 * @param allowance returns the server's current allowance, at the cost of a volatile read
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
    ShardMetrics metrics,
    TaskTracer tracer,
    Supplier<Allowance> allowance) {
  /** For a process that neither measures its load nor traces. */
  public ShardEnvironment(
      MonotonicClock monotonicClock,
      InstantSource wallClock,
      PeerSampler peers,
      EffectGateway gateway,
      CommandRouter router,
      Executor shardExecutor,
      Executor readExecutor,
      MinimumCommitLatency minimumCommitLatency,
      ShardMetrics metrics) {
    this(
        monotonicClock,
        wallClock,
        peers,
        gateway,
        router,
        shardExecutor,
        readExecutor,
        minimumCommitLatency,
        metrics,
        TaskTracer.NONE,
        () -> Allowance.UNLIMITED);
  }
}
