package dev.baton.server.cluster;

<<<<<<< HEAD
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerDelays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells when this server is slow while most others are fast. A delay that they share is an
 * overload, which no handover relieves. See journal/K21.md.
 */
final class SlownessDetector {
  private static final Logger logger = LoggerFactory.getLogger(SlownessDetector.class);
  private static final int MIN_SLOW_THREAD_LAG_MILLIS = 150;
  private static final int MIN_SLOW_COMMIT_MILLIS = 1_000;
  private static final int MAX_FAST_THREAD_LAG_MILLIS = 50;
  private static final int MAX_FAST_COMMIT_MILLIS = 400;

  /** A slow sample adds 1 to the score. Bursts, collections and takeovers end before this many. */
  private static final int SLOW_SCORE = 8;

  /** Any other sample subtracts this, so over two thirds of the samples must be slow. */
  private static final int SCORE_DECREMENT = 2;

  private ServerDelays lastSample = ServerDelays.getDefaultInstance();
  private int score;
  private boolean slow;

  static boolean isFast(NodeStatus status) {
    return status.hasDelays()
        && !status.getSlow()
        && status.getDelays().getThreadLagMillis() <= MAX_FAST_THREAD_LAG_MILLIS
        && status.getDelays().getCommitLatencyMillis() <= MAX_FAST_COMMIT_MILLIS;
  }

  /** Called once a second. */
  void recordSample(ServerDelays sample, List<NodeStatus> peerStatuses) {
    lastSample = sample;
    boolean isDelayed =
        sample.getThreadLagMillis() >= MIN_SLOW_THREAD_LAG_MILLIS
            || sample.getCommitLatencyMillis() >= MIN_SLOW_COMMIT_MILLIS;
    // Peers that are busy with this server's shards must not take that for its recovery.
    score =
        isDelayed && (slow || arePeersFast(peerStatuses))
            ? Math.min(score + 1, SLOW_SCORE)
            : Math.max(score - SCORE_DECREMENT, 0);
    if (!slow && score == SLOW_SCORE) {
      slow = true;
      logger.warn(
          "Handing over shards, because only this server is slow: thread_lag_ms={} commit_latency_ms={}",
          sample.getThreadLagMillis(),
          sample.getCommitLatencyMillis());
    } else if (slow && score == 0) {
      slow = false;
      logger.info("This server is no longer slow");
    }
  }

  void fillStatus(NodeStatus.Builder status) {
    status.setDelays(lastSample).setSlow(slow);
  }

  /** One peer cannot carry the load of three, and one without delays would return the shards. */
  private static boolean arePeersFast(List<NodeStatus> peerStatuses) {
    List<NodeStatus> readyPeers = peerStatuses.stream().filter(NodeStatus::getReady).toList();
    long fastCount = readyPeers.stream().filter(SlownessDetector::isFast).count();
    return fastCount >= 2
        && 2 * fastCount > readyPeers.size()
        && readyPeers.stream().allMatch(NodeStatus::hasDelays);
||||||| 866e7f8
=======
import static dev.baton.protocol.Stage.STAGE_PROVIDER_CONNECTION;
import static dev.baton.protocol.Stage.STAGE_PROVIDER_PATH;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.StageDelay;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a server is slow, by comparing the delay of each stage of a call with that on the
 * servers of the other regions. A delay that they share is not this server's. It does no I/O. See
 * journal/slow-regions.md.
 */
final class SlownessDetector {
  /** A region may be a continent away from a provider. */
  static final long MIN_EXCESSIVE_PROVIDER_MILLIS = 500;

  /** From this CPU use on, a server has no capacity to spare. */
  private static final int SATURATED_CPU_PERCENT = 90;

  /** A move would overload that peer, so even an unreachable provider must last for 4 s. */
  private static final double MAX_WEIGHT_WITH_SATURATED_PEER = 0.2;

  /** The region with the most clients is the first to saturate, while the others are this busy. */
  private static final int OVERLOAD_PEER_CPU_PERCENT = 50;

  /** The refusal of starts keeps the delays of an overload below this. */
  private static final long MAX_OVERLOAD_DELAY_MILLIS = 2_000;

  /** The time for which a delay is attributed to a new shard's task loads, or to an overload. */
  private static final long LOAD_DURATION_NANOS = SECONDS.toNanos(3);

  private record Excess(StageDelay delay, long peerMillis) {}

  private final SlownessScore score;
  private int leaderCount;
  private long loadedUntilNanos;
  private @Nullable String cause;

  SlownessDetector(long nowNanos) {
    score = new SlownessScore(nowNanos);
    loadedUntilNanos = nowNanos;
  }

  /**
   * Returns {@code status} with {@code slow_cause} and {@code delayed} set.
   *
   * @param otherRegionStatuses the statuses of the servers in all other regions
   */
  NodeStatus assessStatus(NodeStatus status, List<NodeStatus> otherRegionStatuses, long nowNanos) {
    List<NodeStatus> peers =
        otherRegionStatuses.stream()
            .filter(peer -> peer.getReady() && peer.getSlowCause().isEmpty())
            .toList();
    // A stage delays those after it, so the first one is the cause.
    List<Excess> excesses =
        status.getDelaysList().stream()
            .flatMap(delay -> findExcess(delay, peers).stream())
            .sorted(Comparator.comparing(excess -> excess.delay().getStage()))
            .toList();
    long delayMillis =
        excesses.stream().mapToLong(excess -> excess.delay().getMillis()).max().orElse(0);
    if (status.getLeaderTermsCount() > leaderCount
        || (delayMillis > 0 && isOverloaded(status, delayMillis, peers))) {
      loadedUntilNanos = nowNanos + LOAD_DURATION_NANOS;
    }
    leaderCount = status.getLeaderTermsCount();
    boolean isDueToLoad =
        nowNanos - loadedUntilNanos < 0
            && excesses.stream().noneMatch(excess -> isProviderStage(excess.delay()));
    boolean isPeerSaturated =
        peers.stream().anyMatch(peer -> computeBusyPercent(peer) >= SATURATED_CPU_PERCENT);
    double weight = SlownessScore.computeWeight(delayMillis);
    score.recordObservation(
        isPeerSaturated ? Math.min(weight, MAX_WEIGHT_WITH_SATURATED_PEER) : weight,
        !isDueToLoad,
        nowNanos);
    if (!score.isSlow()) {
      cause = null;
    } else if (!excesses.isEmpty()) {
      cause = describeExcess(excesses.getFirst());
    }
    return status.toBuilder()
        .setDelayed(score.isDelayed())
        .setSlowCause(cause == null ? "" : cause)
        .build();
  }

  private static Optional<Excess> findExcess(StageDelay delay, List<NodeStatus> peers) {
    List<Integer> peerMillis =
        peers.stream()
            .flatMap(peer -> peer.getDelaysList().stream())
            .filter(other -> other.getStage() == delay.getStage())
            .filter(other -> other.getProvider().equals(delay.getProvider()))
            .map(StageDelay::getMillis)
            .sorted()
            .toList();
    if (peerMillis.isEmpty()
        || (isProviderStage(delay) && delay.getMillis() <= MIN_EXCESSIVE_PROVIDER_MILLIS)) {
      return Optional.empty();
    }
    // One fast server proves that a provider is not slow for everybody. The other stages depend on
    // the load, so the comparison is with the slower half of the peers.
    long referenceMillis = peerMillis.get(isProviderStage(delay) ? 0 : peerMillis.size() / 2);
    return SlownessScore.isExcessive(delay.getMillis(), referenceMillis)
        ? Optional.of(new Excess(delay, referenceMillis))
        : Optional.empty();
  }

  private static boolean isProviderStage(StageDelay delay) {
    return delay.getStage() == STAGE_PROVIDER_CONNECTION || delay.getStage() == STAGE_PROVIDER_PATH;
  }

  /** A saturated server that gets as much CPU time as its peers has more work, not fewer cores. */
  private static boolean isOverloaded(NodeStatus status, long delayMillis, List<NodeStatus> peers) {
    boolean isDegraded =
        delayMillis > MAX_OVERLOAD_DELAY_MILLIS
            || peers.stream()
                .allMatch(peer -> 3 * status.getUsedMillicores() < 2 * peer.getUsedMillicores());
    int minPeerPercent = isDegraded ? SATURATED_CPU_PERCENT : OVERLOAD_PEER_CPU_PERCENT;
    return computeBusyPercent(status) >= SATURATED_CPU_PERCENT
        && peers.stream().anyMatch(peer -> computeBusyPercent(peer) >= minPeerPercent);
  }

  private static int computeBusyPercent(NodeStatus status) {
    int usedMillicores = status.getUsedMillicores();
    return 100 * usedMillicores / Math.max(1, usedMillicores + status.getIdleMillicores());
  }

  private static String describeExcess(Excess excess) {
    StageDelay delay = excess.delay();
    String comparison =
        " %d ms, against %d ms in other regions.".formatted(delay.getMillis(), excess.peerMillis());
    return switch (delay.getStage()) {
      case STAGE_THREADS -> "Its shard threads lag by" + comparison;
      case STAGE_DISK -> "Its log writes take" + comparison;
      case STAGE_PROVIDER_CONNECTION ->
          "It cannot reach provider %s, which answers other regions."
              .formatted(delay.getProvider());
      case STAGE_PROVIDER_PATH ->
          "Its round trip to provider " + delay.getProvider() + " takes" + comparison;
      case STAGE_WORKERS -> "Its workers answer after" + comparison;
      case STAGE_COMMITS -> "Its commits take" + comparison;
      case STAGE_REPLICATION, UNRECOGNIZED -> "Its replicas lag by" + comparison;
    };
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
