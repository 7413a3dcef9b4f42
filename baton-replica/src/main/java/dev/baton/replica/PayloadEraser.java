package dev.baton.replica;

import dev.baton.storage.log.SharedLog;
import dev.baton.storage.log.SnapshotPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Bounds the time for which deleted payloads stay in a server's files, whatever its write rate.
 * They leave the stores within two intervals. Each log entry leaves within two as well, or within
 * four if a peer lacks it. A restart adds up to one.
 */
final class PayloadEraser {
  static final Duration INTERVAL = Duration.ofMinutes(10);

  private static final int LOG_RETENTION_INTERVAL_COUNT = 3;

  private final SharedLog sharedLog;
  private final Runnable storeEraser;

  /** Where the log started a segment at the latest passes, oldest first. */
  private final Deque<Long> passPositions = new ArrayDeque<>();

  private volatile SnapshotPolicy.AgeLimits ageLimits = SnapshotPolicy.AgeLimits.NONE;

  PayloadEraser(SharedLog sharedLog, Runnable storeEraser) {
    this.sharedLog = sharedLog;
    this.storeEraser = storeEraser;
    // The age of the recovered entries is unknown.
    passPositions.addAll(
        Collections.nCopies(LOG_RETENTION_INTERVAL_COUNT, sharedLog.getSyncedPosition()));
  }

  SnapshotPolicy.AgeLimits getAgeLimits() {
    return ageLimits;
  }

  /** Must be called after each {@link #INTERVAL}. */
  synchronized void runPass() {
    // A busy shard has saved a snapshot since the previous pass, and needs no further one.
    ageLimits = new SnapshotPolicy.AgeLimits(passPositions.getLast(), passPositions.getFirst());
    try {
      passPositions.add(sharedLog.sealSegment());
      passPositions.removeFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      storeEraser.run();
    }
  }
}
