package dev.baton.replica;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * The settings of one server's journal.
 *
 * @param markerDirectory a directory in memory-backed storage, outside {@code dataDirectory}, that
 *     survives a process restart but not a reboot
 * @param diskConfirmedCurrent the operator's statement that {@code dataDirectory} holds every write
 *     that this node has acknowledged
 * @param snapshotIntervalBytes the growth of the log of all shards between two snapshots of a shard
 */
public record JournalOptions(
    String clusterName,
    String nodeName,
    int shardCount,
    Path dataDirectory,
    Path markerDirectory,
    boolean diskConfirmedCurrent,
    long snapshotIntervalBytes) {
  public static final long DEFAULT_SNAPSHOT_INTERVAL_BYTES = 1L << 30;

  public JournalOptions {
    checkArgument(shardCount > 0, "shardCount=%s must be positive", shardCount);
    checkArgument(
        snapshotIntervalBytes > 0,
        "snapshotIntervalBytes=%s must be positive",
        snapshotIntervalBytes);
  }
}
