package dev.baton.replica.raft;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a follower or candidate starts a pre-vote, and breaks ties between simultaneous
 * ones. It affects only liveness. Time advances by ticks, so a stall of this process is not the
 * leader's silence.
 */
final class ElectionPolicy {
  /** Applies when the leader's whole server is silent. */
  static final long SERVER_TIMEOUT_MILLIS = 500;

  /** Applies when the leader's server answers, but sends nothing for this shard. */
  static final long SHARD_TIMEOUT_MILLIS = 1500;

  /** The minimum time that a candidate gets to finish its election. */
  static final long CANDIDATE_TIMEOUT_MILLIS = 800;

  /** Exceeds the round trip from a saved vote to the winner's first message. */
  static final long VOTE_RESULT_TIMEOUT_MILLIS = 300;

  /** Exceeds the one-way delay between regions, so that a peer's pre-vote arrives first. */
  static final long WITNESS_DELAY_MILLIS = 150;

  private static final long MIN_RETRY_MILLIS = 200;

  private final String nodeName;
  private final Function<String, Duration> serverSilence;
  private final Set<String> refusingPeerNames = new HashSet<>();
  private boolean campaigning;
  private boolean candidate;
  private @Nullable String lastLeaderName;
  private long leaderSilenceMillis;
  private long backoffMillis;

  ElectionPolicy(
      String nodeName, List<String> voterNames, Function<String, Duration> serverSilence) {
    this.nodeName = nodeName;
    this.serverSilence = serverSilence;
    this.leaderSilenceMillis = voterNames.getFirst().equals(nodeName) ? SHARD_TIMEOUT_MILLIS : 0;
  }

  /** Advances a follower's time, and returns whether it starts a pre-vote now. */
  synchronized boolean advanceFollowerTime(long elapsedMillis) {
    candidate = false;
    leaderSilenceMillis += elapsedMillis;
    backoffMillis -= elapsedMillis;
    if (backoffMillis > 0 || !isLeaderSuspected()) {
      return false;
    }
    startCampaign();
    return true;
  }

  /** Advances a candidate's time, and returns whether it steps down and starts a pre-vote now. */
  synchronized boolean advanceCandidateTime(long elapsedMillis) {
    if (!candidate) {
      candidate = true;
      postponeCampaign();
    }
    backoffMillis -= elapsedMillis;
    if (backoffMillis > 0) {
      return false;
    }
    candidate = false;
    startCampaign();
    return true;
  }

  private void startCampaign() {
    backoffMillis = ThreadLocalRandom.current().nextLong(MIN_RETRY_MILLIS, 2 * MIN_RETRY_MILLIS);
    campaigning = true;
    refusingPeerNames.clear();
  }

  synchronized boolean isLeaderSuspected() {
    return leaderSilenceMillis >= SHARD_TIMEOUT_MILLIS
        || (leaderSilenceMillis >= SERVER_TIMEOUT_MILLIS
            && lastLeaderName != null
            && serverSilence.apply(lastLeaderName).toMillis() >= SERVER_TIMEOUT_MILLIS);
  }

  synchronized void recordLeaderMessage(String leaderName) {
    lastLeaderName = leaderName;
    leaderSilenceMillis = 0;
    campaigning = false;
  }

  /** Postpones the next pre-vote, because this node supports a candidate or leads. */
  synchronized void postponeCampaign() {
    backoffMillis = CANDIDATE_TIMEOUT_MILLIS;
  }

  /** Called before each tick at which a vote waits for a disk. */
  synchronized void recordPendingVote() {
    backoffMillis = Math.max(backoffMillis, VOTE_RESULT_TIMEOUT_MILLIS);
  }

  /** Called before each tick of a witness, which could only hand the leadership over. */
  synchronized void delayFirstCampaign() {
    if (!isLeaderSuspected()) {
      backoffMillis = Math.max(backoffMillis, WITNESS_DELAY_MILLIS);
    }
  }

  synchronized void recordPreVoteRefusal(String peerName) {
    refusingPeerNames.add(peerName);
  }

  /**
   * Returns whether to refuse the pre-vote of a candidate whose log equals this node's. If both
   * granted the other's, each would vote for itself and neither would win.
   */
  synchronized boolean hasPrecedenceOver(String candidateName) {
    return campaigning
        && !refusingPeerNames.contains(candidateName)
        && nodeName.compareTo(candidateName) < 0;
  }
}
