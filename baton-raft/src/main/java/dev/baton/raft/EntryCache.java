package dev.baton.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tail of a log that is in memory. */
final class EntryCache {
  private final Map<Long, Entry> entriesByIndex = new HashMap<>();

  /** Invariant: the cache holds exactly the entries from this index to the end of the log. */
  private long firstIndex;

  private long sizeBytes;

  EntryCache(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void appendEntry(Entry entry) {
    entriesByIndex.put(entry.index(), entry);
    sizeBytes += entry.getSizeBytes();
  }

  /** Returns the entries from {@code fromIndex} until {@code toIndex} or {@code maxBytes}. */
  List<Entry> listEntries(long fromIndex, long toIndex, long maxBytes) {
    var entries = new ArrayList<Entry>();
    long listedBytes = 0;
    for (long index = fromIndex; index <= toIndex && listedBytes < maxBytes; index++) {
      Entry entry = requireNonNull(entriesByIndex.get(index));
      entries.add(entry);
      listedBytes += entry.getSizeBytes();
    }
    return entries;
  }

  void truncateSuffix(long lastRetainedIndex) {
    for (long index = firstIndex + entriesByIndex.size() - 1;
        index > lastRetainedIndex && index >= firstIndex;
        index--) {
      removeEntry(index);
    }
    firstIndex = Math.min(firstIndex, lastRetainedIndex + 1);
  }

  /** Drops the oldest entries, up to {@code maxIndex}, while the size exceeds {@code maxBytes}. */
  void evictEntries(long maxIndex, long maxBytes) {
    while (sizeBytes > maxBytes && firstIndex <= maxIndex) {
      removeEntry(firstIndex++);
    }
  }

  private void removeEntry(long index) {
    sizeBytes -= requireNonNull(entriesByIndex.remove(index)).getSizeBytes();
  }
}
