package dev.baton.raft;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Derives the durable prefix of a log from the batches that are synced. */
final class SyncTracker {
  /** The end of the log after each unsynced batch, lowered by later truncations. */
  private final NavigableMap<Long, Long> lastIndexByBatch = new TreeMap<>();

  /** Invariant: up to this index, the disk holds the entries of the log as it is now. */
  private long syncedIndex;

  SyncTracker(long syncedIndex) {
    this.syncedIndex = syncedIndex;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  boolean hasUnsyncedWrites() {
    return !lastIndexByBatch.isEmpty();
  }

  void recordWrite(long batchId, long lastIndex) {
    lastIndexByBatch.put(batchId, lastIndex);
  }

  /** The sync of a replaced entry must not count for the entry that has taken its index. */
  void recordTruncation(long lastRetainedIndex) {
    syncedIndex = Math.min(syncedIndex, lastRetainedIndex);
    lastIndexByBatch.replaceAll((batchId, lastIndex) -> Math.min(lastIndex, lastRetainedIndex));
  }

  void recordSync(long syncedBatchId) {
    while (hasUnsyncedWrites() && lastIndexByBatch.firstKey() <= syncedBatchId) {
      syncedIndex = lastIndexByBatch.pollFirstEntry().getValue();
    }
  }
}
