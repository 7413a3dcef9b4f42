package dev.baton.replica;

import dev.baton.storage.log.SharedLog;
import dev.baton.storage.store.RocksStateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;

/**
 * Bounds the time for which deleted payloads stay in a server's files, whatever its write rate.
 * They leave the stores within two intervals. Each log entry leaves within two as well, or within
 * four if a peer lacks it. A restart adds up to one.
 */
final class PayloadEraser {
  static final Duration INTERVAL = Duration.ofMinutes(10);

  private final SharedLog sharedLog;
  private final Collection<SupervisedReplica> replicas;
  private long lastRotationPosition;
  private volatile long expiredPosition;

  /** {@code replicas} is a view that follows the starts and removals of replicas. */
  PayloadEraser(SharedLog sharedLog, Collection<SupervisedReplica> replicas) {
    this.sharedLog = sharedLog;
    this.replicas = replicas;
    // Recovery has just started a segment.
    lastRotationPosition = sharedLog.getSyncedPosition();
  }

  /** Returns the position in the shared log before which a snapshot must cover every entry. */
  long getExpiredPosition() {
    return expiredPosition;
  }

  /** Must be called after each {@link #INTERVAL}. */
  void runPass() {
    replicas.forEach(replica -> replica.getRetention().expireEntries());
    try {
      expireLog();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      // On a full disk, this frees the space that the log needs.
      replicas.forEach(
          replica -> replica.getStoreDirectory().runIfOpen(RocksStateStore::eraseDeletedPayloads));
    }
  }

  /** Makes the shards release the entries that preceded the previous call. */
  synchronized void expireLog() throws IOException {
    expiredPosition = lastRotationPosition;
    lastRotationPosition = sharedLog.rotateSegment();
  }
}
