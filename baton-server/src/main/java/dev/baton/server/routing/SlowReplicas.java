package dev.baton.server.routing;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The replicas that left a read unanswered until another replica had answered it. Reads avoid them,
 * except for one probe in each interval. Thread-safe.
 */
final class SlowReplicas {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record ReplicaId(int shard, String nodeName) {}

  private final Map<ReplicaId, Long> lastProbeNanos = new ConcurrentHashMap<>();

  void addReplica(int shard, String nodeName, long nowNanos) {
    lastProbeNanos.putIfAbsent(new ReplicaId(shard, nodeName), nowNanos);
  }

  void removeReplica(int shard, String nodeName) {
    lastProbeNanos.remove(new ReplicaId(shard, nodeName));
  }

  boolean containsReplica(int shard, String nodeName) {
    return !lastProbeNanos.isEmpty() && lastProbeNanos.containsKey(new ReplicaId(shard, nodeName));
  }

  /** Returns whether the replica is not slow, or else whether the caller's read is its probe. */
  boolean tryAdmitRead(int shard, String nodeName, long nowNanos) {
    var replica = new ReplicaId(shard, nodeName);
    Long probeNanos = lastProbeNanos.get(replica);
    return probeNanos == null
        || (nowNanos - probeNanos >= PROBE_INTERVAL_NANOS
            && lastProbeNanos.replace(replica, probeNanos, nowNanos));
  }
}
