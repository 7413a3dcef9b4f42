package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.baton.protocol.LeaderLimit;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.TaskType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where shards are led. Every server runs it on the statuses of all, without I/O and
 * without coordination. A server gives away the shards that it cannot lead, and grants the requests
 * of servers that have capacity for more. See journal/placement.md.
 */
final class PlacementPolicy {
  /** {@code areCallsDelayed} is true if the successor has a faster path to a provider. */
  record Handover(int shard, String successorName, boolean areCallsDelayed) {}

  /**
   * @param handovers those to start now
   * @param congestedPeers see {@link dev.baton.replica.Replica#setCongestedPeers}
   * @param statusFields the part of the server's next status that the other policies need
   */
  record Decision(
      List<Handover> handovers,
      boolean areLinksSlow,
      Set<String> congestedPeers,
      NodeStatus statusFields) {
    static final Decision NONE =
        new Decision(List.of(), false, Set.of(), NodeStatus.getDefaultInstance());
  }

  /**
   * The server must hand over {@code shardCount} shards now, to servers that pass the filter.
   *
   * @param isForBalance true if the server has no bottleneck, but more than its share
   */
  private record Eviction(
      int shardCount, boolean isForBalance, Predicate<ServerState> successorFilter) {
    Eviction(int shardCount, Predicate<ServerState> successorFilter) {
      this(shardCount, /* isForBalance= */ false, successorFilter);
    }
  }

  private record PendingHandover(String successorName, long plannedAtNanos) {}

  /** In a rolling restart the successor has just started, and its code is not compiled yet. */
  private static final long DRAIN_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** A shard refuses a handover until the former leader's send lease has expired. */
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Exceeds the time until a successor's status shows a shard. */
  private static final long PENDING_NANOS = SECONDS.toNanos(2);

  /** A successor whose threads lag by more must at least be faster than this server. */
  private static final long MAX_SUCCESSOR_DELAY_MILLIS = 100;

  private static final long TAKEOVER_NANOS = SECONDS.toNanos(2);

  /** Most of a shard's task loads follow its handover within this time. */
  private static final long RETURN_HOLD_DOWN_NANOS = SECONDS.toNanos(20);

  /** Exceeds the age of a status, which may predate an outage that affects every server. */
  private static final long PROVIDER_OUTAGE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Exceeds the time that a worker takes to connect to every server, or to reconnect to one. */
  private static final long WORKER_OUTAGE_DELAY_NANOS = SECONDS.toNanos(5);

  private final String nodeName;
  private final BiPredicate<Integer, String> isFollowerCurrent;
  private final LeaderLimiter limiter;
  private final ShardCostEstimator costEstimator;
  private final ShardRequester requester = new ShardRequester();
  private final Map<String, ServerHistory> histories = new HashMap<>();
  private final Map<Integer, PendingHandover> pendingHandovers = new HashMap<>();

  /** By successor, the pending handovers that its status does not show yet. */
  private final Multiset<String> pendingCounts = HashMultiset.create();

  private long lastHandoverNanos;
  private long providersReachedAtNanos;
  private long workersReachedAtNanos;

  PlacementPolicy(String nodeName, BiPredicate<Integer, String> isFollowerCurrent, long nowNanos) {
    this.nodeName = nodeName;
    this.isFollowerCurrent = isFollowerCurrent;
    costEstimator = new ShardCostEstimator(nowNanos);
    limiter = new LeaderLimiter(nowNanos);
    lastHandoverNanos = nowNanos;
    providersReachedAtNanos = nowNanos;
    workersReachedAtNanos = nowNanos;
  }

  /** Called periodically with the shards that this server leads and is not yet handing over. */
  Decision decide(ClusterSnapshot cluster, List<Integer> leaderShards, long nowNanos) {
    ServerState self = cluster.findServer(nodeName);
    if (self == null) {
      return Decision.NONE;
    }
    histories.keySet().removeIf(name -> cluster.findServer(name) == null);
    for (ServerState server : cluster.listServers()) {
      histories
          .computeIfAbsent(server.name(), _ -> new ServerHistory(nowNanos))
          .recordState(server, nowNanos);
    }
    if (!self.canLead()) {
      // To an isolated server, all others seem to have failed.
      histories.values().forEach(ServerHistory::clearFailures);
    }
    limiter.updateLimit(self, cluster.listPeers(self), nowNanos);
    List<Integer> shards = updatePendingHandovers(cluster, leaderShards, nowNanos);
    Eviction eviction = findEviction(cluster, self, shards.size(), nowNanos);
    List<Handover> handovers =
        eviction == null
            ? grantRequests(cluster, self, shards, nowNanos)
            : evictShards(cluster, self, shards, eviction, nowNanos);
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setShardMicrocores(
                costEstimator.updateEstimate(
                    self, cluster.listPeers(self), getHistory(self), nowNanos))
            .setCongested(
                limiter.areLinksSlow() && self.status().getCallCounters().getOpenCallCount() > 0);
    LeaderLimit limit = limiter.findLimit();
    if (limit != null) {
      status.setLeaderLimit(limit);
    }
    if (eviction == null) {
      status.addAllRequestedShards(
          requester.selectShards(cluster, self, this::getHistory, nowNanos));
    }
    Set<String> congestedPeers =
        Maps.filterValues(histories, history -> history.isCongested(nowNanos)).keySet();
    return new Decision(
        handovers, limiter.areLinksSlow(), Set.copyOf(congestedPeers), status.build());
  }

  /** Returns those of {@code leaderShards} for which no handover may be about to begin. */
  private List<Integer> updatePendingHandovers(
      ClusterSnapshot cluster, List<Integer> leaderShards, long nowNanos) {
    List<Integer> shards = new ArrayList<>();
    for (int shard : leaderShards) {
      PendingHandover pending = pendingHandovers.get(shard);
      if (pending == null || nowNanos - pending.plannedAtNanos() >= RETRY_INTERVAL_NANOS) {
        pendingHandovers.remove(shard);
        shards.add(shard);
      }
    }
    pendingHandovers
        .entrySet()
        .removeIf(
            entry -> {
              ServerState successor = cluster.findServer(entry.getValue().successorName());
              return successor == null
                  || successor.status().containsLeaderTerms(entry.getKey())
                  || nowNanos - entry.getValue().plannedAtNanos() >= PENDING_NANOS;
            });
    pendingCounts.clear();
    pendingHandovers.values().forEach(pending -> pendingCounts.add(pending.successorName()));
    return shards;
  }

  /** The first two cases leave no choice, so they take any successor that can do the work. */
  private @Nullable Eviction findEviction(
      ClusterSnapshot cluster, ServerState self, int leaderCount, long nowNanos) {
    if (cluster.listServers().stream().noneMatch(peer -> reachesMoreProviders(peer, self))) {
      providersReachedAtNanos = nowNanos;
    }
    if (cluster.listServers().stream().noneMatch(peer -> reachesMoreWorkers(peer, self))) {
      workersReachedAtNanos = nowNanos;
    }
    int pacedCount =
        nowNanos - lastHandoverNanos >= DRAIN_INTERVAL_NANOS
            ? LeaderLimiter.computeStepSize(self)
            : 0;
    if (self.status().getDraining()) {
      return new Eviction(pacedCount, peer -> peer.status().getReady());
    }
    if (nowNanos - providersReachedAtNanos >= PROVIDER_OUTAGE_DELAY_NANOS
        && isProviderOutageLocal(cluster, self)) {
      return new Eviction(leaderCount, peer -> reachesMoreProviders(peer, self));
    }
    if (nowNanos - workersReachedAtNanos >= WORKER_OUTAGE_DELAY_NANOS) {
      return new Eviction(leaderCount, peer -> reachesMoreWorkers(peer, self));
    }
    Bottleneck bottleneck = limiter.findBottleneck();
    LeaderLimit limit = limiter.findLimit();
    if (bottleneck != null && limit != null && leaderCount > limit.getMaxLeaderCount()) {
      return new Eviction(
          leaderCount - limit.getMaxLeaderCount(),
          peer -> canReplace(peer, self) && canRelieve(cluster, peer, bottleneck));
    }
    if (self.evacuated()) {
      return new Eviction(pacedCount, peer -> canReplace(peer, self));
    }
    // The nearest server can get all shards of a failed or slow one. It passes them on before its
    // workers have loaded their tasks.
    int failoverShare = cluster.computeFailoverShare(self);
    if (leaderCount > failoverShare + 1
        && getHistory(self).hasChangedSince(nowNanos - TAKEOVER_NANOS)
        && cluster.listServers().stream().anyMatch(ServerState::isImpaired)) {
      return new Eviction(
          leaderCount - failoverShare,
          /* isForBalance= */ true,
          peer ->
              canReplace(peer, self)
                  && peer.status().getReady()
                  && getLeaderCount(peer) < cluster.computeFailoverShare(peer)
                  && (!peer.status().hasLeaderLimit()
                      || peer.projectUtilization(getLeaderCount(peer) + 1)
                          <= Bottleneck.SATURATED_UTILIZATION));
    }
    return null;
  }

  /** A cluster is sized to lose one region. Beyond that, a successor must have CPU to spare. */
  private boolean canRelieve(ClusterSnapshot cluster, ServerState peer, Bottleneck bottleneck) {
    int count = getLeaderCount(peer) + 1;
    boolean mayBeSaturated =
        bottleneck.kind() == Bottleneck.Kind.CPU || count <= cluster.computeFailoverShare(peer);
    return peer.projectUtilization(count)
        <= (mayBeSaturated ? bottleneck.successorUtilization() : Bottleneck.SATURATED_UTILIZATION);
  }

  private List<Handover> evictShards(
      ClusterSnapshot cluster,
      ServerState self,
      List<Integer> shards,
      Eviction eviction,
      long nowNanos) {
    List<Handover> handovers = new ArrayList<>();
    shards.sort(
        Comparator.comparing(
            shard -> cluster.getPlacement().getPreferredLeader(shard).equals(nodeName)));
    for (int shard : shards) {
      if (handovers.size() >= eviction.shardCount()) {
        break;
      }
      cluster.listLeaderCandidates(shard).stream()
          .filter(peer -> !peer.name().equals(nodeName) && hasCaughtUp(peer, shard))
          .filter(eviction.successorFilter())
          .filter(
              peer ->
                  !eviction.isForBalance()
                      || !isReturnHeldDown(cluster, self, shard, peer, nowNanos))
          .min(
              Comparator.comparing((ServerState peer) -> !canReplace(peer, self))
                  .thenComparingDouble(
                      peer ->
                          Math.max(
                              Bottleneck.SATURATED_UTILIZATION,
                              peer.projectUtilization(getLeaderCount(peer) + 1)))
                  .thenComparing(
                      peer -> !cluster.getPlacement().getPreferredLeader(shard).equals(peer.name()))
                  .thenComparingInt(this::getLeaderCount))
          .ifPresent(successor -> handovers.add(planHandover(shard, successor, nowNanos)));
    }
    return handovers;
  }

  /** A request may rest on an old status of this server, so its reason is checked again. */
  private List<Handover> grantRequests(
      ClusterSnapshot cluster, ServerState self, List<Integer> shards, long nowNanos) {
    List<Handover> handovers = new ArrayList<>();
    for (ServerState peer : cluster.listServers()) {
      for (int shard : peer.status().getRequestedShardsList()) {
        int leaderCount = shards.size();
        if (!peer.name().equals(nodeName)
            && shards.contains(shard)
            && ShardRequester.improvesBalance(
                cluster, shard, self, leaderCount, peer, getLeaderCount(peer))
            && peer.acceptsLeaderCount(getLeaderCount(peer) + 1)
            && canReplace(peer, self)
            && hasCaughtUp(peer, shard)
            && hasFastQuorum(cluster, shard, peer)
            && !isReturnHeldDown(cluster, self, shard, peer, nowNanos)
            // One server cannot carry the load of three.
            && (!getHistory(peer).isFlapping(nowNanos)
                || leaderCount > cluster.computeFailoverShare(self))) {
          shards.remove(Integer.valueOf(shard));
          handovers.add(planHandover(shard, peer, nowNanos));
        }
      }
    }
    return handovers;
  }

  /**
   * During an outage a shard can move only between two busy servers, and each move adds the loads
   * of its tasks. A server whose available cores vary would get it back every few seconds. See
   * journal/growth.md.
   */
  private boolean isReturnHeldDown(
      ClusterSnapshot cluster, ServerState self, int shard, ServerState peer, long nowNanos) {
    return getHistory(peer).hasLedSince(shard, nowNanos - RETURN_HOLD_DOWN_NANOS)
        && cluster.hasUnavailableReplica(shard)
        // One server cannot carry the load of three.
        && 2 * self.getLeaderCount() <= 3 * cluster.computeFailoverShare(self);
  }

  private Handover planHandover(int shard, ServerState successor, long nowNanos) {
    pendingHandovers.put(shard, new PendingHandover(successor.name(), nowNanos));
    pendingCounts.add(successor.name());
    lastHandoverNanos = nowNanos;
    return new Handover(shard, successor.name(), limiter.isProviderPathSlow());
  }

  /** Returns whether {@code peer} accepts another shard, and can run all tasks of {@code self}. */
  private boolean canReplace(ServerState peer, ServerState self) {
    return peer.toleratesLeaderCount(getLeaderCount(peer) + 1)
        && peer.hasFastDisk()
        && peer.computeThreadDelayMillis(ServerState.STANDING)
            <= Math.max(MAX_SUCCESSOR_DELAY_MILLIS, self.computeCallDelayMillis(ServerState.RECENT))
        && reachesProviders(peer, self)
        && getTaskTypes(peer).containsAll(getTaskTypes(self));
  }

  /** The shard has no leader while the successor and one voter sync their logs several times. */
  private static boolean hasFastQuorum(ClusterSnapshot cluster, int shard, ServerState successor) {
    return cluster.getPlacement().getReplicaNames(shard).stream()
        .filter(name -> !name.equals(successor.name()))
        .map(name -> requireNonNull(cluster.findServer(name)))
        .anyMatch(voter -> voter.hasFastDisk() && (voter.canLead() || voter.getLeaderCount() > 0));
  }

  private boolean hasCaughtUp(ServerState peer, int shard) {
    return peer.canLeadShard(shard) && isFollowerCurrent.test(shard, peer.name());
  }

  private int getLeaderCount(ServerState peer) {
    return peer.getLeaderCount() + pendingCounts.count(peer.name());
  }

  private static boolean reachesProviders(ServerState peer, ServerState self) {
    return peer.canLead()
        && self.status()
            .getUnreachableProvidersList()
            .containsAll(peer.status().getUnreachableProvidersList());
  }

  private static boolean reachesMoreProviders(ServerState peer, ServerState self) {
    return peer.status().getUnreachableProvidersCount()
            < self.status().getUnreachableProvidersCount()
        && reachesProviders(peer, self);
  }

  /** Every server probes the providers that another reports. See journal/leader-balancing.md. */
  private static boolean isProviderOutageLocal(ClusterSnapshot cluster, ServerState self) {
    return cluster.listServers().stream()
        .filter(peer -> !peer.name().equals(self.name()))
        .flatMap(peer -> peer.status().getRespondingProvidersList().stream())
        .anyMatch(self.status().getUnreachableProvidersList()::contains);
  }

  private boolean reachesMoreWorkers(ServerState peer, ServerState self) {
    return getTaskTypes(peer).size() > getTaskTypes(self).size()
        && getTaskTypes(peer).containsAll(getTaskTypes(self))
        && reachesProviders(peer, self);
  }

  private Set<TaskType> getTaskTypes(ServerState server) {
    return getHistory(server).getTaskTypes();
  }

  private ServerHistory getHistory(ServerState server) {
    return requireNonNull(histories.get(server.name()));
  }
}
