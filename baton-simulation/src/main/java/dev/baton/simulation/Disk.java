package dev.baton.simulation;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A server's storage. Log entries beyond {@code syncedCount} are lost at a power failure. */
final class Disk {
  static final int NO_VOTE = -1;

  /** A Raft entry. The one that starts a term has no payload. */
  record RaftEntry(long term, @Nullable LogEntry payload) {}

  final List<RaftEntry> log = new ArrayList<>();
  long term;
  int vote = NO_VOTE;
  int syncedCount;
  InMemoryStateStore flushedState = new InMemoryStateStore();

  long getTermAt(int index) {
    return index == 0 ? 0 : log.get(index - 1).term();
  }

  LogPosition getLastPosition() {
    return new LogPosition(getTermAt(log.size()), log.size());
  }

  void truncateLog(int entryCount) {
    log.subList(entryCount, log.size()).clear();
    syncedCount = Math.min(syncedCount, entryCount);
  }

  /**
   * Stores {@code entries} behind {@code previousIndex}, in place of those that differ from them.
   */
  void mergeEntries(int previousIndex, List<RaftEntry> entries) {
    int index = previousIndex;
    for (RaftEntry entry : entries) {
      if (++index > log.size() || getTermAt(index) != entry.term()) {
        truncateLog(index - 1);
        log.add(entry);
      }
    }
  }

  void syncLog() {
    syncedCount = log.size();
  }

  Disk createCopy() {
    Disk copy = new Disk();
    copy.log.addAll(log);
    copy.term = term;
    copy.vote = vote;
    copy.syncedCount = syncedCount;
    copy.flushedState = flushedState;
    return copy;
  }
}
