package dev.baton.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tail of a log that is in memory. */
final class EntryCache {
  /** A ring buffer by entry index. Its length is a power of two. */
  private @Nullable Entry[] entries = new Entry[16];

  /** Invariant: the cache holds exactly the entries from this index to the end of the log. */
  private long firstIndex;

  private long endIndex;
  private long sizeBytes;

  EntryCache(long firstIndex) {
    this.firstIndex = firstIndex;
    endIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void appendEntry(Entry entry) {
    if (endIndex - firstIndex == entries.length) {
      List<Entry> cachedEntries = listEntries(firstIndex, endIndex - 1, Long.MAX_VALUE);
      entries = new Entry[2 * entries.length];
      cachedEntries.forEach(cached -> entries[getSlot(cached.index())] = cached);
    }
    entries[getSlot(endIndex++)] = entry;
    sizeBytes += entry.getSizeBytes();
  }

  /** Returns the entries from {@code fromIndex} until {@code toIndex} or {@code maxBytes}. */
  List<Entry> listEntries(long fromIndex, long toIndex, long maxBytes) {
    var listedEntries = new ArrayList<Entry>();
    long listedBytes = 0;
    for (long index = fromIndex; index <= toIndex && listedBytes < maxBytes; index++) {
      Entry entry = getEntry(index);
      listedEntries.add(entry);
      listedBytes += entry.getSizeBytes();
    }
    return listedEntries;
  }

  void truncateSuffix(long lastRetainedIndex) {
    while (endIndex > Math.max(firstIndex, lastRetainedIndex + 1)) {
      removeEntry(endIndex - 1);
      endIndex--;
    }
    firstIndex = Math.min(firstIndex, lastRetainedIndex + 1);
    endIndex = Math.min(endIndex, lastRetainedIndex + 1);
  }

  /** Drops the oldest entries, up to {@code maxIndex}, while the size exceeds {@code maxBytes}. */
  void evictEntries(long maxIndex, long maxBytes) {
    while (sizeBytes > maxBytes && firstIndex <= maxIndex) {
      removeEntry(firstIndex);
      firstIndex++;
    }
  }

  private Entry getEntry(long index) {
    return requireNonNull(index >= firstIndex && index < endIndex ? entries[getSlot(index)] : null);
  }

  private void removeEntry(long index) {
    sizeBytes -= getEntry(index).getSizeBytes();
    entries[getSlot(index)] = null;
  }

  private int getSlot(long index) {
    return (int) index & (entries.length - 1);
  }
}
