package dev.baton.harness.disk;

import java.util.HashMap;
import java.util.Map;

/** A directory in memory. */
final class DirectoryInode implements Inode {
  private final long number;
  private Map<String, Inode> entries = new HashMap<>();
  private Map<String, Inode> syncedEntries = Map.of();

  DirectoryInode(long number) {
    this.number = number;
  }

  @Override
  public long getNumber() {
    return number;
  }

  Map<String, Inode> getEntries() {
    return entries;
  }

  @Override
  public void sync() {
    syncedEntries = Map.copyOf(entries);
  }

  /** Restores the whole subtree. */
  @Override
  public int discardUnsyncedChanges() {
    int restoredCount = entries.equals(syncedEntries) ? 0 : 1;
    entries = new HashMap<>(syncedEntries);
    for (Inode child : entries.values()) {
      restoredCount += child.discardUnsyncedChanges();
    }
    return restoredCount;
  }
}
