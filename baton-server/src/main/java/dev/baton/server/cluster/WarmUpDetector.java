package dev.baton.server.cluster;

import java.time.Duration;

/**
 * Tells when a server that has started under load responds fast enough to lead a shard. Until its
 * code is compiled, its shard threads lag by up to a second.
 */
final class WarmUpDetector {
  private static final Duration MAX_THREAD_LAG = Duration.ofMillis(200);
  private static final long MIN_RESPONSIVE_NANOS = Duration.ofSeconds(3).toNanos();

  private long responsiveSinceNanos;
  private boolean warm;

  WarmUpDetector(long nowNanos) {
    responsiveSinceNanos = nowNanos;
  }

  /** Threads may be idle before {@code hasCaughtUpShard}, so their lag shows nothing. */
  void recordLag(Duration threadLag, boolean hasCaughtUpShard, long nowNanos) {
    if (!hasCaughtUpShard || threadLag.compareTo(MAX_THREAD_LAG) > 0) {
      responsiveSinceNanos = nowNanos;
    }
    warm |= nowNanos - responsiveSinceNanos >= MIN_RESPONSIVE_NANOS;
  }

  /** Stays true, because peers would count a withdrawn shard as a failure. */
  boolean isWarm() {
    return warm;
  }
}
