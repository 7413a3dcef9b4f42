package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.BoundType;
import com.google.common.collect.TreeMultiset;

/**
 * The requests that a provider may still count toward its limit for one second.
 *
 * <p>Where the connection can confirm a request's arrival, it counts until one second after that.
 * Otherwise it is assumed to arrive within a margin after its write. At a provider that usually
 * answers within that margin, a late reply may mean a late arrival, so the request counts until one
 * second after its reply. At a slower provider that rule would waste much of the limit.
 */
final class SendWindow {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  private static final long ARRIVAL_MARGIN_NANOS = MILLISECONDS.toNanos(70);
  private static final long UNANSWERED_EXPIRY_NANOS = SECONDS.toNanos(3);

  /** Above 1, because one pause of a fast provider makes up to a whole limit of replies late. */
  private static final double SLOW_PROVIDER_EXCESS = 1.1;

  /** The shortest time for which a request counts. */
  static final long WINDOW_NANOS = SECOND_NANOS + ARRIVAL_MARGIN_NANOS;

  static final class Entry {
    private final long sentAtNanos;
    private long expiresAtNanos;
    private boolean awaitsArrival;
    private boolean hasArrived;

    private Entry(long sentAtNanos) {
      this.sentAtNanos = sentAtNanos;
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
    var entry = new Entry(nowNanos);
    entry.expiresAtNanos = nowNanos + (isUsuallyFast() ? UNANSWERED_EXPIRY_NANOS : WINDOW_NANOS);
    expiryTimesNanos.add(entry.expiresAtNanos);
    return entry;
  }

  /** Returns whether replies usually come too late to confirm the arrival. */
  boolean awaitArrival(Entry entry) {
    entry.awaitsArrival = true;
    setExpiry(entry, entry.sentAtNanos + UNANSWERED_EXPIRY_NANOS);
    return !isUsuallyFast();
  }

  /** A request that is sent at {@code latestNanos} arrives after that of {@code entry}. */
  void confirmArrival(Entry entry, long latestNanos) {
    if (!entry.hasArrived) {
      entry.hasArrived = true;
      long delayNanos = Math.max(latestNanos - entry.sentAtNanos, ARRIVAL_MARGIN_NANOS);
      setExpiry(entry, entry.sentAtNanos + delayNanos + SECOND_NANOS);
    }
  }

  void recordReply(Entry entry, long nowNanos, int maxPerSecond) {
    boolean isLate = nowNanos - entry.sentAtNanos > ARRIVAL_MARGIN_NANOS;
    confirmArrival(entry, entry.awaitsArrival || isUsuallyFast() ? nowNanos : entry.sentAtNanos);
    slowReplyExcess =
        Math.clamp(
            slowReplyExcess + (isLate ? 1.0 : -0.5) / maxPerSecond, 0, 2 * SLOW_PROVIDER_EXCESS);
  }

  void removeExpiredRequests(long nowNanos) {
    expiryTimesNanos.headMultiset(nowNanos, BoundType.CLOSED).clear();
  }

  private void setExpiry(Entry entry, long expiresAtNanos) {
    expiryTimesNanos.remove(entry.expiresAtNanos);
    entry.expiresAtNanos = expiresAtNanos;
    expiryTimesNanos.add(expiresAtNanos);
  }

  private boolean isUsuallyFast() {
    return slowReplyExcess < SLOW_PROVIDER_EXCESS;
  }
}
