package dev.baton.server.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.TaskType;
import dev.baton.server.membership.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which of one server's shards to hand over next. Servers do not coordinate: a shard moves
 * only to its preferred leader, to a server with at least two fewer leaders, or away from a server
 * that is slow or cannot do its work, so the moves converge.
 */
final class HandoverPlanner {
  record Handover(int shard, String successorName) {}

  /** Each handover makes workers reload the shard's runnable tasks. */
  private static final long BALANCING_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** In a rolling restart the successor has just started, and its code is not compiled yet. */
  private static final long DRAIN_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /**
   * The nearest survivor has the longest logs, and so wins all of a failed server's shards. For
   * this long after a failure it passes them on without pacing, before its workers have loaded
   * their tasks.
   */
  private static final long TAKEOVER_DURATION_NANOS = SECONDS.toNanos(2);

  /** Exceeds the age of a status, which may predate an outage that affects every server. */
  private static final long PROVIDER_OUTAGE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Exceeds the time that a worker takes to connect to every server, or to reconnect to one. */
  private static final long WORKER_OUTAGE_DELAY_NANOS = SECONDS.toNanos(5);

  private final String nodeName;
  private final Supplier<Placement> placement;
  private final Function<String, NodeStatus> statuses;
  private final BiPredicate<Integer, String> isFollowerCurrent;
  private final Map<String, StabilityTracker> trackers = new HashMap<>();

  /** The successors' statuses may not show these yet. One that a shard refused is planned again. */
  private final Set<Handover> recentHandovers = new HashSet<>();

  private final RampUpPacer rampUp = new RampUpPacer();
  private long lastHandoverNanos;
  private long providersReachedAtNanos;
  private long workersReachedAtNanos;

  HandoverPlanner(
      String nodeName,
      Supplier<Placement> placement,
      Function<String, NodeStatus> statuses,
      BiPredicate<Integer, String> isFollowerCurrent,
      long nowNanos) {
    this.nodeName = nodeName;
    this.placement = placement;
    this.statuses = statuses;
    this.isFollowerCurrent = isFollowerCurrent;
    lastHandoverNanos = nowNanos;
    providersReachedAtNanos = nowNanos;
    workersReachedAtNanos = nowNanos;
  }

  /** Called periodically with the shards that this server leads and is not yet handing over. */
  Optional<Handover> planHandover(List<Integer> leaderShards, long nowNanos) {
    updateTrackers(nowNanos);
    if (nowNanos - lastHandoverNanos >= BALANCING_INTERVAL_NANOS) {
      recentHandovers.clear();
    }
    if (trackers.keySet().stream().noneMatch(this::reachesMoreProviders)) {
      providersReachedAtNanos = nowNanos;
    }
    if (trackers.keySet().stream().noneMatch(this::reachesMoreWorkers)) {
      workersReachedAtNanos = nowNanos;
    }
    Predicate<Handover> filter;
    if (statuses.apply(nodeName).getDraining()) {
      filter =
          handover ->
              nowNanos - lastHandoverNanos >= DRAIN_INTERVAL_NANOS
                  && isReady(handover.successorName());
    } else if (nowNanos - providersReachedAtNanos >= PROVIDER_OUTAGE_DELAY_NANOS
        && isProviderOutageLocal()) {
      filter = handover -> reachesMoreProviders(handover.successorName());
    } else if (nowNanos - workersReachedAtNanos >= WORKER_OUTAGE_DELAY_NANOS) {
      filter = handover -> reachesMoreWorkers(handover.successorName());
    } else if (trackers.values().stream()
        .anyMatch(tracker -> tracker.hasFailedSince(nowNanos - TAKEOVER_DURATION_NANOS))) {
      // One server cannot carry the load of three, so the successor need not be stable yet.
      filter =
          handover ->
              exceedsEqualShare(leaderShards.size())
                  && improvesBalance(handover, leaderShards.size());
    } else if (nowNanos - lastHandoverNanos >= BALANCING_INTERVAL_NANOS) {
      filter =
          handover ->
              (isSlow(nodeName)
                      ? relievesSlowServer(handover)
                      : improvesBalance(handover, leaderShards.size()) && !wouldMoveAgain(handover))
                  && isStable(handover.successorName(), nowNanos)
                  && !statuses.apply(handover.successorName()).getWarmingUp()
                  && isRampUpDue(handover, nowNanos);
    } else {
      return Optional.empty();
    }
    Optional<Handover> selected =
        streamHandovers(leaderShards)
            .filter(filter)
            .filter(handover -> hasCaughtUp(handover.shard(), handover.successorName()))
            .min(
                Comparator.comparing((Handover handover) -> !hasWorkers(handover.successorName()))
                    .thenComparing(handover -> !isToPreferredLeader(handover))
                    .thenComparingInt(handover -> getLeaderCount(handover.successorName())));
    if (selected.isPresent()) {
      lastHandoverNanos = nowNanos;
      recentHandovers.add(selected.get());
    }
    return selected;
  }

  private void updateTrackers(long nowNanos) {
    List<String> peerNames =
        placement.get().listMembers().stream()
            .map(Member::getName)
            .filter(name -> !name.equals(nodeName))
            .toList();
    trackers.keySet().retainAll(peerNames);
    for (String name : peerNames) {
      trackers
          .computeIfAbsent(name, _ -> new StabilityTracker())
          .recordHealth(acceptsShards(name), nowNanos);
      rampUp.recordStatus(name, statuses.apply(name), isStable(name, nowNanos), nowNanos);
    }
  }

  private Stream<Handover> streamHandovers(List<Integer> shards) {
    return shards.stream()
        .flatMap(
            shard ->
                placement.get().listLeaderCandidates(shard).stream()
                    .map(name -> new Handover(shard, name)))
        .filter(handover -> !handover.successorName().equals(nodeName));
  }

  /** Unlike the other servers' leader counts, this does not lag behind handovers in progress. */
  private boolean exceedsEqualShare(int leaderCount) {
    long serverCount = 1 + trackers.keySet().stream().filter(this::acceptsShards).count();
    return leaderCount > Math.ceilDiv(placement.get().getShardCount(), serverCount);
  }

  private boolean improvesBalance(Handover handover, int leaderCount) {
    String successorName = handover.successorName();
    boolean reducesSkew =
        !placement.get().getPreferredLeader(handover.shard()).equals(nodeName)
            && leaderCount > getLeaderCount(successorName) + 1
            // The skew that a move causes ends with the move.
            && placement.get().listMovingShards().isEmpty();
    // During an outage the survivors have no capacity to spare for an exchange of shards.
    boolean isReturnDue =
        isToPreferredLeader(handover)
            && (leaderCount > getLeaderCount(successorName)
                || trackers.keySet().stream()
                    .allMatch(name -> isReady(name) && acceptsShards(name)));
    return (isReturnDue || reducesSkew) && canTakeOver(handover);
  }

  /** The handovers stop as soon as they delay the successors. */
  private boolean relievesSlowServer(Handover handover) {
    return SlownessDetector.isFast(statuses.apply(handover.successorName()))
        && canTakeOver(handover);
  }

  private boolean canTakeOver(Handover handover) {
    return acceptsShards(handover.successorName())
        && hasWorkers(handover.successorName())
        && hasFastQuorum(handover);
  }

  /** The shard has no leader while the successor and one voter sync their logs several times. */
  private boolean hasFastQuorum(Handover handover) {
    return hasFastDisk(handover.successorName())
        && placement.get().getReplicaNames(handover.shard()).stream()
            .filter(name -> !name.equals(handover.successorName()))
            .anyMatch(name -> hasFastDisk(name) && (name.equals(nodeName) || isReady(name)));
  }

  private boolean hasFastDisk(String name) {
    return !statuses.apply(name).getSlowDisk();
  }

  /** Returns whether the shard's preferred leader is elsewhere and only has to become stable. */
  private boolean wouldMoveAgain(Handover handover) {
    String preferredName = placement.get().getPreferredLeader(handover.shard());
    return !isToPreferredLeader(handover)
        && acceptsShards(preferredName)
        && hasWorkers(preferredName)
        && hasFastDisk(preferredName)
        && (isCatchingUp(preferredName) || hasCaughtUp(handover.shard(), preferredName));
  }

  private boolean hasCaughtUp(int shard, String name) {
    return (isReady(name) || statuses.apply(name).getCaughtUpShardsList().contains(shard))
        && isFollowerCurrent.test(shard, name);
  }

  private boolean isReady(String name) {
    return statuses.apply(name).getReady();
  }

  private boolean isCatchingUp(String name) {
    return statuses.apply(name).getCaughtUpShardsCount() > 0;
  }

  private boolean isStable(String name, long nowNanos) {
    return requireNonNull(trackers.get(name))
        .isStable(RampUpPacer.isLoadHigh(statuses.apply(nodeName)), nowNanos);
  }

  private boolean isRampUpDue(Handover handover, long nowNanos) {
    int rank =
        (int)
            placement.get().listLeaderCandidates(handover.shard()).stream()
                .filter(
                    name -> name.compareTo(nodeName) < 0 && !name.equals(handover.successorName()))
                .count();
    return rampUp.allowsHandover(
        statuses.apply(nodeName), rank, handover.successorName(), nowNanos);
  }

  private boolean isToPreferredLeader(Handover handover) {
    return placement.get().getPreferredLeader(handover.shard()).equals(handover.successorName());
  }

  private int getLeaderCount(String name) {
    NodeStatus status = statuses.apply(name);
    return status.getLeaderTermsCount()
        + Sets.filter(
                recentHandovers,
                handover ->
                    handover.successorName().equals(name)
                        && !status.containsLeaderTerms(handover.shard()))
            .size();
  }

  /**
   * Returns whether {@code name} can lead some shard and reaches every provider that this server
   * reaches.
   */
  private boolean isHealthy(String name) {
    return (isReady(name) || isCatchingUp(name))
        && getUnreachableProviders(nodeName).containsAll(getUnreachableProviders(name));
  }

  /** A slow server still takes shards from one that drains, or lacks a provider or a worker. */
  private boolean acceptsShards(String name) {
    return isHealthy(name) && !isSlow(name);
  }

  private boolean isSlow(String name) {
    return statuses.apply(name).getSlow();
  }

  private boolean reachesMoreProviders(String name) {
    return isHealthy(name)
        && getUnreachableProviders(name).size() < getUnreachableProviders(nodeName).size();
  }

  /** Every server probes the providers that another reports. See journal/leader-balancing.md. */
  private boolean isProviderOutageLocal() {
    return trackers.keySet().stream()
        .flatMap(name -> statuses.apply(name).getRespondingProvidersList().stream())
        .anyMatch(getUnreachableProviders(nodeName)::contains);
  }

  private List<String> getUnreachableProviders(String name) {
    return statuses.apply(name).getUnreachableProvidersList();
  }

  /** Returns whether {@code name} has a worker for every task type that this server has one for. */
  private boolean hasWorkers(String name) {
    return collectTaskTypes(name).containsAll(collectTaskTypes(nodeName));
  }

  private boolean reachesMoreWorkers(String name) {
    return isHealthy(name)
        && collectTaskTypes(name).size() > collectTaskTypes(nodeName).size()
        && hasWorkers(name);
  }

  private Set<TaskType> collectTaskTypes(String name) {
    return statuses.apply(name).getWorkersList().stream()
        .flatMap(worker -> worker.getTaskTypesList().stream())
        .collect(Collectors.toSet());
  }
}
