package dev.baton.harness.disk;

import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.Set;

/**
 * A file system in memory that knows which changes have been synced. A file's bytes and size are
 * saved only by an fsync of that file. As on ext4, directory changes are saved in order, by the
 * next fsync of anything.
 */
final class VolatileFileSystem {
  static final long ROOT_INODE_NUMBER = 1;

  private final DirectoryInode root = new DirectoryInode(ROOT_INODE_NUMBER);
  private final Set<DirectoryInode> dirtyDirectories = new HashSet<>();
  private long lastInodeNumber = ROOT_INODE_NUMBER;

  DirectoryInode getRoot() {
    return root;
  }

  Inode lookUp(DirectoryInode parent, String name) throws NoSuchFileException {
    Inode inode = parent.getEntries().get(name);
    if (inode == null) {
      throw new NoSuchFileException(name);
    }
    return inode;
  }

  FileInode createFile(DirectoryInode parent, String name) {
    return link(new FileInode(++lastInodeNumber), parent, name);
  }

  DirectoryInode createDirectory(DirectoryInode parent, String name) {
    return link(new DirectoryInode(++lastInodeNumber), parent, name);
  }

  <T extends Inode> T link(T inode, DirectoryInode parent, String name) {
    parent.getEntries().put(name, inode);
    dirtyDirectories.add(parent);
    return inode;
  }

  void unlink(DirectoryInode parent, String name) throws DirectoryNotEmptyException {
    if (parent.getEntries().get(name) instanceof DirectoryInode directory
        && !directory.getEntries().isEmpty()) {
      throw new DirectoryNotEmptyException(name);
    }
    removeEntry(parent, name);
  }

  void rename(DirectoryInode parent, String name, DirectoryInode newParent, String newName)
      throws NoSuchFileException, DirectoryNotEmptyException {
    Inode inode = lookUp(parent, name);
    unlink(newParent, newName);
    removeEntry(parent, name);
    link(inode, newParent, newName);
  }

  void sync(Inode inode) {
    inode.sync();
    dirtyDirectories.forEach(Inode::sync);
    dirtyDirectories.clear();
  }

  /** Simulates a power loss, and returns how many pages and directories lost changes. */
  int discardUnsyncedChanges() {
    dirtyDirectories.clear();
    return root.discardUnsyncedChanges();
  }

  private void removeEntry(DirectoryInode parent, String name) {
    parent.getEntries().remove(name);
    dirtyDirectories.add(parent);
  }
}
