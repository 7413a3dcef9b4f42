package dev.baton.server.cluster;

import static dev.baton.server.cluster.ServerState.RECENT;
import static dev.baton.server.cluster.ServerState.STANDING;
import static java.util.stream.Collectors.toMap;

import dev.baton.protocol.ServerLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A reason why one server serves its shards worse than its peers would. What the peers suffer too
 * is no bottleneck, because no handover relieves it. See journal/placement.md.
 *
 * @param cause a clause about the server, for operators
 * @param weight from 0 to 1: how strong the evidence of one moment is
 * @param isCurrent false if only the means still show a delay that has ended
 * @param leaderCount the number of shards that the server should keep
 * @param successorUtilization the CPU utilization up to which a peer would serve a shard better
 */
record Bottleneck(
    Kind kind,
    String cause,
    double weight,
    boolean isCurrent,
    int leaderCount,
    double successorUtilization) {
  enum Kind {
    /** The server is saturated, and its peers have more capacity for each of their shards. */
    CPU,
    THREADS,
    WORKERS,
    DISK,
    LINKS,
    PROVIDER_PATH;

    /** Returns whether the delay may be a queue that fewer shards would not have. */
    boolean isQueue() {
      return this == THREADS || this == WORKERS;
    }
  }

  /** Up to this CPU utilization, queues are short and servers count as equal. */
  static final double RELAXED_UTILIZATION = 0.8;

  static final double SATURATED_UTILIZATION = 0.9;

  private static final double BUSY_UTILIZATION = 0.6;

  /** A region may be a continent away from a provider. */
  static final int MAX_USUAL_PATH_MILLIS = 500;

  private static final int MIN_EXCESSIVE_MILLIS = 200;
  private static final int MIN_CURRENT_MILLIS = 100;

  /** From this delay on, evidence has its full weight, and the server gives up all shards. */
  private static final int SEVERE_MILLIS = 450;

  /**
   * A worker keeps its tasks through a pause of 2 s, and a handover would make others load them.
   */
  private static final double WORKER_WEIGHT = 1.0 / 3;

  /** Compilers and compactions saturate a CPU without delaying a call. */
  private static final int MIN_SATURATED_MILLIS = 30;

  /** Equal machines differ by up to this much, because their clients differ. */
  private static final double MIN_UTILIZATION_GAP = 0.15;

  private static final double FULL_WEIGHT_UTILIZATION_GAP = 0.5;

  /** Returns the strongest bottleneck of {@code server}. */
  static Optional<Bottleneck> findBottleneck(ServerState server, List<ServerState> peers) {
    List<ServerState> receivers =
        peers.stream()
            .filter(peer -> peer.toleratesLeaderCount(peer.getLeaderCount() + 1))
            .toList();
    if (receivers.isEmpty()) {
      return Optional.empty();
    }
    return List.of(
            findSlowPath(server, peers),
            findDelay(server, receivers),
            findSaturation(server, receivers))
        .stream()
        .flatMap(Optional::stream)
        .max(Comparator.comparingDouble(Bottleneck::weight));
  }

  /** Of two servers, it returns the slower one's. */
  static long computeMedianDelayMillis(List<ServerState> servers) {
    long[] delaysMillis =
        servers.stream()
            .mapToLong(server -> server.computeCallDelayMillis(RECENT))
            .sorted()
            .toArray();
    return delaysMillis.length == 0 ? 0 : delaysMillis[delaysMillis.length / 2];
  }

  /**
   * A provider is not slow for everybody if a whole other region has a fast path to it. One fast
   * peer proves nothing: its sampled connection may only have been idle.
   */
  static Optional<Bottleneck> findSlowPath(ServerState server, List<ServerState> peers) {
    for (Map.Entry<String, Integer> path :
        server.getLoad().getProviderRoundTripMillisMap().entrySet()) {
      int millis = path.getValue();
      if (millis > MAX_USUAL_PATH_MILLIS
          && computeMaxRoundTripsByRegion(peers, path.getKey()).values().stream()
              .anyMatch(regionMillis -> isExcessive(millis, regionMillis))) {
        String cause = "its round trip to provider %s takes %d ms".formatted(path.getKey(), millis);
        return Optional.of(
            new Bottleneck(
                Kind.PROVIDER_PATH, cause, 1, true, 0, computeSuccessorUtilization(millis)));
      }
    }
    return Optional.empty();
  }

  /** Omits the regions in which no server has a current measurement. */
  private static Map<String, Integer> computeMaxRoundTripsByRegion(
      List<ServerState> servers, String providerName) {
    return servers.stream()
        .filter(server -> server.getLoad().containsProviderRoundTripMillis(providerName))
        .collect(
            toMap(
                ServerState::region,
                server -> server.getLoad().getProviderRoundTripMillisOrThrow(providerName),
                Math::max));
  }

  private static Optional<Bottleneck> findDelay(ServerState server, List<ServerState> peers) {
    long peerMillis = computeMedianDelayMillis(peers);
    ServerLoad load = server.getLoad();
    long threadMillis = server.computeThreadDelayMillis(RECENT);
    long commitMillis = server.computeCommitDelayMillis(RECENT);
    long diskMillis = RECENT.applyAsInt(load.getDisk());
    long workerMillis = server.computeWorkerDelayMillis(RECENT);
    long millis = server.computeCallDelayMillis(RECENT);
    boolean isSaturated = isSaturated(server);
    if (isSaturated || isClusterBusy(server, peers)) {
      // Only the part that the load does not explain. A commit passes each thread twice.
      workerMillis = isSaturated ? 0 : workerMillis;
      millis = Math.max(0, Math.max(diskMillis, commitMillis) - 2 * threadMillis) + workerMillis;
    }
    if (!isExcessive(millis, peerMillis)) {
      return Optional.empty();
    }
    Kind kind;
    String stage;
    if (3 * workerMillis > 2 * millis) {
      kind = Kind.WORKERS;
      stage = "workers";
    } else if (3 * Math.max(threadMillis, diskMillis) < commitMillis) {
      kind = Kind.LINKS;
      stage = "links to other regions";
    } else if (threadMillis > diskMillis) {
      kind = Kind.THREADS;
      stage = "threads";
    } else {
      kind = Kind.DISK;
      stage = "log writes";
    }
    double severity = Math.min(1, (double) millis / SEVERE_MILLIS);
    return Optional.of(
        new Bottleneck(
            kind,
            "its %s delay calls by %d ms, against %d ms in other regions"
                .formatted(stage, millis, peerMillis),
            severity * severity * (kind == Kind.WORKERS ? WORKER_WEIGHT : 1),
            server.computeCallDelayMillis(STANDING) >= MIN_CURRENT_MILLIS,
            kind.isQueue() && millis < SEVERE_MILLIS ? server.getLeaderCount() / 2 : 0,
            computeSuccessorUtilization(millis)));
  }

  /**
   * On a machine of 8 cores, the kernel leaves 10 to 18% of them idle while 15 threads wait for
   * one. See journal/growth.md.
   */
  static boolean isSaturated(ServerState server) {
    return server.getUtilization()
        >= (hasQueue(server) ? RELAXED_UTILIZATION : SATURATED_UTILIZATION);
  }

  /** Threads saturate before all cores do, and a successor's threads would too. */
  private static boolean isClusterBusy(ServerState server, List<ServerState> peers) {
    return 2 * peers.stream().filter(Bottleneck::isBusy).count() >= peers.size()
        && (server.getUtilization() >= BUSY_UTILIZATION
            || peers.stream().allMatch(Bottleneck::hasQueue));
  }

  private static boolean isBusy(ServerState server) {
    return server.getUtilization() >= BUSY_UTILIZATION || hasQueue(server);
  }

  /** The CPU use understates the load where a host withholds the cores for short periods. */
  private static boolean hasQueue(ServerState server) {
    return RECENT.applyAsInt(server.getLoad().getShardThreads()) >= MIN_SATURATED_MILLIS;
  }

  private static Optional<Bottleneck> findSaturation(ServerState server, List<ServerState> peers) {
    long millis = server.computeCallDelayMillis(RECENT);
    if (server.getUtilization() < SATURATED_UTILIZATION || millis < MIN_SATURATED_MILLIS) {
      return Optional.empty();
    }
    int count = server.getLeaderCount();
    double utilization = server.projectUtilization(count);
    // Each peer can get only whole shards.
    double gap = utilization - projectMeanUtilization(peers, 1);
    if (gap < MIN_UTILIZATION_GAP) {
      return Optional.empty();
    }
    int keptCount =
        IntStream.iterate(count - 1, kept -> kept > 0, kept -> kept - 1)
            .filter(
                kept ->
                    server.projectUtilization(kept)
                        <= Math.max(
                            RELAXED_UTILIZATION,
                            projectMeanUtilization(
                                peers, Math.ceilDiv(count - kept + 1, peers.size()))))
            .findFirst()
            .orElse(0);
    return Optional.of(
        new Bottleneck(
            Kind.CPU,
            "it needs %.0f%% of its CPU, against %.0f%% in other regions"
                .formatted(100 * utilization, 100 * projectMeanUtilization(peers, 0)),
            Math.min(1, Math.pow(gap / FULL_WEIGHT_UTILIZATION_GAP, 3)),
            server.computeCallDelayMillis(STANDING) > 0,
            keptCount,
            utilization - MIN_UTILIZATION_GAP));
  }

  static double projectMeanUtilization(List<ServerState> servers, int extraLeaderCount) {
    return servers.stream()
        .mapToDouble(
            server -> server.projectUtilization(server.getLeaderCount() + extraLeaderCount))
        .average()
        .orElse(0);
  }

  static boolean isExcessive(long millis, long peerMillis) {
    return millis > Math.max(MIN_EXCESSIVE_MILLIS, 2 * peerMillis + 100);
  }

  /** An overloaded successor refuses starts, which is the lesser harm only for a long delay. */
  private static double computeSuccessorUtilization(long delayMillis) {
    return SATURATED_UTILIZATION + 0.3 * Math.min(1, delayMillis / 1_000.0);
  }
}
