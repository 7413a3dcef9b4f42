package dev.baton.storage.log;

/**
 * Decides when a shard saves a snapshot, and how much log it retains for a peer that is behind.
 *
 * @param uncompressedPosition see {@link SharedLog#getUncompressedPosition}
 */
public record SnapshotPolicy(long intervalBytes, int shardCount, long uncompressedPosition) {
  // Bounds the index in memory and the replay at start when entries are small.
  private static final long INTERVAL_ENTRY_COUNT = 20_000;
  // Entries are cheaper to send than a checkpoint, but the disk use must level off.
  private static final int MAX_RETAINED_INTERVAL_COUNT = 8;

  /** Returns whether the shard of {@code log} saves a snapshot now. */
  public boolean isSnapshotDue(ShardLog log, long appliedIndex) {
    // Until a snapshot covers a change, the log is retained for the old voter too.
    if (log.getVoterHistory().hasRemovedVoter(appliedIndex)) {
      return true;
    }
    long snapshotIndex = log.getSnapshotIndex();
    long growthBytes = log.getBytesSince(snapshotIndex);
    long lastIndex = log.getLastIndex();
    long entryCount = lastIndex - snapshotIndex;
    return hasCompletedInterval(log.getShard(), uncompressedPosition, growthBytes, intervalBytes)
        || hasCompletedInterval(log.getShard(), lastIndex, entryCount, INTERVAL_ENTRY_COUNT);
  }

  /** Returns whether a peer that lacks the entries from {@code index} on needs a checkpoint. */
  public boolean exceedsRetentionLimit(ShardLog log, long index) {
    return log.getBytesSince(index) > MAX_RETAINED_INTERVAL_COUNT * intervalBytes
        || log.getLastIndex() - index > MAX_RETAINED_INTERVAL_COUNT * INTERVAL_ENTRY_COUNT;
  }

  /**
   * The same for a peer that has not answered since {@code answerPosition}. A relocation renews the
   * position of entries, so it must not extend their retention beyond the shard's share of the
   * limit.
   */
  public boolean exceedsRetentionLimit(ShardLog log, long index, long answerPosition) {
    long maxBytes = MAX_RETAINED_INTERVAL_COUNT * intervalBytes;
    return exceedsRetentionLimit(log, index)
        || (uncompressedPosition - answerPosition > maxBytes
            && log.exceedsSize(index, Long.MAX_VALUE, maxBytes / shardCount));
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
