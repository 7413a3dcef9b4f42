package dev.baton.server.cluster;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.function.ToIntFunction;

/**
 * One server's status, and what follows from it for placement.
 *
 * @param status the empty status if the server is not reachable
 * @param preferredCount the number of shards whose preferred leader it is
 * @param evacuated whether an operator's evacuation of its region is in effect
 * @param shardCallsPerSecond the mean call rate of a shard in the whole cluster
 */
record ServerState(
    String name,
    String region,
    NodeStatus status,
    int replicaCount,
    int preferredCount,
    boolean evacuated,
    double shardCallsPerSecond) {
  /** A led shard costs three times the CPU of a followed one. See journal/placement.md. */
  private static final int EXTRA_LEADER_COST = 2;

  /**
   * A call enters the process with a reply, an update and an acknowledgement, and then leaves it.
   */
  private static final long PAUSES_PER_CALL = 4;

  /** A commit latency up to this can be the distance to the nearest region. */
  private static final int MAX_NETWORK_COMMIT_MILLIS = 300;

  /** An election needs several serial log writes, during which the shard has no leader. */
  private static final int MAX_ELECTION_DISK_MILLIS = 500;

  /** Reacts to a new delay as fast as the standing one, and to pauses like the mean. */
  static final ToIntFunction<StageDelay> RECENT =
      delay -> Math.max(delay.getStandingMillis(), delay.getMeanMillis());

  static final ToIntFunction<StageDelay> STANDING = StageDelay::getStandingMillis;

  ServerLoad getLoad() {
    return status.getLoad();
  }

  int getLeaderCount() {
    return status.getLeaderTermsCount();
  }

  int getLeaderLimit() {
    return status.hasLeaderLimit()
        ? status.getLeaderLimit().getMaxLeaderCount()
        : Integer.MAX_VALUE;
  }

  /** Returns whether it has caught up with some shard, and does not drain. */
  boolean canLead() {
    return status.getReady() || status.getCaughtUpShardsCount() > 0;
  }

  boolean isImpaired() {
    return isImpaired(status) || evacuated;
  }

  static boolean isImpaired(NodeStatus status) {
    return !status.getReady() || status.hasLeaderLimit();
  }

  boolean canLeadShard(int shard) {
    return status.getReady() || status.getCaughtUpShardsList().contains(shard);
  }

  /** Returns whether it is willing to lead {@code leaderCount} shards. */
  boolean acceptsLeaderCount(int leaderCount) {
    return canLead() && !evacuated && leaderCount <= getLeaderLimit();
  }

  /** Returns whether it takes a shard that another server must give up. */
  boolean toleratesLeaderCount(int leaderCount) {
    return acceptsLeaderCount(status.getLeaderLimit().getSoft() ? 0 : leaderCount);
  }

  boolean hasFastDisk() {
    return getLoad().getDisk().getStandingMillis() <= MAX_ELECTION_DISK_MILLIS;
  }

  long computeThreadDelayMillis(ToIntFunction<StageDelay> measure) {
    return PAUSES_PER_CALL * measure.applyAsInt(getLoad().getScheduling())
        + measure.applyAsInt(getLoad().getShardThreads())
        + measure.applyAsInt(getLoad().getRaft());
  }

  long computeCommitDelayMillis(ToIntFunction<StageDelay> measure) {
    return (long) measure.applyAsInt(getLoad().getCommits())
        + Math.max(0, getLoad().getMinCommitLatencyMillis() - MAX_NETWORK_COMMIT_MILLIS);
  }

  /** Returns how much later than necessary it sends a call. A commit includes threads and disk. */
  long computeCallDelayMillis(ToIntFunction<StageDelay> measure) {
    long journalMillis =
        Math.max(
            computeCommitDelayMillis(measure),
            Math.max(computeThreadDelayMillis(measure), measure.applyAsInt(getLoad().getDisk())));
    return journalMillis + computeWorkerDelayMillis(measure);
  }

  /** Counts pauses twice, because a call that waits for one usually meets the next too. */
  long computeWorkerDelayMillis(ToIntFunction<StageDelay> measure) {
    StageDelay delay = getLoad().getWorkers();
    return 2L * measure.applyAsInt(delay)
        - Math.min(measure.applyAsInt(delay), delay.getStandingMillis());
  }

  /** Returns the used fraction of the CPU that it can get. */
  double getUtilization() {
    return computeUtilization(getLoad());
  }

  static double computeUtilization(ServerLoad load) {
    return (double) load.getCpuUsedMillicores() / Math.max(1, load.getCpuAvailableMillicores());
  }

  /**
   * Returns the fraction of its CPU that it would need for {@code leaderCount} shards, which can
   * exceed 1. A loss of cores shows at once, and a change of the load within seconds.
   */
  double projectUtilization(double leaderCount) {
    return status.getShardMicrocores()
        * computeCost(leaderCount)
        / (1_000.0 * Math.max(1, getLoad().getCpuAvailableMillicores()));
  }

  /** Returns the work for {@code leaderCount} shards, in units of one followed shard. */
  double computeCost(double leaderCount) {
    return replicaCount + EXTRA_LEADER_COST * leaderCount;
  }
}
