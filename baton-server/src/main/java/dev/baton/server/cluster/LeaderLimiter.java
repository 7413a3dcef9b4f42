package dev.baton.server.cluster;

import static dev.baton.server.cluster.ServerState.RECENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.protocol.LeaderLimit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many shards one server can lead, as TCP sizes its congestion window: the limit drops
 * when a {@link Bottleneck} lasts, and rises in steps while calls are prompt. It does no I/O.
 */
final class LeaderLimiter {
  /** The time, multiplied by the bottleneck's weight, after which the limit drops. */
  private static final long EVIDENCE_NANOS = MILLISECONDS.toNanos(600);

  /** Evidence fades at this fraction of the time, so that a recurring delay adds up. */
  private static final double EVIDENCE_DECAY_RATE = 0.25;

  /** One observation after a pause of this process is no proof of a lasting delay. */
  private static final long MAX_OBSERVATION_NANOS = MILLISECONDS.toNanos(250);

  /** For this long after a change of the leader count, task loads and backlogs explain a delay. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(2);

  private static final long INHERITANCE_NANOS = SECONDS.toNanos(5);

  /** Exceeds the time for which one pause of the process raises the mean delays. */
  private static final long RECURRING_NANOS = MILLISECONDS.toNanos(1_400);

  /** A later update follows a pause of the process. */
  private static final long MAX_UPDATE_INTERVAL_NANOS = NodeMonitor.TICK_INTERVAL.toNanos() * 3 / 2;

  /** This many pauses during one delay show that it recurs, before {@link #RECURRING_NANOS}. */
  private static final int RECURRING_PAUSE_COUNT = 3;

  private static final int MAX_PROMPT_EXCESS_MILLIS = 100;
  private static final long FIRST_RISE_DELAY_NANOS = SECONDS.toNanos(2);
  private static final long RISE_INTERVAL_NANOS = MILLISECONDS.toNanos(600);

  /** After a relapse, each step lasts long enough for a queue to show. */
  private static final long CAUTIOUS_RISE_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final long MAX_BACKOFF_NANOS = MINUTES.toNanos(10);

  /** A bottleneck that comes this long after the end of the limit is a new one. */
  private static final long RELAPSE_WINDOW_NANOS = SECONDS.toNanos(30);

  /** Less than the gap that lowers the limit, so that the two never alternate. */
  private static final double MAX_RISE_UTILIZATION_GAP = 0.03;

  private @Nullable Bottleneck bottleneck;
  private int limit;

  /** The leader count at which the limit last dropped. */
  private int failedCount;

  private int relapseCount;
  private Bottleneck.@Nullable Kind failedKind;
  private boolean hasRisen;
  private boolean isSoft;
  private boolean areLinksSlow;
  private int lastLeaderCount;
  private int pauseCount;
  private double evidenceNanos;
  private long updatedAtNanos;
  private long threadDelayNanos;
  private long settledAtNanos;
  private long inheritedUntilNanos;
  private long nextRiseNanos;
  private long relapseDeadlineNanos;

  LeaderLimiter(long nowNanos) {
    updatedAtNanos = nowNanos;
    settledAtNanos = nowNanos;
    inheritedUntilNanos = nowNanos;
    relapseDeadlineNanos = nowNanos;
  }

  /** Returns the number of shards by which a server's leader count changes at a time. */
  static int computeStepSize(ServerState server) {
    return Math.max(1, Math.ceilDiv(server.preferredCount(), 8));
  }

  @Nullable LeaderLimit findLimit() {
    return bottleneck == null
        ? null
        : LeaderLimit.newBuilder()
            .setMaxLeaderCount(limit)
            .setCause(bottleneck.cause())
            .setSoft(isSoft)
            .setDueToQueue(bottleneck.kind().isQueue())
            .build();
  }

  /** Turns true before the limit drops, because a congested link soon delays the statuses too. */
  boolean areLinksSlow() {
    return areLinksSlow;
  }

  /** Returns the reason for the limit, or null if there is no limit. */
  @Nullable Bottleneck findBottleneck() {
    return bottleneck;
  }

  void updateLimit(ServerState server, List<ServerState> peers, long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - updatedAtNanos, MAX_OBSERVATION_NANOS);
    updatedAtNanos = nowNanos;
    int leaderCount = server.getLeaderCount();
    if (leaderCount != lastLeaderCount) {
      // Shards of a takeover stay until they prove to be too many.
      if (leaderCount > lastLeaderCount && isSoft) {
        limit = Math.max(limit, leaderCount);
      }
      if (leaderCount > lastLeaderCount && peers.stream().anyMatch(LeaderLimiter::hasQueueLimit)) {
        inheritedUntilNanos = nowNanos + INHERITANCE_NANOS;
      }
      // After a relapse the limit is just below the capacity, so the backlog shrinks slowly.
      boolean isBacklogExpected =
          bottleneck != null && relapseCount > 0 && leaderCount < lastLeaderCount;
      settledAtNanos =
          nowNanos + (isBacklogExpected ? CAUTIOUS_RISE_INTERVAL_NANOS : SETTLING_NANOS);
      lastLeaderCount = leaderCount;
    }
    Bottleneck found =
        leaderCount == 0 ? null : Bottleneck.findBottleneck(server, peers).orElse(null);
    // A delay that has come with a slow server's shards would follow them to the next server too.
    if (found != null && found.kind().isQueue() && nowNanos - inheritedUntilNanos < 0) {
      inheritedUntilNanos = nowNanos + INHERITANCE_NANOS;
      found = null;
    }
    Bottleneck latest = found == null && !isSoft ? bottleneck : found;
    areLinksSlow = latest != null && latest.kind() == Bottleneck.Kind.LINKS;
    if (found != null && found.kind() == Bottleneck.Kind.THREADS) {
      threadDelayNanos += elapsedNanos;
      pauseCount += elapsedNanos > MAX_UPDATE_INTERVAL_NANOS ? 1 : 0;
    } else {
      threadDelayNanos = 0;
      pauseCount = 0;
    }
    boolean isRecurring =
        threadDelayNanos >= RECURRING_NANOS || pauseCount >= RECURRING_PAUSE_COUNT;
    double weight = found == null ? -EVIDENCE_DECAY_RATE : found.weight();
    evidenceNanos = Math.clamp(evidenceNanos + weight * elapsedNanos, 0, (double) EVIDENCE_NANOS);
    if (found != null
        && (found.isCurrent() || isRecurring)
        && evidenceNanos >= EVIDENCE_NANOS
        && (nowNanos - settledAtNanos >= 0 || !found.kind().isQueue())) {
      lowerLimit(found, leaderCount, nowNanos);
    } else if (bottleneck != null) {
      isSoft = found == null && isPrompt(server, peers);
      if (!isSoft) {
        nextRiseNanos = Math.max(nextRiseNanos - nowNanos, FIRST_RISE_DELAY_NANOS) + nowNanos;
      } else if (nowNanos - nextRiseNanos >= 0) {
        // Shards that no peer could take are no longer a burden.
        limit = Math.max(limit, leaderCount);
        raiseLimit(bottleneck, server, peers, nowNanos);
      }
    }
  }

  private static boolean hasQueueLimit(ServerState server) {
    return server.status().getLeaderLimit().getDueToQueue();
  }

  private void lowerLimit(Bottleneck found, int leaderCount, long nowNanos) {
    boolean isRelapse =
        found.kind() == failedKind
            && (bottleneck == null ? nowNanos - relapseDeadlineNanos < 0 : hasRisen);
    // A backlog that outlasts the last drop says nothing new about the server's capacity.
    if (isRelapse || bottleneck == null || found.kind() != failedKind) {
      relapseCount = isRelapse ? relapseCount + 1 : 0;
      failedCount = leaderCount;
    }
    // After a rise, the server was prompt with slightly fewer shards.
    limit = isRelapse && found.kind().isQueue() ? leaderCount * 3 / 4 : found.leaderCount();
    failedKind = found.kind();
    isSoft = false;
    bottleneck = found;
    hasRisen = false;
    evidenceNanos = 0;
    nextRiseNanos = nowNanos + Math.max(FIRST_RISE_DELAY_NANOS, computeRiseIntervalNanos(1));
  }

  private void raiseLimit(
      Bottleneck cause, ServerState server, List<ServerState> peers, long nowNanos) {
    int stepSize = computeStepSize(server);
    double maxUtilization =
        Math.max(
            Bottleneck.RELAXED_UTILIZATION,
            Bottleneck.projectMeanUtilization(peers, 0) + MAX_RISE_UTILIZATION_GAP);
    if (cause.kind() == Bottleneck.Kind.CPU
        && server.projectUtilization(limit + stepSize) > maxUtilization) {
      nextRiseNanos = nowNanos + FIRST_RISE_DELAY_NANOS;
      return;
    }
    limit += stepSize;
    hasRisen = true;
    nextRiseNanos = nowNanos + computeRiseIntervalNanos(stepSize);
    if (limit > Math.max(failedCount, server.preferredCount())) {
      bottleneck = null;
      relapseDeadlineNanos = nowNanos + RELAPSE_WINDOW_NANOS;
    }
  }

  /** Each relapse doubles the wait before the server tries the failed count again. */
  private long computeRiseIntervalNanos(int stepSize) {
    if (relapseCount == 0) {
      return RISE_INTERVAL_NANOS;
    }
    boolean reachesFailedCount =
        limit == 0 || (limit < failedCount && limit + stepSize >= failedCount);
    return reachesFailedCount
        ? Math.min(MAX_BACKOFF_NANOS, CAUTIOUS_RISE_INTERVAL_NANOS << Math.min(relapseCount, 10))
        : CAUTIOUS_RISE_INTERVAL_NANOS;
  }

  /** A server without shards has no commits, so its replicas' lag shows the state of its links. */
  private static boolean isPrompt(ServerState server, List<ServerState> peers) {
    long delayMillis =
        Math.max(
            server.computeCallDelayMillis(RECENT),
            server.getLeaderCount() == 0
                ? RECENT.applyAsInt(server.getLoad().getReplication())
                : 0);
    return delayMillis <= Bottleneck.computeMedianDelayMillis(peers) + MAX_PROMPT_EXCESS_MILLIS
        && Bottleneck.findSlowPath(server, peers).isEmpty();
  }
}
