package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import dev.baton.core.port.MonotonicClock;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides its part of each cluster-wide rate limit among the gateways, max-min fairly by demand. It
 * is thread-safe.
 *
 * <p>Invariant: a holder's {@code reservedCount} is at least the number of requests that it can
 * have sent in any window until its entry expires, and no grant takes the sum of these over the
 * limit.
 */
final class RateCoordinator {
  /** How long the previous coordinator may keep granting after this one has started. */
  static final long MAX_OVERLAP_NANOS = MILLISECONDS.toNanos(500);

  private static final long HOLDER_EXPIRY_NANOS = ShareLease.LEASE_NANOS + SendWindow.WINDOW_NANOS;
  private static final long ROTATION_NANOS = SECONDS.toNanos(4);

  private static final int MAX_SPARE_MULTIPLE = 4;

  private record Holder(
      long id, long sequence, int demand, int reservedCount, long updatedAtNanos) {}

  private final MonotonicClock clock;
  private final Map<String, Map<Long, Holder>> holdersByLimit = new HashMap<>();
  private boolean active;
  private long recoveryDeadlineNanos;
  private long lastRunAtNanos;

  RateCoordinator(MonotonicClock clock) {
    this.clock = clock;
  }

  /**
   * Starts with a recovery period, in which the shares that another coordinator granted are renewed
   * but not increased. Afterward, every share that is still in use has been reported here.
   */
  synchronized void startCoordination() {
    active = true;
    lastRunAtNanos = clock.getNanos();
    recoveryDeadlineNanos = lastRunAtNanos + MAX_OVERLAP_NANOS + HOLDER_EXPIRY_NANOS;
  }

  synchronized void stopCoordination() {
    active = false;
  }

  /**
   * Must run periodically. A process that was paused may have been replaced without knowing it yet.
   */
  synchronized void detectPause() {
    long nowNanos = clock.getNanos();
    if (active && nowNanos - lastRunAtNanos > 2 * MAX_OVERLAP_NANOS) {
      startCoordination();
    }
    lastRunAtNanos = nowNanos;
  }

  /** Returns null if this server is not the coordinator, or a later request has been handled. */
  synchronized @Nullable RateShareGrant grantShare(RateShareRequest request) {
    if (!active) {
      return null;
    }
    detectPause();
    long nowNanos = clock.getNanos();
    Map<Long, Holder> holders =
        holdersByLimit.computeIfAbsent(request.getLimitName(), _ -> new TreeMap<>());
    holders.values().removeIf(holder -> nowNanos - holder.updatedAtNanos() > HOLDER_EXPIRY_NANOS);
    long id = request.getHolderId();
    Holder previous = holders.get(id);
    if (previous != null && previous.sequence() >= request.getSequence()) {
      return null;
    }
    holders.put(id, new Holder(id, request.getSequence(), request.getDemand(), 0, nowNanos));
    int freeCount =
        request.getMaxPerSecond() - holders.values().stream().mapToInt(Holder::reservedCount).sum();
    int share =
        Math.clamp(
            freeCount,
            0,
            computeFairShare(
                id, new ArrayList<>(holders.values()), request.getMaxPerSecond(), nowNanos));
    if (nowNanos - recoveryDeadlineNanos < 0) {
      share = Math.min(share, request.getCurrentShare());
    }
    // The holder keeps its current share if the grant is lost.
    int reservedCount = Ints.max(share, request.getCurrentShare(), request.getSentCount());
    holders.put(
        id, new Holder(id, request.getSequence(), request.getDemand(), reservedCount, nowNanos));
    return RateShareGrant.newBuilder().setSequence(request.getSequence()).setShare(share).build();
  }

  private static int computeFairShare(long id, List<Holder> holders, int limit, long nowNanos) {
    // Rotating the remainder among equal demands prevents starvation if limit < holders.size().
    Collections.rotate(holders, Math.floorMod(nowNanos / ROTATION_NANOS, holders.size()));
    holders.sort(Comparator.comparingInt(Holder::demand));
    int remainingCount = limit;
    int fairShare = 0;
    for (int index = 0; index < holders.size(); index++) {
      Holder holder = holders.get(index);
      int share = Math.min(holder.demand(), Math.ceilDiv(remainingCount, holders.size() - index));
      remainingCount -= share;
      if (holder.id() == id) {
        fairShare = share;
      }
    }
    // Spare capacity absorbs bursts without a round trip. One part stays free for a new holder.
    // A failed holder keeps its share for seconds, just when the others have a backlog.
    return fairShare
        + Math.min(remainingCount / (holders.size() + 1), MAX_SPARE_MULTIPLE * fairShare);
  }
}
