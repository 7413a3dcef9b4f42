package dev.baton.raft;

import java.util.List;

/**
 * A change to the shared log. Writes must become durable in order: after a crash, the disk holds a
 * prefix of them.
 */
public sealed interface Write {
  int shard();

  record SaveHardState(int shard, HardState hardState) implements Write {}

  /** Appends consecutive entries, which replace those at and after the index of the first. */
  record AppendEntries(int shard, List<Entry> entries) implements Write {}

  record TruncateSuffix(int shard, long lastRetainedIndex) implements Write {}

  /** Saves a snapshot descriptor, and removes every entry if {@code discardsEntries}. */
  record SaveSnapshot(int shard, Snapshot snapshot, boolean discardsEntries) implements Write {}

  /** Sets the shard's marker, after the earlier writes are synced. */
  record MarkJoined(int shard) implements Write {}
}
