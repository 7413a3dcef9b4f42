package dev.baton.benchmarks.datapath;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.Shard;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.PeerSampler.ClockSample;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Creates the shard of the recorder and of the replayer. */
final class Shards {
  static final int SHARD_COUNT = 24;

  private static final Duration HISTORY_RETENTION = Duration.ofSeconds(15);
  private static final Duration ID_RETENTION = Duration.ofSeconds(45);
  private static final long START_WALL_MILLIS = 1_800_000_000_000L;

  private Shards() {}

  static Shard createShard(EventLoop loop, EffectGateway gateway, Executor readExecutor) {
    return new Shard(
        new ShardSettings("benchmark", 0, 1, "a", HISTORY_RETENTION, ID_RETENTION),
        new ShardEnvironment(
            () -> MILLISECONDS.toNanos(loop.getMillis()),
            () -> Instant.ofEpochMilli(START_WALL_MILLIS + loop.getMillis()),
            () -> sampleClocks(START_WALL_MILLIS + loop.getMillis()),
            gateway,
            (_, command, _) -> {
              throw new IllegalStateException("Cannot forward kind=" + command.getKindCase());
            },
            action -> loop.scheduleAction(0, action),
            readExecutor,
            new MinimumCommitLatency(),
            new ShardMetrics() {}));
  }

  private static List<ClockSample> sampleClocks(long wallMillis) {
    return Stream.of("a", "b", "c")
        .map(region -> new ClockSample(region, wallMillis, wallMillis))
        .toList();
  }
}
