package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Stops calls that were admitted and then waited in a queue or a paused process. It can only refuse
 * a call, never admit one. The shard's thread changes it, and gateway threads read it.
 *
 * <p>Invariant: the lease expires before a later leader transfers a group or grants a permit.
 */
public final class SendLease {
  static final long DURATION_NANOS = MILLISECONDS.toNanos(600);

  /** A new leader's wait: the lease duration, and a margin for clocks whose rates differ by 10%. */
  public static final long TAKEOVER_WAIT_NANOS = DURATION_NANOS + DURATION_NANOS / 10;

  private volatile long deadlineNanos;
  private volatile boolean isReleased;
  private volatile boolean isRenewalRequested;

  SendLease(long nowNanos) {
    deadlineNanos = nowNanos;
  }

  /** Measures from the proposal of the committed entry, so that commit latency cannot extend it. */
  void extendFrom(long proposedAtNanos) {
    deadlineNanos = proposedAtNanos + DURATION_NANOS;
    isRenewalRequested = false;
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

  /** Returns whether the lease is valid, and requests a renewal if less than half of it is left. */
  boolean checkValidity(long nowNanos) {
    long remainingNanos = deadlineNanos - nowNanos;
    if (remainingNanos < DURATION_NANOS / 2) {
      isRenewalRequested = true;
    }
    return remainingNanos > 0 && !isReleased;
  }
}
