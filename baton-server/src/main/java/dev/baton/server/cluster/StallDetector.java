package dev.baton.server.cluster;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells when one replica has stopped making progress. Time advances by the samples of {@link
 * NodeMonitor}, so a pause of the whole process is no stall.
 */
final class StallDetector {
  /** A leader commits at least every 2 s, and a commit can wait for two syncs of 5 s. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  static final long TIMEOUT_SAMPLE_COUNT = PROGRESS_TIMEOUT.dividedBy(NodeMonitor.TICK_INTERVAL);

  /**
   * The state of a replica and of the servers of its other replicas.
   *
   * @param eventCount grows with each applied entry and each won election
   * @param availablePeerCount the reachable peers that report no blocked thread
   * @param hasPeerStatus whether the status of any peer has recently arrived
   */
  record Sample(
      long eventCount,
      boolean isLeader,
      boolean isThreadBlocked,
      long availablePeerCount,
      boolean hasPeerStatus) {
    boolean havePeersMajority() {
      return availablePeerCount >= 2;
    }
  }

  private Sample lastSample = new Sample(0, false, false, 0, false);
  private long idleSampleCount;
  private long silentSampleCount;

  void recordSample(Sample sample) {
    idleSampleCount = sample.eventCount() == lastSample.eventCount() ? idleSampleCount + 1 : 0;
    silentSampleCount =
        sample.havePeersMajority() && !sample.hasPeerStatus() ? silentSampleCount + 1 : 0;
    lastSample = sample;
  }

  /** Returns the predicate of a sentence about the replica, or null if it makes progress. */
  @Nullable String findStallCause() {
    if (silentSampleCount >= TIMEOUT_SAMPLE_COUNT) {
      return "receives no request from its peers on the peer port";
    }
    return idleSampleCount >= TIMEOUT_SAMPLE_COUNT
        ? "has applied no entry for %d s".formatted(PROGRESS_TIMEOUT.toSeconds())
        : null;
  }

  /** Returns whether the replica must neither lead nor campaign, because a peer may do better. */
  boolean shouldSuspendLeadership() {
    boolean canPeerTakeOver =
        lastSample.isThreadBlocked()
            ? lastSample.availablePeerCount() > 0
            : lastSample.isLeader() && lastSample.havePeersMajority();
    return silentSampleCount >= TIMEOUT_SAMPLE_COUNT
        || (idleSampleCount >= TIMEOUT_SAMPLE_COUNT && canPeerTakeOver);
  }
}
