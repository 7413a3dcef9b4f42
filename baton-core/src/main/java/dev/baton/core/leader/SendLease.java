package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.Election;
import dev.baton.protocol.ShardRecordOrBuilder;

/**
 * Stops calls that were admitted and then waited in a queue or a paused process. It can only refuse
 * a call, never admit one. The shard's thread changes it, and gateway threads read it.
 *
 * <p>A lease counts from an entry's proposal, so it must be longer than a commit takes. While
 * commits are slow, each entry therefore journals an extension, and a later leader waits for the
 * last one.
 *
 * <p>Invariant: the lease expires before a later leader transfers a group or grants a permit.
 */
public final class SendLease {
  /** The wait for it ends before an election does, and so does not lengthen a takeover. */
  private static final long BASE_DURATION_NANOS = MILLISECONDS.toNanos(300);

  /**
   * Bounds the margin by which a lease exceeds the commit latency, since a takeover waits for it.
   */
  private static final long MAX_MARGIN_NANOS = SECONDS.toNanos(4);

  /** A call needs two commits, so slower ones would exceed the two minutes of P6 in any case. */
  private static final int MAX_EXTENSION_MILLIS = 60_000;

  private final int inheritedExtensionMillis;
  private final long earlierLeasesDeadlineNanos;
  private long proposedDeadlineNanos;
  private long commitLatencyNanos;
  private boolean areGrantsStopped;
  private volatile long deadlineNanos;
  private volatile boolean isReleased;
  private volatile boolean isRenewalRequested;

  /** {@code record} must reflect all entries of earlier terms. */
  SendLease(ShardRecordOrBuilder record, Election election, long nowNanos) {
    deadlineNanos = nowNanos;
    proposedDeadlineNanos = nowNanos;
    inheritedExtensionMillis = record.getSendLeaseExtensionMillis();
    // This replica holds every entry that extended an earlier lease, and received each one after
    // its proposal. The wait can therefore count from the last receipt, and overlap the election.
    // The margin is for clocks whose rates differ by 10%.
    long waitNanos = computeDurationNanos(inheritedExtensionMillis) * 11 / 10;
    boolean isWaitWaived =
        record.getReleasedTerm() != 0 && record.getReleasedTerm() == election.term() - 1;
    earlierLeasesDeadlineNanos =
        isWaitWaived ? nowNanos : election.lastForeignEntryNanos() + waitNanos;
  }

  /** Returns for how long a former leader may still start a call. */
  long getEarlierLeaseMillis(long nowNanos) {
    return Math.max(
        0, Math.ceilDiv(earlierLeasesDeadlineNanos - nowNanos, MILLISECONDS.toNanos(1)));
  }

  boolean haveEarlierLeasesExpired(long nowNanos) {
    return nowNanos - earlierLeasesDeadlineNanos >= 0;
  }

  /**
   * Returns the extension for an entry that is proposed at {@code nowNanos}. A later leader knows
   * only the last entry's lease, so each must outlast all earlier ones, of former leaders too.
   */
  int selectExtensionMillis(long nowNanos) {
    long requiredNanos =
        Math.max(
            commitLatencyNanos + Math.min(commitLatencyNanos, MAX_MARGIN_NANOS),
            proposedDeadlineNanos - nowNanos);
    int extensionMillis =
        Math.clamp(
            Math.ceilDiv(requiredNanos - BASE_DURATION_NANOS, MILLISECONDS.toNanos(1)),
            haveEarlierLeasesExpired(nowNanos) ? 0 : inheritedExtensionMillis,
            MAX_EXTENSION_MILLIS);
    proposedDeadlineNanos = nowNanos + computeDurationNanos(extensionMillis);
    return extensionMillis;
  }

  /** Measures from the proposal of the committed entry, so that commit latency cannot extend it. */
  void recordCommit(long proposedAtNanos, int extensionMillis, long nowNanos) {
    commitLatencyNanos = nowNanos - proposedAtNanos;
    deadlineNanos = proposedAtNanos + computeDurationNanos(extensionMillis);
    isRenewalRequested = false;
  }

  /** Announces the release, which a permit that is proposed from now on would not precede. */
  void stopGrants() {
    areGrantsStopped = true;
  }

  boolean areGrantsStopped() {
    return areGrantsStopped;
  }

  /** Ends the lease for the rest of the term. */
  void release() {
    isReleased = true;
  }

  boolean isReleased() {
    return isReleased;
  }

  boolean isRenewalRequested() {
    return isRenewalRequested;
  }

  /** Returns whether the lease is valid, and requests a renewal if it expires soon. */
  boolean checkValidity(long nowNanos) {
    long remainingNanos = deadlineNanos - nowNanos;
    if (remainingNanos < BASE_DURATION_NANOS / 2) {
      isRenewalRequested = true;
    }
    return remainingNanos > 0 && !isReleased;
  }

  private static long computeDurationNanos(int extensionMillis) {
    return BASE_DURATION_NANOS + MILLISECONDS.toNanos(extensionMillis);
  }
}
