package dev.baton.server.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where this server believes a shard to be. A stale answer costs only a retry. Thread-safe. */
public interface ShardLocator {
  /** Returns the name of the shard's leader, or null if no reachable server is known to lead. */
  @Nullable String findLeader(int shard);

  /** Returns the names of the shard's reachable replicas, the one in this region first. */
  List<String> listReachableReplicas(int shard);

  /** See {@link ShardRouter#findNearbyAddress}. */
  default @Nullable String findRegionalAddress(int shard) {
    return null;
  }

  default boolean isMajorityReachable(int shard) {
    return listReachableReplicas(shard).size() >= 2;
  }
}
