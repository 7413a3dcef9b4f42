package dev.baton.replica.catchup;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.format.PositionResponse;
import dev.baton.storage.format.TermStart;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import java.util.ArrayList;
import java.util.List;

/**
 * What one disk proves to be committed. The evidence of two disks conflicts only if the shard has
 * committed different entries at one index, so an old or lagging disk never conflicts.
 *
 * @param positions of committed entries other than {@code termStarts}
 */
record CommitEvidence(List<TermStart> termStarts, List<LogPosition> positions) {
  static CommitEvidence readLocalDisk(ShardLog log, RocksStateStore store) {
    var applied = new LogPosition(HistoryCatalog.readLastTerm(store), store.getAppliedIndex());
    synchronized (log) {
      var positions = new ArrayList<LogPosition>();
      positions.add(new LogPosition(log.getSnapshot().getTerm(), log.getSnapshot().getIndex()));
      // A store that has outlasted its log may hold lost writes, and is deleted for that reason.
      if (log.getEntryTerm(applied.index()) == applied.term()) {
        positions.add(applied);
      }
      return new CommitEvidence(log.getRecoveryStatus().getTermStartsList(), positions);
    }
  }

  static CommitEvidence parseAnswer(PositionResponse answer) {
    return new CommitEvidence(
        answer.getRecoveryStatus().getTermStartsList(),
        List.of(new LogPosition(answer.getSnapshotTerm(), answer.getSnapshotIndex())));
  }

  boolean conflictsWith(CommitEvidence other) {
    for (TermStart start : termStarts) {
      if (other.termStarts.stream()
          .anyMatch(
              otherStart -> otherStart.getTerm() == start.getTerm() && !otherStart.equals(start))) {
        return true;
      }
    }
    List<LogPosition> otherPositions = other.listPositions();
    for (LogPosition position : listPositions()) {
      if (otherPositions.stream().anyMatch(otherPosition -> !fitOneLog(position, otherPosition))) {
        return true;
      }
    }
    return false;
  }

  /** In one log, a later term has only later indexes. */
  private static boolean fitOneLog(LogPosition first, LogPosition second) {
    return first.term() == second.term()
        || Long.compare(first.term(), second.term()) == Long.compare(first.index(), second.index());
  }

  private List<LogPosition> listPositions() {
    var allPositions = new ArrayList<>(positions);
    for (TermStart start : termStarts) {
      allPositions.add(new LogPosition(start.getPreviousTerm(), start.getIndex() - 1));
      allPositions.add(new LogPosition(start.getTerm(), start.getIndex()));
    }
    allPositions.removeIf(position -> position.index() == 0);
    return allPositions;
  }
}
