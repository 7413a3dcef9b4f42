package dev.baton.simulation;

import com.google.common.collect.Maps;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.protocol.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A server's storage. Log entries beyond {@code syncedCount} are lost at a power failure. */
final class Disk {
  static final int NO_VOTE = -1;

  /**
   * A Raft entry with the configuration in effect from it on. One that starts a term or changes the
   * configuration has no payload.
   */
  record RaftEntry(long term, @Nullable LogEntry payload, Voters voters) {}

  final List<RaftEntry> log = new ArrayList<>();
  long term;
  int vote = NO_VOTE;
  int syncedCount;
  int snapshotIndex;
  long committedIndex;

  /** The server's copy of the membership. */
  Voters assignment = Voters.INITIAL;

  LogPosition lastMovePosition = LogPosition.EMPTY;

  /** The voters that a deleted replica last knew. */
  Map<String, Long> successors = Map.of();

  InMemoryStateStore flushedState = new InMemoryStateStore();

  long getTermAt(int index) {
    return index == 0 ? 0 : log.get(index - 1).term();
  }

  Voters getVotersAt(int index) {
    return index == 0 ? Voters.INITIAL : log.get(index - 1).voters();
  }

  Voters getVoters() {
    return getVotersAt(log.size());
  }

  /** Returns the machines in the configurations from the snapshot on, as in a position answer. */
  Map<String, Long> getLastIndexByVoter() {
    Map<String, Long> lastIndexes = new TreeMap<>(successors);
    for (int index = Math.max(1, snapshotIndex); index <= log.size(); index++) {
      if (index == log.size() || !getVotersAt(index).equals(getVotersAt(index + 1))) {
        for (int id : getVotersAt(index).listIds()) {
          lastIndexes.merge(String.valueOf(id), (long) index, Math::max);
        }
      }
    }
    return lastIndexes;
  }

  void deleteReplica() {
    if (log.size() > snapshotIndex) {
      successors = Maps.toMap(getLastIndexByVoter().keySet(), _ -> (long) log.size());
    }
    truncateLog(snapshotIndex);
    flushedState = new InMemoryStateStore();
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
    copy.snapshotIndex = snapshotIndex;
    copy.committedIndex = committedIndex;
    copy.assignment = assignment;
    copy.lastMovePosition = lastMovePosition;
    copy.successors = successors;
    copy.vote = vote;
    copy.syncedCount = syncedCount;
    copy.flushedState = flushedState;
    return copy;
  }
}
