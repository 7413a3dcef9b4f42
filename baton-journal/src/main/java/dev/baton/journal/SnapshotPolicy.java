package dev.baton.journal;

import dev.baton.journal.log.ShardLog;

/**
 * Decides when a shard saves a snapshot. A snapshot releases the entries up to the previous one, so
 * the log holds about two intervals.
 *
 * @param syncedPosition the current end of the shared log, in bytes
 */
record SnapshotPolicy(long intervalBytes, int shardCount, long syncedPosition) {
  // Bounds the index in memory and the replay at start when entries are small.
  private static final long INTERVAL_ENTRY_COUNT = 20_000;
  // Entries are cheaper to send than a checkpoint, but the disk use must level off.
  private static final int LAGGING_PEER_INTERVAL_COUNT = 3;

  /** Returns whether the shard of {@code log} saves a snapshot now. */
  boolean isSnapshotDue(ShardLog log, long appliedIndex, boolean hasLaggingPeer) {
    // Until a snapshot records a change as committed, a rejoining peer waits for the old voter too.
    if (log.getVoterHistory().hasRemovedVoter(appliedIndex)) {
      return true;
    }
    int extraIntervalCount = hasLaggingPeer ? LAGGING_PEER_INTERVAL_COUNT : 0;
    long growthBytes = log.getBytesSinceSnapshot() - extraIntervalCount * intervalBytes;
    long lastIndex = log.getLastIndex();
    long entryCount =
        lastIndex - log.getSnapshot().getIndex() - extraIntervalCount * INTERVAL_ENTRY_COUNT;
    return hasCompletedInterval(log.getShard(), syncedPosition, growthBytes, intervalBytes)
        || hasCompletedInterval(log.getShard(), lastIndex, entryCount, INTERVAL_ENTRY_COUNT);
  }

  /** Returns whether an ordinary interval has passed since the log ended at {@code position}. */
  boolean isFlushDue(int shard, long position) {
    return hasCompletedInterval(shard, syncedPosition, syncedPosition - position, intervalBytes);
  }

  /**
   * Returns whether a counter at {@code position}, which has grown by {@code growth} since the last
   * snapshot, has passed the end of another interval. Each shard's intervals have their own offset,
   * because simultaneous flushes of all shards compete with the log's fsync.
   */
  boolean hasCompletedInterval(int shard, long position, long growth, long interval) {
    return growth - Math.floorMod(position - interval / shardCount * shard, interval)
        >= interval / 2;
  }
}
