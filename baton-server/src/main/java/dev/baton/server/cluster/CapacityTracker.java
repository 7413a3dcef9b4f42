package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.server.membership.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Decides each server's share of its region's replicas from its measured capacity. A move copies a
 * shard's data, so a share changes only for a large difference that lasts, and falls only on a
 * server that is short of CPU. It does no I/O. See journal/placement.md.
 */
final class CapacityTracker {
  private static final long DECREASE_DELAY_NANOS = MINUTES.toNanos(10);
  private static final long INCREASE_DELAY_NANOS = HOURS.toNanos(1);

  /** The measured capacity must differ from the share by this factor. */
  private static final double MIN_CHANGE_FACTOR = 1.25;

  private static final int MIN_PERCENT = 25;

  /** Since when the measured capacity has been outside the share, and its nearest value since. */
  private record Deviation(long sinceNanos, int percent, boolean isIncrease) {}

  private final Map<String, Deviation> deviations = new HashMap<>();

  /** Returns the new {@code capacity_percent} of the members that need one, by name. */
  Map<String, Integer> selectShares(ClusterSnapshot cluster, long nowNanos) {
    Placement placement = cluster.getPlacement();
    // Outages and copies change every server's CPU use.
    boolean isSteady =
        placement.listMovingShards().isEmpty()
            && cluster.listServers().stream()
                .allMatch(
                    server ->
                        server.status().getReady()
                            && server.status().getIncompleteReplicaCount() == 0);
    if (!isSteady) {
      deviations.clear();
      return Map.of();
    }
    deviations.keySet().removeIf(name -> cluster.findServer(name) == null);
    Map<String, Integer> shares = new HashMap<>();
    for (ServerState server : cluster.listServers()) {
      int sharePercent = placement.getCapacityPercent(server.name());
      int percent =
          measurePercent(cluster, server).stream()
              .mapToInt(value -> (int) value)
              .findAny()
              .orElse(sharePercent);
      boolean isIncrease =
          percent > Math.min(99, sharePercent * MIN_CHANGE_FACTOR) && sharePercent < 100;
      boolean isDecrease =
          percent * MIN_CHANGE_FACTOR < sharePercent
              && server.projectUtilization(server.preferredCount())
                  > Bottleneck.SATURATED_UTILIZATION;
      if (!isIncrease && !isDecrease) {
        deviations.remove(server.name());
        continue;
      }
      Deviation deviation =
          deviations.merge(
              server.name(),
              new Deviation(nowNanos, percent, isIncrease),
              CapacityTracker::extendDeviation);
      if (nowNanos - deviation.sinceNanos()
          >= (isIncrease ? INCREASE_DELAY_NANOS : DECREASE_DELAY_NANOS)) {
        shares.put(server.name(), deviation.percent());
      }
    }
    return shares;
  }

  /** Returns {@code membership} with the result of {@link #selectShares}. */
  static Membership applyShares(Membership membership, Map<String, Integer> shares) {
    Membership.Builder changed = membership.toBuilder();
    for (Member.Builder member : changed.getMembersBuilderList()) {
      member.setCapacityPercent(shares.getOrDefault(member.getName(), member.getCapacityPercent()));
    }
    return changed.build();
  }

  private static Deviation extendDeviation(Deviation earlier, Deviation latest) {
    if (earlier.isIncrease() != latest.isIncrease()) {
      return latest;
    }
    int percent =
        latest.isIncrease()
            ? Math.min(earlier.percent(), latest.percent())
            : Math.max(earlier.percent(), latest.percent());
    return new Deviation(earlier.sinceNanos(), percent, latest.isIncrease());
  }

  /** Compares {@code server} with the mean of the others in its region, if it has any. */
  private static OptionalDouble measurePercent(ClusterSnapshot cluster, ServerState server) {
    OptionalDouble meanCapacity =
        cluster.listServers().stream()
            .filter(
                other ->
                    other.region().equals(server.region()) && !other.name().equals(server.name()))
            .filter(CapacityTracker::isMeasured)
            .mapToDouble(CapacityTracker::computeCapacity)
            .average();
    return isMeasured(server) && meanCapacity.isPresent()
        ? OptionalDouble.of(
            Math.clamp(
                100 * computeCapacity(server) / meanCapacity.getAsDouble(), MIN_PERCENT, 100))
        : OptionalDouble.empty();
  }

  private static boolean isMeasured(ServerState server) {
    return server.projectUtilization(0) > 0;
  }

  /** Returns the number of followed shards that would use all of the server's CPU. */
  private static double computeCapacity(ServerState server) {
    return server.computeCost(0) / server.projectUtilization(0);
  }
}
