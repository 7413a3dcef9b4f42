package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.baton.core.port.DelayMeter;
import dev.baton.protocol.Member;
import dev.baton.replica.Replica;
import dev.baton.server.membership.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Measures how long this server's followers need to apply what is committed. That shows slow links,
 * threads and storage on a server that leads nothing, and so has no commits to measure.
 */
final class ReplicationProbe {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(450);

  private final Map<String, DelayMeter> metersByLeaderRegion = new HashMap<>();
  private long lastProbeNanos = System.nanoTime();
  private long probeCount;

  /** Reads from one shard of each other region, in turn. */
  void probeIfDue(List<Replica> replicas, String nodeName, Placement placement, long nowNanos) {
    if (nowNanos - lastProbeNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    lastProbeNanos = nowNanos;
    long id = ++probeCount;
    ListMultimap<String, Replica> followersByLeaderRegion = ArrayListMultimap.create();
    for (Replica replica : replicas) {
      String leaderName = replica.getLeaderName();
      Member leader = leaderName == null ? null : placement.findMember(leaderName);
      if (leader != null && !leader.getName().equals(nodeName)) {
        followersByLeaderRegion.put(leader.getRegion(), replica);
      }
    }
    metersByLeaderRegion.keySet().retainAll(followersByLeaderRegion.keySet());
    for (String region : followersByLeaderRegion.keySet()) {
      List<Replica> followers = followersByLeaderRegion.get(region);
      DelayMeter meter = metersByLeaderRegion.computeIfAbsent(region, _ -> new DelayMeter());
      meter.recordRequest(id, nowNanos);
      var _ =
          followers
              .get(Math.floorMod(id, followers.size()))
              .awaitReadIndex()
              .thenRun(() -> meter.recordReply(id, System.nanoTime()));
    }
  }

  /** Returns the shortest delay, because a longer one may be its leader's. */
  OptionalLong findDelayMillis(long nowNanos) {
    return metersByLeaderRegion.values().stream()
        .mapToLong(meter -> meter.getDelayMillis(nowNanos))
        .min();
  }
}
