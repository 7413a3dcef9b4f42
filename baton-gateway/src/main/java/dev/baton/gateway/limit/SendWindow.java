package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.BoundType;
import com.google.common.collect.TreeMultiset;

/**
 * The requests that a provider may still count toward its limit for one second.
 *
 * <p>A request counts until one second after its arrival, as its connection or the {@link
 * ArrivalEstimator} confirms it. Without either, it is assumed to arrive within a margin after its
 * write.
 */
final class SendWindow {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  static final long ARRIVAL_MARGIN_NANOS = MILLISECONDS.toNanos(70);
  static final long UNCONFIRMED_EXPIRY_NANOS = SECONDS.toNanos(3);

  /** Above 1, because one pause of a fast provider makes up to a whole limit of replies late. */
  private static final double SLOW_PROVIDER_EXCESS = 1.1;

  /** The shortest time for which a request counts. */
  static final long WINDOW_NANOS = SECOND_NANOS + ARRIVAL_MARGIN_NANOS;

  final class Entry {
    final long sentAtNanos;
    private long expiresAtNanos;
    private boolean isConfirmedByConnection;
    private boolean hasArrived;

    private Entry(long sentAtNanos) {
      this.sentAtNanos = sentAtNanos;
      expiresAtNanos = sentAtNanos + WINDOW_NANOS;
      expiryTimesNanos.add(expiresAtNanos);
    }

    void extendUntilConfirmation() {
      setExpiry(sentAtNanos + UNCONFIRMED_EXPIRY_NANOS);
    }

    /** Returns whether replies usually come too late to confirm the arrival. */
    boolean awaitConnectionConfirmation() {
      isConfirmedByConnection = true;
      extendUntilConfirmation();
      return slowReplyExcess >= SLOW_PROVIDER_EXCESS;
    }

    boolean isConfirmedByConnection() {
      return isConfirmedByConnection;
    }

    /** A request that is sent at {@code latestNanos} arrives after this one. */
    void confirmArrival(long latestNanos) {
      if (!hasArrived) {
        hasArrived = true;
        long delayNanos = Math.max(latestNanos - sentAtNanos, ARRIVAL_MARGIN_NANOS);
        setExpiry(sentAtNanos + delayNanos + SECOND_NANOS);
      }
    }

    void recordReply(long nowNanos, int maxPerSecond) {
      if (isConfirmedByConnection) {
        confirmArrival(nowNanos);
      }
      boolean isLate = nowNanos - sentAtNanos > ARRIVAL_MARGIN_NANOS;
      slowReplyExcess =
          Math.clamp(
              slowReplyExcess + (isLate ? 1.0 : -0.5) / maxPerSecond, 0, 2 * SLOW_PROVIDER_EXCESS);
    }

    private void setExpiry(long newExpiresAtNanos) {
      expiryTimesNanos.remove(expiresAtNanos);
      expiresAtNanos = newExpiresAtNanos;
      expiryTimesNanos.add(expiresAtNanos);
    }
  }

  private final TreeMultiset<Long> expiryTimesNanos =
      TreeMultiset.create((first, second) -> Long.signum(first - second));

  // In units of the limit. It grows while over a third of the replies are late.
  private double slowReplyExcess;

  int getRequestCount() {
    return expiryTimesNanos.size();
  }

  Entry addRequest(long nowNanos) {
    return new Entry(nowNanos);
  }

  void removeExpiredRequests(long nowNanos) {
    expiryTimesNanos.headMultiset(nowNanos, BoundType.CLOSED).clear();
  }
}
