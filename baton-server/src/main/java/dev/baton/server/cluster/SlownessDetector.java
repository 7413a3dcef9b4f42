package dev.baton.server.cluster;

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
  }
}
