package dev.baton.journal;

import dev.baton.journal.log.ShardLog;

/**
 * Decides when a shard saves a snapshot. A snapshot releases the entries up to the previous one, so
 * the log holds between one and two intervals.
 */
record SnapshotPolicy(long intervalBytes) {
  // Bounds the index in memory and the replay at start when entries are small.
  private static final long INTERVAL_ENTRY_COUNT = 20_000;
  // Entries are cheaper to send than a checkpoint, but the disk use must level off.
  private static final int LAGGING_PEER_FACTOR = 4;

  boolean isSnapshotDue(ShardLog log, long appliedIndex, boolean hasLaggingPeer) {
    // Until a snapshot records a change as committed, a rejoining peer waits for the old voter too.
    if (log.getVoterHistory().hasRemovedVoter(appliedIndex)) {
      return true;
    }
    int factor = hasLaggingPeer ? LAGGING_PEER_FACTOR : 1;
    return log.getBytesSinceSnapshot() >= factor * intervalBytes
        || log.getLastIndex() - log.getSnapshot().getIndex() >= factor * INTERVAL_ENTRY_COUNT;
  }
}
