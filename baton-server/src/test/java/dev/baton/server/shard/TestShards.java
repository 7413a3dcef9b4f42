package dev.baton.server.shard;

import dev.baton.core.Shard;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardMetrics;
import dev.baton.core.port.ShardSettings;
import dev.baton.protocol.FormatVersions;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;

/** Creates shards without a gateway, a router or peers. */
public final class TestShards {
  private TestShards() {}

  public static Shard createShard(int index, Executor shardExecutor, Executor readExecutor) {
    return new Shard(
        new ShardSettings("test", index, 1, "a", Duration.ofDays(1), Duration.ofDays(1)),
        new ShardEnvironment(
            System::nanoTime,
            InstantSource.system(),
            new PeerSampler() {
              @Override
              public List<PeerSampler.ClockSample> getClockSamples() {
                return List.of();
              }

              @Override
              public int getCommonEntryFormat() {
                return FormatVersions.LOG_ENTRY;
              }
            },
            /* gateway= */ null,
            /* router= */ null,
            shardExecutor,
            readExecutor,
            new MinimumCommitLatency(),
            new ShardMetrics() {}));
  }
}
