package dev.baton.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the bytes of the entries that are not yet acknowledged. */
final class ByteWindow {
  private record Range(long lastIndex, long sizeBytes) {}

  private final Deque<Range> ranges = new ArrayDeque<>();
  private final long maxBytes;
  private long sizeBytes;

  ByteWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** An empty window is never full, so an entry of any size can pass. */
  boolean isFull() {
    return sizeBytes >= maxBytes;
  }

  long getFreeBytes() {
    return maxBytes - sizeBytes;
  }

  void addEntry(Entry entry) {
    ranges.add(new Range(entry.index(), entry.getSizeBytes()));
    sizeBytes += entry.getSizeBytes();
  }

  void releaseEntries(long lastIndex) {
    while (!ranges.isEmpty() && ranges.getFirst().lastIndex() <= lastIndex) {
      sizeBytes -= ranges.removeFirst().sizeBytes();
    }
  }

  void truncateSuffix(long lastRetainedIndex) {
    while (!ranges.isEmpty() && ranges.getLast().lastIndex() > lastRetainedIndex) {
      sizeBytes -= ranges.removeLast().sizeBytes();
    }
  }
}
