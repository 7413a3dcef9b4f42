package dev.baton.server.cluster;

import static dev.baton.server.cluster.ServerState.RECENT;
import static dev.baton.server.cluster.ServerState.STANDING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Selects the shards that one server asks their leaders for. Balancing is the receiver's decision,
 * because only it knows at once whether its last shard delays it, however many leaders have shards
 * to give. It does no I/O.
 */
final class ShardRequester {
  /** Exceeds the window of a standing delay. */
  private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Exceeds the age of any status, and the time between two steps of a returning server. */
  private static final long STABLE_NANOS = SECONDS.toNanos(3);

  private static final int MAX_IDLE_DELAY_MILLIS = 50;

  private record Candidate(int shard, ServerState leader, boolean isPreferred) {}

  /** Requested without success. They are skipped until no other candidate is left. */
  private final Set<Integer> refusedShards = new HashSet<>();

  private List<Integer> requestedShards = List.of();
  private long requestedAtNanos;

  List<Integer> selectShards(
      ClusterSnapshot cluster,
      ServerState self,
      Function<ServerState, ServerHistory> histories,
      long nowNanos) {
    requestedShards =
        requestedShards.stream()
            .filter(shard -> !self.status().containsLeaderTerms(shard))
            .toList();
    if (!self.acceptsLeaderCount(self.getLeaderCount() + 1) || self.status().getWarmingUp()) {
      requestedShards = List.of();
    } else if (requestedShards.isEmpty() || nowNanos - requestedAtNanos >= REQUEST_TIMEOUT_NANOS) {
      refusedShards.addAll(requestedShards);
      requestedShards = selectNextShards(cluster, self, histories, nowNanos);
      requestedAtNanos = nowNanos;
    }
    return requestedShards;
  }

  private List<Integer> selectNextShards(
      ClusterSnapshot cluster,
      ServerState self,
      Function<ServerState, ServerHistory> histories,
      long nowNanos) {
    if (histories.apply(self).hasChangedSince(nowNanos - STEP_INTERVAL_NANOS)) {
      return List.of();
    }
    List<Candidate> candidates = listCandidates(cluster, self);
    List<Integer> shards = new ArrayList<>();
    Multiset<String> takenCounts = HashMultiset.create();
    int stepSize = LeaderLimiter.computeStepSize(self);
    // Each step that delays no call doubles the shards of a returning server.
    int preferredStepSize = System.getenv("TRACE_SINGLE_STEPS") != null ? stepSize : Math.max(stepSize, self.getLeaderCount());
    boolean hasRefusedCandidate = false;
    for (Candidate candidate : candidates) {
      ServerState leader = candidate.leader();
      int leaderCount = leader.getLeaderCount() - takenCounts.count(leader.name());
      int ownCount = self.getLeaderCount() + shards.size();
      boolean isDue =
          hasSpareCapacity(self, leader)
              && (candidate.isPreferred()
                  || cluster.listLeaderCandidates(candidate.shard()).stream()
                      .map(histories)
                      .noneMatch(replica -> replica.hasChangedSince(nowNanos - STABLE_NANOS)));
      if (shards.size() < (candidate.isPreferred() ? preferredStepSize : stepSize)
          && isDue
          && self.acceptsLeaderCount(ownCount + 1)
          && improvesBalance(cluster, candidate.shard(), leader, leaderCount, self, ownCount)) {
        if (refusedShards.contains(candidate.shard())) {
          hasRefusedCandidate = true;
        } else {
          shards.add(candidate.shard());
          takenCounts.add(leader.name());
        }
      }
    }
    if (shards.isEmpty() && hasRefusedCandidate) {
      refusedShards.clear();
    }
    return shards;
  }

  /** Returns the shards of which {@code self} is a current follower, the most suitable first. */
  private static List<Candidate> listCandidates(ClusterSnapshot cluster, ServerState self) {
    List<Candidate> candidates = new ArrayList<>();
    for (int shard = 0; shard < cluster.getPlacement().getShardCount(); shard++) {
      if (cluster.getPlacement().getReplicaNames(shard).contains(self.name())
          && !self.status().containsLeaderTerms(shard)) {
        ServerState leader = cluster.findLeader(shard);
        String preferredName = cluster.getPlacement().getPreferredLeader(shard);
        if (leader != null && !leader.name().equals(preferredName) && self.canLeadShard(shard)) {
          candidates.add(new Candidate(shard, leader, preferredName.equals(self.name())));
        }
      }
    }
    candidates.sort(
        Comparator.comparing((Candidate candidate) -> !candidate.isPreferred())
            .thenComparingInt(candidate -> -candidate.leader().getLeaderCount()));
    return candidates;
  }

  /**
   * Catch-up and compilers inflate a new server's CPU use, so its delays decide. But a replica with
   * a backlog does not survive another failure, and calls would wait behind it, so backlogs get the
   * CPU first.
   */
  private static boolean hasSpareCapacity(ServerState self, ServerState leader) {
    long delayMillis =
        self.computeThreadDelayMillis(STANDING) + self.getLoad().getWorkers().getStandingMillis();
    return delayMillis <= Math.max(MAX_IDLE_DELAY_MILLIS, leader.computeCallDelayMillis(RECENT))
        // Pauses of the process leave no standing delay.
        && !Bottleneck.isExcessive(
            self.computeThreadDelayMillis(RECENT), leader.computeCallDelayMillis(RECENT))
        && (self.status().getReady() || self.getUtilization() <= Bottleneck.RELAXED_UTILIZATION);
  }

  /**
   * Returns whether {@code shard} belongs on {@code successor}. A shard moves only to its preferred
   * leader, or to a server that then still has no more load, so the moves converge.
   */
  static boolean improvesBalance(
      ClusterSnapshot cluster,
      int shard,
      ServerState leader,
      int leaderCount,
      ServerState successor,
      int successorCount) {
    if (!cluster.getPlacement().listLeaderCandidates(shard).contains(successor.name())) {
      return false;
    }
    boolean hasCapacity =
        successor.projectUtilization(successorCount + 1)
            <= Math.max(Bottleneck.RELAXED_UTILIZATION, leader.projectUtilization(leaderCount));
    if (cluster.getPlacement().getPreferredLeader(shard).equals(successor.name())) {
      // During an outage the survivors have no capacity to spare for an exchange of shards.
      return cluster.areReplicasUnimpaired(shard)
          || (leaderCount > successorCount
              && (successorCount < successor.preferredCount() || hasCapacity));
    }
    return leaderCount > successorCount + 1
        && hasCapacity
        // The skew that a move of replicas causes ends with the move.
        && cluster.getPlacement().listMovingShards().isEmpty();
  }
}
