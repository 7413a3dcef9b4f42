package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.DelayMeter;
import dev.baton.server.shard.ShardHost;
import java.util.Collection;
import java.util.List;

/**
 * Measures how long this server's followers need to apply what is committed. That shows slow links
 * on a server that leads nothing, and so has no commits to measure.
 */
final class ReplicationProbe {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  private final DelayMeter meter = new DelayMeter();
  private final LatencyBaseline baseline = new LatencyBaseline();
  private long lastProbeNanos = System.nanoTime();
  private long probeCount;

  /** Obtains a read index from one follower after the other. Returns 0 without a measurement. */
  long sampleDelayMillis(Collection<ShardHost> hosts, long nowNanos) {
    if (nowNanos - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      lastProbeNanos = nowNanos;
      List<ShardHost> followers =
          hosts.stream()
              .filter(host -> host.getLeaderTerm() == 0 && host.getReplica().hasState())
              .toList();
      if (!followers.isEmpty()) {
        long id = ++probeCount;
        meter.recordRequest(id, nowNanos);
        var _ =
            followers
                .get(Math.floorMod(id, followers.size()))
                .getReplica()
                .awaitReadIndex()
                .thenRun(() -> meter.recordReply(id, System.nanoTime()));
      }
    }
    return baseline.sampleExcessMillis(List.of(meter), nowNanos);
  }
}
