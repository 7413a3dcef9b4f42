package dev.baton.harness.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A sparse file in memory. */
final class FileInode implements Inode {
  static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final long number;
  private final Map<Long, byte[]> pages = new HashMap<>();
  private final Map<Long, byte[]> syncedVersionsOfDirtyPages = new HashMap<>();
  private long sizeBytes;
  private long syncedSizeBytes;

  FileInode(long number) {
    this.number = number;
  }

  @Override
  public long getNumber() {
    return number;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void read(long offset, int maxBytes, ByteBuffer destination) {
    long endOffset = Math.min(sizeBytes, offset + maxBytes);
    for (long position = offset; position < endOffset; ) {
      int pageOffset = (int) (position % PAGE_BYTES);
      int length = (int) Math.min(PAGE_BYTES - pageOffset, endOffset - position);
      destination.put(pages.getOrDefault(position / PAGE_BYTES, ZERO_PAGE), pageOffset, length);
      position += length;
    }
  }

  void write(long offset, ByteBuffer source) {
    sizeBytes = Math.max(sizeBytes, offset + source.remaining());
    for (long position = offset; source.hasRemaining(); ) {
      int pageOffset = (int) (position % PAGE_BYTES);
      int length = Math.min(PAGE_BYTES - pageOffset, source.remaining());
      source.get(getDirtyPage(position / PAGE_BYTES), pageOffset, length);
      position += length;
    }
  }

  void resize(long newSizeBytes) {
    // Invariant: every byte past the end of the file is zero.
    for (long index = newSizeBytes / PAGE_BYTES; index * PAGE_BYTES < sizeBytes; index++) {
      if (pages.containsKey(index)) {
        int keptBytes = (int) Math.max(0, newSizeBytes - index * PAGE_BYTES);
        Arrays.fill(getDirtyPage(index), keptBytes, PAGE_BYTES, (byte) 0);
      }
    }
    sizeBytes = newSizeBytes;
  }

  @Override
  public void sync() {
    syncedVersionsOfDirtyPages.clear();
    syncedSizeBytes = sizeBytes;
  }

  @Override
  public int discardUnsyncedChanges() {
    int dirtyPageCount = syncedVersionsOfDirtyPages.size();
    pages.putAll(syncedVersionsOfDirtyPages);
    syncedVersionsOfDirtyPages.clear();
    sizeBytes = syncedSizeBytes;
    return dirtyPageCount;
  }

  private byte[] getDirtyPage(long index) {
    byte[] page = pages.getOrDefault(index, ZERO_PAGE);
    if (syncedVersionsOfDirtyPages.putIfAbsent(index, page) == null) {
      page = page.clone();
      pages.put(index, page);
    }
    return page;
  }
}
