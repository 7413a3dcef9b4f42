package dev.baton.harness.disk;

/** A file or directory of a {@link VolatileFileSystem}, with a current and a synced state. */
sealed interface Inode permits FileInode, DirectoryInode {
  long getNumber();

  /** Makes the current state the synced one. */
  void sync();

  /** Returns to the synced state, and returns how many pages or directories were restored. */
  int discardUnsyncedChanges();
}
