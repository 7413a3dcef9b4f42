package dev.baton.harness.provider;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A provider's idempotency-key records. They expire one retention period after completion. */
final class KeyTable {
  // Many small tables keep each rehash, which blocks an event loop, near one millisecond.
  private static final int STRIPE_COUNT = 256;

  /** The first result stored under a key. */
  record KeyRecord(int taskIndex, short stepIndex, short statusCode, long completionNanos) {
    static KeyRecord createTombstone(long nowNanos) {
      return new KeyRecord(-1, (short) 0, (short) 0, nowNanos);
    }

    /** Returns whether an operator has made sure that the key is never applied. */
    boolean isTombstone() {
      return statusCode == 0;
    }

    long computeReceipt(long keyHash) {
      return keyHash ^ completionNanos;
    }
  }

  private final long retentionNanos;
  private final List<Long2ObjectLinkedOpenHashMap<KeyRecord>> stripes =
      Stream.generate(Long2ObjectLinkedOpenHashMap<KeyRecord>::new).limit(STRIPE_COUNT).toList();

  KeyTable(Duration retention) {
    this.retentionNanos = retention.toNanos();
  }

  @Nullable KeyRecord findRecord(long keyHash, long nowNanos) {
    var stripe = getStripe(keyHash);
    synchronized (stripe) {
      KeyRecord stored = stripe.get(keyHash);
      return stored == null || isExpired(stored, nowNanos) ? null : stored;
    }
  }

  /**
   * Returns the key's record if it has one; otherwise stores {@code candidate} and returns null.
   */
  @Nullable KeyRecord putIfAbsent(long keyHash, KeyRecord candidate, long nowNanos) {
    var stripe = getStripe(keyHash);
    synchronized (stripe) {
      while (!stripe.isEmpty() && isExpired(stripe.get(stripe.firstLongKey()), nowNanos)) {
        stripe.removeFirst();
      }
      KeyRecord stored = findRecord(keyHash, nowNanos);
      if (stored == null) {
        stripe.putAndMoveToLast(keyHash, candidate);
      }
      return stored;
    }
  }

  private Long2ObjectLinkedOpenHashMap<KeyRecord> getStripe(long keyHash) {
    return stripes.get(Math.floorMod(keyHash, STRIPE_COUNT));
  }

  private boolean isExpired(KeyRecord stored, long nowNanos) {
    return nowNanos - stored.completionNanos() > retentionNanos;
  }
}
